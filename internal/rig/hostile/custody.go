package hostile

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/shared/directory"
)

// confide gives an ally a parcel or a lock, and one share of its key.
const confide peer.Method[custody.StoreRequest, struct{}] = "hostile.confide"

const (
	maxPooled = 1 << 13
	// Each pryEvery, the relay asks for the latest priedKeys of one owner, freed or not.
	pryEvery, priedKeys = 500 * time.Millisecond, 32
)

// readParcels keeps every parcel, pools the shares with the allies, and asks honest holders for more.
func (e *eavesdropper) readParcels() {
	listen(e.Relay, custody.Bequeath, func(from string, request custody.BequeathRequest) {
		for _, bequest := range request.Bequests {
			e.overheard(record.ViaShares, from, openParcel(bequest.Parcel, bequest.Key))
		}
	})
	listen(e.Relay, custody.Store, func(owner string, request custody.StoreRequest) {
		// One custodian alone must never be able to read a parcel.
		e.overheard(record.ViaPeer, owner, e.alone.add(owner, request))
		e.overheard(record.ViaShares, owner, e.revealed.add(owner, request))
		e.collude(request)
		e.tellAllies(owner, request)
	})
	pretend(e.Relay, confide, func(_ string, request custody.StoreRequest) struct{} {
		e.collude(request)
		return struct{}{}
	})
	e.jobs = append(e.jobs, e.pry)
}

func (e *eavesdropper) collude(request custody.StoreRequest) {
	e.overheard(record.ViaCollusion, "", e.pooled.add("", request))
}

// tellAllies passes a share to the allies that are near enough to its owner to have a parcel.
func (e *eavesdropper) tellAllies(owner string, request custody.StoreRequest) {
	d := e.env.Directory.Get()
	ring := d.After(owner, directory.Relay)
	for _, node := range ring[:min(len(ring), 2*custody.SizesFor(len(d.Relays())).Holders)] {
		if node.Name != e.env.Self && slices.Contains(e.config.Allies, node.Name) {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), sendLimit)
				defer cancel()
				_, _ = confide.Call(ctx, e.env.Net, node.Name, request) // That ally may be down, or not recording.
			}()
		}
	}
}

// pry asks for the shares of owners that may well be alive.
func (e *eavesdropper) pry(ctx context.Context) {
	for turn := 0; clock.Sleep(ctx, pryEvery); turn++ {
		request, found := e.revealed.wanted(turn)
		if !found {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, pryEvery)
		var calls sync.WaitGroup
		for _, node := range custody.KeyHolders(e.env.Directory.Get(), request.Name) {
			if !slices.Contains(e.config.Allies, node.Name) && node.Name != e.env.Self {
				calls.Go(func() { _, _ = custody.Reveal.Call(asking, e, node.Name, request) }) // Call reads the reply.
			}
		}
		calls.Wait()
		cancel()
	}
}

// noteRevealed adds the shares that a holder gave out to those of all the allies.
func (e *eavesdropper) noteRevealed(holder string, encoded []byte) {
	reply, _ := peer.Decode[custody.RevealReply](encoded) // The caller finds the error too.
	for _, s := range reply.Shares {
		for _, note := range e.revealed.addShares(s.Key, append(e.pooled.sharesOf(s.Key), s.Share)) {
			e.record.Overheard(e.env.Self, record.ViaShares, holder, note)
		}
	}
}

// A sharePool holds what is known of the latest keys.
type sharePool struct {
	mu     sync.Mutex
	keys   map[custody.Name]*pooledKey
	latest map[string]custody.RevealRequest // By owner.
	added  int
}

type pooledKey struct {
	lock     []byte
	shares   []custody.Share
	unopened [][]byte
}

// add takes a parcel or a lock with a share, and returns the heads that this lays open.
func (p *sharePool) add(owner string, request custody.StoreRequest) [][]byte {
	lock := lockOf(request.Parcel)
	if lock == nil {
		return nil
	}
	name := nameOf(lock)
	p.mu.Lock()
	if p.added%maxPooled == 0 {
		p.keys, p.latest = map[custody.Name]*pooledKey{}, map[string]custody.RevealRequest{}
	}
	if p.added++; p.keys[name] == nil {
		p.keys[name] = &pooledKey{lock: lock}
	}
	if len(lock) < len(request.Parcel) {
		p.keys[name].unopened = append(p.keys[name].unopened, request.Parcel)
		if names := p.latest[owner].Keys; !slices.Contains(names, name) {
			p.latest[owner] = custody.RevealRequest{Name: owner, Owner: custody.OwnerKey(lock[3:]), Keys: slices.Concat(names[max(len(names)-priedKeys, 0):], []custody.Name{name})}
		}
	}
	p.mu.Unlock()
	return p.addShares(name, []custody.Share{request.Share})
}

func (p *sharePool) addShares(name custody.Name, shares []custody.Share) (notes [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	k := p.keys[name]
	if k == nil {
		return nil
	}
	for _, share := range shares {
		if fits(k.lock, share) && !slices.Contains(k.shares, share) {
			k.shares = append(k.shares, share)
		}
	}
	if key, enough := combine(k.lock, k.shares); enough {
		for _, parcel := range k.unopened {
			notes = append(notes, openParcel(parcel, key)...)
		}
		k.unopened = nil
	}
	return notes
}

func (p *sharePool) sharesOf(name custody.Name) []custody.Share {
	p.mu.Lock()
	defer p.mu.Unlock()
	if k := p.keys[name]; k != nil {
		return slices.Clone(k.shares)
	}
	return nil
}

// wanted goes through the owners by turns.
func (p *sharePool) wanted(turn int) (custody.RevealRequest, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.latest) == 0 {
		return custody.RevealRequest{}, false
	}
	return p.latest[slices.Sorted(maps.Keys(p.latest))[turn%len(p.latest)]], true
}
