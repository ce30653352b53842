package feed

import (
	"context"
	"errors"
	"maps"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	// holdTime is about how long a poll waits for news; the transport gives a silent peer twice that.
	// Polls end together on the clock, since waking costs an idle node more than the calls do.
	holdTime = 5 * time.Second
	minHold  = time.Second
	// What a call and a key that is looked up cost a peer's share, in bytes.
	callCost = 4 << 10
	keyCost  = 100
	// A reply is in memory while it waits for its share, so a peer may have only a few under way.
	relayCallsAtOnce   = 4
	auditorCallsAtOnce = 16
	// maxSessionSize bounds the vector that is remembered for a follower.
	maxSessionSize = 8192
	// withDirectory bounds the directory and the blocks of one page. The rest is for its vectors and its roll.
	withDirectory = peer.MaxMessage / 4 * 3
)

// session is the vector of a relay that follows this node.
type session struct {
	turn uint64
	have Vector
}

func (f *Feed) serve() {
	Ping.Handle(f.env.Mux, f.servePing)
	handle(f, Wake, f.serveWake)
	handle(f, Pull, f.servePull)
	handle(f, Give, f.serveGive)
	handle(f, ListKeys, f.serveKeys)
	handle(f, Fetch, func(ctx context.Context, from string, keys []Key) (Fetched, error) {
		limit := pageBytes
		if f.isAuditor(from) {
			limit = fetchBytes
		}
		fetched := f.fetch(keys, limit)
		return fetched, f.charge(ctx, from, keyCost*fetched.Done+bodyBytes(fetched.Entries))
	})
	handle(f, Holds, f.serveHolds)
}

func handle[Request, Reply any](f *Feed, method peer.Method[Request, Reply], serve func(context.Context, string, Request) (Reply, error)) {
	method.Handle(f.env.Mux, counted(f, serve))
}

// counted bounds the calls that a peer has under way, and charges for each.
func counted[Request, Reply any](f *Feed, serve func(context.Context, string, Request) (Reply, error)) func(context.Context, string, Request) (Reply, error) {
	return func(ctx context.Context, from string, request Request) (reply Reply, err error) {
		f.noteCall()
		defer f.countServing(from, -1)
		if open := f.countServing(from, 1); open > relayCallsAtOnce && !f.isAuditor(from) || open > auditorCallsAtOnce {
			return reply, errors.New("too many calls at once")
		}
		if err := f.charge(ctx, from, callCost); err != nil {
			return reply, err
		}
		return serve(ctx, from, request)
	}
}

func (f *Feed) countServing(name string, change int) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.serving[name] += change
	return f.serving[name]
}

