package custody

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	lease = time.Minute
	epoch = lease / 6
	// origin is in the bytes of every test head, so a search for it finds any head in the clear.
	origin = "secret.example/log"
	// first is the relay that most tests hand their heads to.
	first = "relay-0"
)

// world is a simulated network of relays that do nothing but custody.
type world struct {
	*hosttest.Cluster
	t      *testing.T
	signer *headtest.Signer
	serial atomic.Int64
	// reveals counts the times that one honest relay asked another for shares.
	reveals atomic.Int64
	calls   atomic.Int64
	// configure, if set, changes each relay's Env before it starts.
	configure func(*host.Env)
	fate      func(head.ID) (mixed, receipted bool)
	caughtUp  chan struct{}
	// noWayOut has the names of the relays that have no way to the auditors.
	noWayOut sync.Map

	mu     sync.Mutex
	relays map[string]*relay
	liars  map[string]bool
	safe   map[head.ID]bool
}

// relay is one life of a relay.
type relay struct {
	*Custody
	env     host.Env
	stop    func()           // As by SIGTERM.
	pending map[head.ID]bool // Guarded by the world's mutex.
}

// simulate runs a story on a network whose relays are all up and ready.
func simulate(t *testing.T, relays int, story func(*world)) {
	t.Helper()
	simulateLease(t, relays, lease, story)
}

func simulateLease(t *testing.T, relays int, lease time.Duration, story func(*world)) {
	t.Helper()
	simulateSome(t, relays, relays-1, lease, story)
}

func simulateSome(t *testing.T, relays, others int, lease time.Duration, story func(*world)) {
	t.Helper()
	bubble.Test(t, func(t *testing.T) {
		w := &world{t: t, signer: headtest.NewSigner(origin), relays: map[string]*relay{}, liars: map[string]bool{}, safe: map[head.ID]bool{}}
		w.Cluster = hosttest.New(t, relays, 1, w.signer.Config())
		w.Amend(func(spec *directory.Spec) { spec.Timing.Lease = lease })
		w.Net.Tap = func(from, to, method string, request []byte) {
			w.calls.Add(1)
			if bytes.Contains(request, []byte(origin)) {
				t.Errorf("%s sent a head in the clear to %s in %s", from, to, method)
			}
			if method == string(Reveal) && !w.isLiar(from) {
				w.reveals.Add(1)
			}
		}
		w.Start("auditor-0", func(env host.Env) func(context.Context) { AnswerProbes(env); return nil })
		running := append([]string{first}, w.ring(first)[:others]...)
		w.start(slices.DeleteFunc(namesOf(w.Directory().Relays()), func(name string) bool { return !slices.Contains(running, name) })...)
		time.Sleep(2 * time.Second)
		story(w)
		w.checkNothingInClear()
		w.Close()
		time.Sleep(time.Second) // Slow disks finish their writes.
	})
}

func (w *world) sizes() Sizes { return sizesOf(w.Directory()) }

// heirs lists an owner's usual custodians that are honest and running.
func (w *world) heirs(owner string) []string {
	return slices.DeleteFunc(namesOf(Custodians(w.Directory(), owner)), func(name string) bool { return w.relay(name) == nil })
}

// sealParcel seals contents under a key of their own.
func sealParcel(private ed25519.PrivateKey, threshold, slots int, contents []byte, escrow ...pairing) (parcel, []Share) {
	l, shares := newLock(private, layout{}, threshold, slots, escrow...)
	return l.seal(l.keyOf(private), contents), shares
}

func (p parcel) openWithShares(shares []Share) ([]byte, error) {
	key, err := p.combine(shares)
	if err != nil {
		return nil, err
	}
	return p.open(key)
}

// bequeath has one relay pass another a parcel that it has made up in an owner's name.
func (w *world) bequeath(from, to, owner string, heads []head.Head) error {
	var l load
	for _, h := range heads {
		l.add(h)
	}
	p, _ := sealParcel(hosttest.Key(owner), 1, 1, l.encode(1))
	_, err := Bequeath.Call(w.t.Context(), w.Endpoint(from), to, BequeathRequest{[]Bequest{{p.raw, p.keyOf(hosttest.Key(owner))}}})
	return err
}

