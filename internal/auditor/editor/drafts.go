package editor

import (
	"context"
	"maps"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// askBridges gives the proofs of heads that the auditor has suggested, or nil for those that it lacks.
const askBridges peer.Method[bridgesRequest, []*mirror.Bridge] = "almanac.bridges"

type bridgesRequest struct {
	Log  head.LogID
	Tip  head.Tree
	Keys []feed.Key
}

const (
	// A page is bound once the heads that it lacks have come up often enough to have paid for it:
	// repeatsPerHead times for each head that its holders must verify, and repeatsPerPage more.
	repeatsPerHead, repeatsPerPage = 2, 256
	// Public heads never come up, and are bound publicPerPage at a time.
	publicPerPage = 128
	// maxAtOnce bounds the new heads of one binding, and bridgesAtOnce those of one message.
	maxAtOnce, bridgesAtOnce = 8192, 1024
	// maxDraftBytes bounds a log's drafts, each with draftBytes beside its checkpoint.
	maxDraftBytes, draftBytes = 8 << 20, 128
)

// A draft is a head that waits for a page. Nobody here has verified it yet.
type draft struct {
	checkpoint string
	size       int64
	repeats    int
	// from has its proof.
	from string
}

type drafts struct {
	mu    sync.Mutex
	all   map[string]*draft
	bytes int
}

func (ds *drafts) add(from string, s *suggestion) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	d := ds.all[string(s.Checkpoint)]
	if d == nil {
		_, tree, ok := entry.Claim(s.Checkpoint)
		if !ok || tree.N == 0 || len(s.Checkpoint) > almanac.MaxCheckpoint {
			return
		}
		ds.makeRoom()
		d = &draft{checkpoint: string(s.Checkpoint), size: tree.N}
		ds.all[d.checkpoint], ds.bytes = d, ds.bytes+len(d.checkpoint)+draftBytes
	}
	d.from, d.repeats = from, d.repeats+min(max(s.Repeats, 0), 1<<20)
}

// makeRoom forgets the drafts that have come up least.
func (ds *drafts) makeRoom() {
	if ds.all == nil {
		ds.all = map[string]*draft{}
	}
	for full := ds.bytes > maxDraftBytes; full; full = ds.bytes > maxDraftBytes/4*3 {
		for checkpoint, d := range ds.all {
			if d.repeats /= 2; d.repeats == 0 {
				ds.remove(checkpoint)
			}
		}
	}
}

func (ds *drafts) remove(checkpoint string) {
	if ds.all[checkpoint] != nil {
		ds.bytes -= len(checkpoint) + draftBytes
		delete(ds.all, checkpoint)
	}
}

func (ds *drafts) forget(some []draft) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for _, d := range some {
		ds.remove(d.checkpoint)
	}
}

func (ds *drafts) clear() {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.all, ds.bytes = nil, 0
}

// byLabel puts those beyond all labels at len(labels).
func (ds *drafts) byLabel(labels []almanac.Label) map[int][]draft {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	groups := map[int][]draft{}
	for _, d := range ds.all {
		at := almanac.At(labels, d.size)
		groups[at] = append(groups[at], *d)
	}
	return groups
}

// pay reports whether some drafts are worth binding with so many heads that are bound already.
func pay(some []draft, bound int) bool {
	repeats := 0
	for _, d := range some {
		repeats += d.repeats
	}
	return repeats >= repeatsPerHead*(len(some)+bound)+repeatsPerPage
}

// due takes the drafts that are worth a page, and opens the pages that they go into.
func (b *binding) due(ctx context.Context) (due []draft) {
	groups := b.drafts.byLabel(b.old)
	if public, beyond := b.publicAbove(b.end.N), groups[len(b.old)]; len(public) >= publicPerPage || pay(beyond, 0) {
		due = slices.Concat(public, beyond)
	}
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(groups))) {
		some := groups[at]
		if at == len(b.old) || len(due) >= maxAtOnce || !pay(some, b.old[at].Heads) {
			continue
		}
		// Relays that lack a page send up the heads that are in it.
		b.drafts.forget(some)
		bound, ok := b.read(ctx, &b.old[at])
		has := map[string]bool{}
		for _, checkpoint := range bound {
			has[string(checkpoint)] = true
		}
		if some = slices.DeleteFunc(some, func(d draft) bool { return has[d.checkpoint] }); ok && pay(some, len(bound)) {
			due = append(due, some...)
		} else if ok {
			for _, d := range some {
				b.drafts.add(d.from, &suggestion{Checkpoint: []byte(d.checkpoint), Repeats: d.repeats})
			}
		}
	}
	b.drafts.forget(due)
	return due
}

