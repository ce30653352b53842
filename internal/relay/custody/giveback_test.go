package custody

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"math"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

// leaveWithFew gives the first relay two full parcels, and empties its disk and those of all custodians but the
// last few. It returns those, and the first relay stays down.
func (w *world) leaveWithFew(count int) (heads []head.Head, few []string) {
	heads = slices.Concat(w.acknowledged(first, 60, bulky), w.acknowledged(first, 60, bulky))
	time.Sleep(beat) // For the spare copies.
	custodians := w.heirs(first)
	emptied, few := custodians[:len(custodians)-count], custodians[len(custodians)-count:]
	w.wipe(first)
	w.wipe(emptied...)
	w.start(emptied...)
	return heads, few
}

func (w *world) cutFromFirst(list []string) {
	w.Net.Partition(func(from, to string) bool {
		return from == first && slices.Contains(list, to) || to == first && slices.Contains(list, from)
	})
}

// awaitReturn checks that the heads come back to the first relay, and that no other sees them.
func (w *world) awaitReturn(heads []head.Head, limit time.Duration) {
	w.t.Helper()
	began := time.Now()
	for time.Since(began) < limit && slices.ContainsFunc(heads, func(h head.Head) bool { return len(w.pendingAt(h)) == 0 }) {
		time.Sleep(time.Second)
	}
	w.checkPendingAt(heads, first)
	w.t.Log("back after ", time.Since(began))
}

// poorNetwork holds back the replies that a relay gets.
type poorNetwork struct {
	peer.Network
	arrives func(from string, reply []byte) bool
}

func (n poorNetwork) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, method, request)
	arrived := make(chan struct{})
	go func() {
		if n.arrives(to, reply) {
			close(arrived)
		}
	}()
	select {
	case <-arrived:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// startOnDownlink starts the first relay behind a link that its connections share. Each keeps its messages in order.
func (w *world) startOnDownlink(perSecond int) {
	link, connections := &downlink{ctx: w.t.Context(), perSecond: perSecond}, map[string]chan struct{}{}
	for _, name := range w.ring(first) {
		connections[name] = make(chan struct{}, 1)
	}
	carry := func(from string, message []byte) bool {
		connections[from] <- struct{}{}
		link.carry(message)
		<-connections[from]
		return true
	}
	w.configure = func(env *host.Env) { env.Net = poorNetwork{env.Net, carry} }
	w.start(first)
	r := w.relay(first)
	GiveBack.Handle(r.env.Mux, func(ctx context.Context, from string, piece Piece) (PieceReply, error) {
		carry(from, peer.Encode(piece))
		return r.owner.serveGiveBack(ctx, from, piece)
	})
}

func TestParcelsThatAnOwnerCannotFetchAreGivenBack(t *testing.T) {
	cutOff := func(w *world, few []string) { w.cutFromFirst(few); w.start(first) }
	for name, c := range map[string]struct {
		relays int
		start  func(w *world, few []string)
	}{
		"cut off from one":  {20, cutOff},
		"cut off from four": {80, cutOff},
		"at 5 KB a second":  {20, func(w *world, _ []string) { w.startOnDownlink(5000) }},
		"the replies are lost": {20, func(w *world, few []string) {
			w.configure = func(env *host.Env) {
				env.Net = poorNetwork{env.Net, func(from string, _ []byte) bool { return !slices.Contains(few, from) }}
			}
			w.start(first)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := SizesFor(c.relays)
			simulateNear(t, c.relays, s.Holders+s.LyingCustodians(), func(w *world) {
				heads, few := w.leaveWithFew(s.LyingCustodians())
				c.start(w, few)
				w.awaitReturn(heads, 9*time.Minute)
			})
		})
	}
}

func TestParcelsComeBackPastLyingKeyHoldersAndAreFreed(t *testing.T) {
	s := SizesFor(200)
	simulateNear(t, 200, s.Holders+s.Custodians, func(w *world) {
		heads, last := w.leaveWithFew(1)
		for i, name := range w.ring(first)[s.Custodians:][:s.LyingHolders()] {
			liar := w.relay(name)
			GiveBack.Handle(liar.env.Mux, func(ctx context.Context, from string, piece Piece) (PieceReply, error) {
				if i%2 == 0 {
					clock.Sleep(ctx, callTimeout-time.Second)
					return liar.owner.serveGiveBack(ctx, from, piece)
				}
				reply := PieceReply{Has: piece.Size, Free: true}
				reply.Signature = ed25519.Sign(liar.env.Key, reply.message(piece))
				return reply, nil
			})
		}
		w.cutFromFirst(w.heirs(first))
		w.start(first)
		w.awaitReturn(heads, 5*time.Minute)
		for limit := time.Now().Add(5 * time.Minute); w.bytesAt(last[0], first) > 0; time.Sleep(shortLease) {
			if time.Now().After(limit) {
				w.t.Fatal("the custodian still keeps the parcels")
			}
		}
	})
}

func TestOnlyItsCustodianCanDisturbAParcelsPieces(t *testing.T) {
	simulateLease(t, 7, shortLease, func(w *world) {
		custodian, way, heads := w.ring(first)[0], w.ring(first)[1], w.newHeads(1)
		var l load
		l.add(heads[0])
		p, _ := sealParcel(hosttest.Key(first), 2, 6, l.encode(1))
		sign := func(signer string, piece Piece) Piece {
			piece.Owner, piece.Custodian, piece.SentAt = first, custodian, time.Now().UnixNano()
			piece.Signature = ed25519.Sign(hosttest.Key(signer), piece.message())
			return piece
		}
		send := func(piece Piece) (PieceReply, error) {
			return GiveBack.Call(w.t.Context(), w.Endpoint(way), first, piece)
		}
		old := sign(custodian, Piece{Parcel: Name{1}, Size: 2, Data: []byte{1}})
		time.Sleep(time.Second)
		must.Get(send(sign(custodian, Piece{Parcel: p.name, Size: len(p.raw), Data: p.raw[:100]})))
		must.Get(send(old))
		for name, piece := range map[string]Piece{
			"forged":        sign(way, Piece{Parcel: p.name, Size: len(p.raw), Offset: 100, Data: bytes.Repeat([]byte{1}, 100)}),
			"too large":     sign(custodian, Piece{Size: largestParcel + 1, Data: []byte{1}}),
			"before 0":      sign(custodian, Piece{Size: 1, Offset: -1, Data: []byte{1}}),
			"past the end":  sign(custodian, Piece{Size: 1, Data: []byte{1, 2}}),
			"overflowing":   sign(custodian, Piece{Size: 1, Offset: math.MaxInt, Data: []byte{1}}),
			"negative size": sign(custodian, Piece{Size: math.MinInt, Offset: 1}),
		} {
			if _, err := send(piece); err == nil {
				t.Errorf("%s: the piece is taken", name)
			}
		}
		must.Get(send(sign(custodian, Piece{Parcel: p.name, Size: len(p.raw), Offset: 100, Data: p.raw[100:]})))
		w.checkPendingAt(heads, first)
	})
}