// ring lists the other relays in the order in which they serve name.
func (w *world) ring(name string) []string {
	return namesOf(w.Directory().After(name, directory.Relay))
}

// start boots relays together, and waits until they are ready.
func (w *world) start(list ...string) {
	var started []*relay
	for _, name := range list {
		stopping, stop := context.WithCancel(context.Background())
		r := &relay{pending: map[head.ID]bool{}, stop: stop}
		w.Start(name, func(env host.Env) func(context.Context) {
			if w.configure != nil {
				w.configure(&env)
			}
			r.env = env
			r.Custody = New(env, Hooks{
				Safe: w.isSafe, Fate: w.fate, CaughtUp: w.caughtUp, Adopt: func(heads []head.Head, _ bool) { w.notePending(r, heads) },
				HasWayOut: func() bool { _, none := w.noWayOut.Load(name); return !none },
			})
			return func(ctx context.Context) {
				ctx, cancel := context.WithCancel(ctx)
				defer context.AfterFunc(stopping, cancel)()
				r.Run(ctx)
			}
		})
		w.mu.Lock()
		w.relays[name] = r
		w.mu.Unlock()
		started = append(started, r)
	}
	for _, r := range started {
		<-r.Ready()
	}
}

func (w *world) crash(list ...string) {
	for _, name := range list {
		w.Crash(name)
		w.mu.Lock()
		delete(w.relays, name)
		w.mu.Unlock()
	}
}

// wipe crashes relays and deletes their disks.
func (w *world) wipe(list ...string) {
	w.crash(list...)
	for _, name := range list {
		w.SetDisk(name, kv.NewMemory())
	}
}

// isolate cuts relays off from all other nodes.
func (w *world) isolate(list ...string) {
	w.Net.Partition(func(from, to string) bool { return slices.Contains(list, from) != slices.Contains(list, to) })
}

func (w *world) relay(name string) *relay {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.relays[name]
}

// offer gives the running relays among list a directory.
func (w *world) offer(d *directory.Directory, list ...string) {
	for _, name := range list {
		if r := w.relay(name); r != nil {
			if err := r.env.Directory.Offer(d.Bytes()); err != nil {
				w.t.Fatal(err)
			}
		}
	}
}

func (w *world) newHeads(count int, extension ...string) (heads []head.Head) {
	for range count {
		size := w.serial.Add(1)
		heads = append(heads, w.signer.Head(head.Tree{N: size, Hash: sha256.Sum256(fmt.Append(nil, size))}, extension...))
	}
	return heads
}

// handIn does what a relay does with a client's heads.
func (w *world) handIn(r *relay, heads []head.Head) error {
	w.notePending(r, heads)
	return r.Seal(w.t.Context(), heads)
}

// acknowledged returns new heads that the named relay has acknowledged.
func (w *world) acknowledged(name string, count int, extension ...string) []head.Head {
	w.t.Helper()
	heads := w.newHeads(count, extension...)
	if err := w.handIn(w.relay(name), heads); err != nil {
		w.t.Fatal(err)
	}
	return heads
}

func (w *world) notePending(r *relay, heads []head.Head) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range heads {
		r.pending[h.ID()] = true
	}
}

func (w *world) settle(heads []head.Head) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range heads {
		w.safe[h.ID()] = true
	}
}

func (w *world) isSafe(h head.Head) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.safe[h.ID()]
}

func (w *world) isLiar(name string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.liars[name]
}

// pendingAt lists the running honest relays at which h is pending.
func (w *world) pendingAt(h head.Head) (list []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, r := range w.relays {
		if r.pending[h.ID()] && !w.liars[name] {
			list = append(list, name)
		}
	}
	slices.Sort(list)
	return list
}

// checkPendingAt checks that heads are pending at exactly the listed relays.
func (w *world) checkPendingAt(heads []head.Head, want ...string) {
	w.t.Helper()
	for _, h := range heads {
		if got := w.pendingAt(h); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			w.t.Fatalf("head %d is pending at %v, want %v", h.Size(), got, want)
		}
	}
}