// publicAbove returns the heads that relays have settled, if they are on the branch.
func (s sitting) publicAbove(size int64) (public []draft) {
	s.judge.Feed.Scan(entry.SizePrefix(entry.KindHead, s.id, size+1), kv.End(entry.Prefix(entry.KindHead, s.id)), func(record feed.Record) bool {
		if body, err := entry.Decode(record.Body); err == nil && ledger.VerdictOf(record) == ledger.Consistent && s.judge.IsAtRelays(record) {
			public = append(public, draft{checkpoint: string(body.Checkpoint), size: entry.SizeOf(record.Key), from: s.env.Self})
		}
		return len(public) < maxAtOnce
	})
	return public
}

// A proven head has a bridge, which may lead to another branch.
type proven struct {
	head.Head
	bridge mirror.Bridge
}

// vet verifies drafts, leaves out those beyond their log's budget, and gets the others' proofs.
func (s sitting) vet(ctx context.Context, due []draft) (sound []proven) {
	var heads []head.Head
	var pacer clock.Pacer
	from := map[head.ID]string{}
	for _, d := range due {
		pacer.Pace()
		if h, err := s.directory.Logs().Open([]byte(d.checkpoint)); err == nil && h.LogID() == s.id && isBindable(h) && from[h.ID()] == "" {
			heads, from[h.ID()] = append(heads, h), d.from
		}
	}
	byAuditor := map[string][]head.Head{}
	for _, h := range s.judge.WithinBudget(ctx, s.log, heads) {
		byAuditor[from[h.ID()]] = append(byAuditor[from[h.ID()]], h)
	}
	for auditor, heads := range byAuditor {
		for some := range slices.Chunk(heads, bridgesAtOnce) {
			bridges, err := s.bridgesAt(ctx, auditor, some)
			if err != nil || len(bridges) != len(some) {
				break
			}
			for i, bridge := range bridges {
				if bridge != nil && bridge.From == some[i].Tree() {
					sound = append(sound, proven{some[i], *bridge})
				}
			}
		}
	}
	return sound
}

func (s sitting) bridgesAt(ctx context.Context, auditor string, heads []head.Head) ([]*mirror.Bridge, error) {
	tip, _ := s.mirror.Tip()
	request := bridgesRequest{Log: s.id, Tip: tip.Tree()}
	for _, h := range heads {
		request.Keys = append(request.Keys, entry.HeadKey(h))
	}
	if auditor == s.env.Self {
		return s.serveBridges(ctx, auditor, request)
	}
	ctx, cancel := context.WithTimeout(ctx, almanac.CallLimit)
	defer cancel()
	return askBridges.Call(ctx, s.env.Net, auditor, request)
}

func (e *Editor) serveBridges(_ context.Context, _ string, request bridgesRequest) ([]*mirror.Bridge, error) {
	m := e.judge.Mirrors.Of(request.Log)
	if _, err := e.deskFor(request.Log); err != nil || m == nil || len(request.Keys) > bridgesAtOnce {
		return nil, peer.ErrMalformed
	}
	bridges := make([]*mirror.Bridge, len(request.Keys))
	var pacer clock.Pacer
	for i, key := range request.Keys {
		pacer.Pace()
		if bridge, ok := m.BridgeTo(max(entry.SizeOf(key), 0), request.Tip); ok {
			bridges[i] = &bridge
		} else if kept, held := e.judge.Homes.Get(key); held {
			body, _ := entry.Decode(kept.Body)
			bridges[i] = body.Bridge
		}
	}
	return bridges, nil
}