func (f *Feed) servePull(ctx context.Context, from string, want Want) (page Page, err error) {
	if want.Lane >= lanes {
		return page, errors.New("unknown lane")
	}
	signer, arrived := anySigner, time.Now()
	if want.Own {
		signer = f.signer()
	}
	size := keyCost * want.Have.size()
	if want.Turn != 0 {
		if want.Have, err = f.recall(from, want); err != nil {
			return page, err
		}
	}
	if f.options.Auditor {
		f.roll.note(from, want.Version, want.Problem)
	}
	changed := f.env.Directory.Changed()
	spell, spellOver, wake := f.spells.latest()
	if want.Spell == 0 {
		want.Spell, wake = spell, nil
	}
	if want.Stale && !f.ready.isDone() {
		wake = f.ready.done
	} else if want.Stale && !f.Bulletin().IsStale() {
		want.Wait = false
	}
	if page.Closed = !f.carries(want.Lane); !page.Closed {
		if want.Wait && want.Spell == spell && want.Serial >= f.env.Directory.Get().Serial() {
			f.hold(ctx, want, signer, wake, changed)
			spell, spellOver, _ = f.spells.latest()
		}
		page = f.shelf.pageFor(want.Have, want.Lane, signer)
	}
	d := f.env.Directory.Get()
	if page.Serial = d.Serial(); want.Serial < page.Serial {
		// The largest directory and the largest evidence do not fit one message.
		if page.Directory = d.Bytes(); len(page.Directory)+blockBytes(page.Blocks) > withDirectory {
			page.Blocks, page.More = nil, true
		}
	}
	page.Evidence, page.Standing = f.evidenceDigest(), f.standing()
	if !f.isAuditor(from) {
		if b := f.Bulletin(); !b.IsStale() {
			page.Bulletin, page.BulletinAge = &b.Bulletin, arrived.Sub(b.At)
		}
	}
	if !f.options.Auditor {
		if page.Route = f.route(); !f.isAuditor(from) {
			page.Gone = nil
		}
	}
	if want.Trade && !page.Closed {
		page.Have = f.shelf.vector(want.Lane, anySigner)
	}
	if want.Own {
		page.Spell, page.SpellOver = spell, spellOver
	}
	if want.Roll && f.isAuditor(from) {
		page.Roll = append(f.roll.firstHand(f.isAuditor), Sighting{Name: f.env.Self, Version: f.options.Version, Problem: f.roll.ownProblem()})
	} else if want.Roll && f.options.Auditor {
		page.Unheard, size = f.unheard(), size+keyCost*len(d.Relays())
	}
	return page, f.charge(ctx, from, size+len(page.Directory)+blockBytes(page.Blocks))
}

// recall completes a follower's vector from its last call.
func (f *Feed) recall(from string, want Want) (Vector, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last, have := f.sessions[from], Vector{}
	delete(f.sessions, from)
	if want.Base != 0 {
		if want.Base != last.turn {
			return nil, errors.New("the last vector is forgotten")
		}
		maps.Copy(have, last.have)
	}
	if maps.Copy(have, want.Have); have.size() <= maxSessionSize {
		f.sessions[from] = session{want.Turn, have}
	}
	return have, nil
}

func (f *Feed) serveGive(ctx context.Context, from string, gift Gift) (none struct{}, err error) {
	if err := f.charge(ctx, from, len(gift.Directory)+blockBytes(gift.Blocks)+bodyBytes(gift.Evidence)+keyCost*len(gift.Evidence)); err != nil {
		return none, err
	}
	if len(gift.Directory) > 0 {
		f.takeDirectory(from, gift.Directory)
	}
	if gift.Serial > f.env.Directory.Get().Serial() { // It would have to skip the entries of new logs.
		gift.Blocks = nil
	}
	if _, err := f.takeBlocks(ctx, from, gift.Blocks); err != nil {
		return none, err
	}
	return none, f.takeRecords(from, Main, gift.Evidence, nil)
}

func (f *Feed) serveHolds(ctx context.Context, from string, keys []Key) ([]bool, error) {
	if err := f.charge(ctx, from, keyCost*len(keys)); err != nil {
		return nil, err
	}
	held := make([]bool, len(keys))
	for i, key := range keys {
		_, held[i] = f.Get(key)
	}
	f.syncIfNeeded()
	return held, nil
}

func (f *Feed) servePing(ctx context.Context, from string, callBack bool) (Standing, error) {
	f.noteCall()
	if callBack && f.callBacks.Take(from, 1) {
		ctx, cancel := context.WithTimeout(ctx, callBackLimit)
		defer cancel()
		_, _ = Ping.Call(peer.Brief(ctx), f.env.Net, from, false) // The caller sees for itself whether it came.
	}
	return f.standing(), nil
}

func (f *Feed) noteCall() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lastCalled, f.unreached = clock.Now(), ""
	f.turnedAway.Store(false)
}

func blockBytes(blocks [][]byte) (size int) {
	for _, b := range blocks {
		size += len(b) + keyCost
	}
	return size
}

func bodyBytes(entries []Entry) (size int) {
	for _, e := range entries {
		size += len(e.Body)
	}
	return size
}
