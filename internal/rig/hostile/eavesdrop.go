package hostile

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/hop"
)

// confide gives an ally a parcel and one share of it.
const confide peer.Method[custody.StoreRequest, struct{}] = "hostile.confide/1"

const maxPooled = 1 << 13

// An eavesdropper records every head that peers show the relay, or that it can unseal.
type eavesdropper struct {
	*Relay
	inherited, pooled sharePool
}

// eavesdrop returns the network on which the relay is to make its calls.
func (r *Relay) eavesdrop() peer.Network {
	e := &eavesdropper{Relay: r}
	for _, method := range relayHops {
		listen(r, method, func(from string, part hop.Part) {
			for _, offer := range part.Offers {
				e.overheard(record.ViaPeer, from, [][]byte{offer.Head})
			}
		})
	}
	listen(r, custody.Bequeath, func(from string, request custody.BequeathRequest) {
		for _, bequest := range request.Bequests {
			e.overheard(record.ViaShares, from, e.inherited.open(bequest.Name, nil, bequest.Share))
		}
	})
	listen(r, custody.Deliver, func(from string, request custody.Parcels) {
		for _, parcel := range request.Parcels {
			e.overheard(record.ViaShares, from, e.inherited.open(nameOf(parcel), parcel))
		}
	})
	listen(r, custody.Store, func(owner string, request custody.StoreRequest) {
		// One custodian alone must never be able to read a parcel.
		e.overheard(record.ViaPeer, owner, openParcel(request.Parcel, []custody.Share{request.Share}))
		e.inherited.open(nameOf(request.Parcel), request.Parcel, request.Share)
		e.collude(request)
		e.tellAllies(owner, request)
	})
	pretend(r, confide, func(_ string, request custody.StoreRequest) struct{} {
		e.collude(request)
		return struct{}{}
	})
	return e
}

// listen shows heard each request of a method before it is answered.
func listen[Request, Reply any](r *Relay, method peer.Method[Request, Reply], heard func(from string, request Request)) {
	intercept(r, method, func(ctx context.Context, c call[Request, Reply]) (Reply, error) {
		heard(c.from, c.request)
		return c.honest(ctx, c.request)
	})
}

func (e *eavesdropper) overheard(via record.Via, from string, notes [][]byte) {
	if slices.Contains(e.config.Allies, from) {
		return
	}
	for _, note := range notes {
		e.record.Overheard(e.env.Self, via, from, note)
	}
}

func (e *eavesdropper) collude(request custody.StoreRequest) {
	e.overheard(record.ViaCollusion, "", e.pooled.open(nameOf(request.Parcel), request.Parcel, request.Share))
}

// tellAllies passes a share to the allies that are near enough to its owner to have another.
func (e *eavesdropper) tellAllies(owner string, request custody.StoreRequest) {
	d := e.env.Directory.Get()
	ring := d.After(owner, directory.Relay)
	for _, node := range ring[:min(len(ring), 2*d.Sizing().Asked)] {
		if node.Name != e.env.Self && slices.Contains(e.config.Allies, node.Name) {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), sendLimit)
				defer cancel()
				_, _ = confide.Call(ctx, e.env.Net, node.Name, request) // That ally may be down, or not recording.
			}()
		}
	}
}

// Call implements peer.Network.
func (e *eavesdropper) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := e.env.Net.Call(ctx, to, method, request)
	if err == nil && method == string(feed.Pull) {
		page, _ := peer.Decode[feed.Page](reply) // The caller finds the error too.
		for _, block := range page.Blocks {
			for _, item := range entriesIn(block) {
				e.overheard(record.ViaPeer, to, notesIn(item))
			}
		}
	}
	return reply, err
}

// entriesIn returns nothing for a block that is malformed.
func entriesIn(encoded []byte) []feed.Entry {
	block, _ := peer.Decode[feed.Block](encoded)
	entries, _ := peer.Decode[[]feed.Entry](block.Entries)
	return entries
}

// notesIn returns the heads in an entry, valid or not.
func notesIn(e feed.Entry) (notes [][]byte) {
	if body, err := entry.Decode(e.Body); err == nil {
		return [][]byte{body.Checkpoint}
	}
	var evidence struct{ Heads []string }
	if json.Unmarshal(e.Body, &evidence) == nil {
		for _, note := range evidence.Heads {
			notes = append(notes, []byte(note))
		}
	}
	return notes
}

// A sharePool holds what is known of the latest parcels.
type sharePool struct {
	mu    sync.Mutex
	known map[custody.Name]pooled
}

type pooled struct {
	parcel []byte
	shares []custody.Share
}

// open adds a parcel or shares of it, and returns its heads if that makes enough.
func (p *sharePool) open(name custody.Name, parcel []byte, shares ...custody.Share) [][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.known == nil || len(p.known) >= maxPooled {
		p.known = map[custody.Name]pooled{}
	}
	known := p.known[name]
	if parcel != nil {
		known.parcel = parcel
	}
	for _, share := range shares {
		if !slices.Contains(known.shares, share) {
			known.shares = append(known.shares, share)
		}
	}
	p.known[name] = known
	return openParcel(known.parcel, known.shares)
}