func (w *world) checkNotLost(heads []head.Head) {
	w.t.Helper()
	for _, h := range heads {
		if !w.isSafe(h) && len(w.pendingAt(h)) == 0 {
			w.t.Fatalf("acknowledged head %d is lost", h.Size())
		}
	}
}

func (w *world) checkNothingInClear() {
	for _, node := range w.Directory().Relays() {
		w.Disk(node.Name).Scan([]byte{0}, []byte{255}, func(_, value []byte) bool {
			if bytes.Contains(value, []byte(origin)) {
				w.t.Errorf("%s has a head in the clear on its disk", node.Name)
			}
			return true
		})
	}
}

// parcelsOn returns the owner's parcels on a disk, its own or a custodian's.
func parcelsOn(disk *kv.Memory, owner string) []parcel {
	return slices.DeleteFunc(itemsOn(disk, owner), parcel.isBare)
}

// itemsOn also returns the locks of its keys.
func itemsOn(disk *kv.Memory, owner string) (parcels []parcel) {
	disk.Scan([]byte{kv.SpaceCustody}, []byte{kv.SpaceCustody + 1}, func(key, value []byte) bool {
		if len(key) > len(label{}.key(0)) {
			value = value[len(Share{}):]
		}
		if p := must.Get(parseParcel(value)); p.owner == ownerKeyOf(hosttest.Key(owner)) {
			parcels = append(parcels, p)
		}
		return true
	})
	return parcels
}

func (w *world) bytesAt(custodian, owner string) (size int) {
	for _, p := range parcelsOn(w.Disk(custodian), owner) {
		size += len(p.raw)
	}
	return size
}

// copies lists the relays, the owner included, whose disks would still have h
// in one of the owner's parcels after a power cut.
func (w *world) copies(owner string, h head.Head) (list []string) {
	for _, node := range w.Directory().Relays() {
		if slices.ContainsFunc(parcelsOn(w.Disk(node.Name).CrashImage(), owner), func(p parcel) bool {
			return bytes.Contains(must.Get(p.openAsOwner(hosttest.Key(owner))), h.Bytes())
		}) {
			list = append(list, node.Name)
		}
	}
	return list
}

// The ways in which a lying relay treats the heirs that ask it.
const (
	givesWrongShares = iota
	givesNoShares
	stalls
	heirLies
)

// lie replaces a relay by one that confirms parcels and shares and keeps none, reports and
// returns rubbish, claims to have every estate, and is of no use to heirs.
func (w *world) lie(name string, asHeir int) {
	w.crash(name)
	w.mu.Lock()
	w.liars[name] = true
	w.mu.Unlock()
	w.Start(name, func(env host.Env) func(context.Context) {
		own := newOwner(env, openShelf(env.Store), Hooks{Safe: w.isSafe, Adopt: func([]head.Head, bool) {}})
		Remind.Handle(env.Mux, own.serveRemind)
		alwaysAnswer(env, Store, StoreReply{})
		alwaysAnswer(env, Lease, LeaseReply{Held: []Name{{1}, {2}}})
		alwaysAnswer(env, Fetch, Parcels{[][]byte{[]byte("rubbish")}})
		alwaysAnswer(env, Probe, Empty{})
		alwaysAnswer(env, Lacks, Names{})
		alwaysAnswer(env, Bequeath, Empty{})
		Reveal.Handle(env.Mux, func(ctx context.Context, _ string, request RevealRequest) (RevealReply, error) {
			reply := RevealReply{Holds: true}
			if asHeir == stalls {
				<-ctx.Done()
			}
			for i, key := range request.Keys {
				if asHeir == givesWrongShares {
					reply.Shares = append(reply.Shares, KeyShare{key, Share{byte(i), 1}})
				}
			}
			return reply, nil
		})
		return own.run
	})
}

func alwaysAnswer[Request, Reply any](env host.Env, method peer.Method[Request, Reply], reply Reply) {
	method.Handle(env.Mux, func(context.Context, string, Request) (Reply, error) { return reply, nil })
}
