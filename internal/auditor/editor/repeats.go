package editor

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/home"
)

// suggest tells an editor of heads that have come up. Repeats is zero for one that came once.
const suggest peer.Method[[]*suggestion, struct{}] = "almanac.suggest"

type suggestion struct {
	_          struct{} `cbor:",toarray"`
	Log        head.LogID
	Checkpoint []byte
	Repeats    int
}

const (
	suggestPause = 3 * time.Second
	// maxSuggested bounds the bytes of checkpoints in one pause.
	maxSuggested = 1 << 20
	seenSlots    = 1 << 18
	// Of a log's heads that came only once, one may enter in each loneEvery, and loneBurst at a time.
	loneEvery, loneBurst = 30 * time.Second, 32
)

func newLoneQuota() *rate.Limiter { return rate.NewLimiter(rate.Every(loneEvery), loneBurst) }

// repeats has the heads to suggest after this pause. Most heads of a new network come once, and cost only a slot.
type repeats struct {
	mu     sync.Mutex
	seen   []uint32
	heads  map[head.ID]*suggestion
	bytes  int
	filled clock.Signal
}

func isBindable(h head.Head) bool {
	return h.Size() > 0 && len(h.Bytes()) <= almanac.MaxCheckpoint && h.Log().HeadsPerHour <= almanac.MaxHeadsPerHour
}

// Receipted notes that an offer of h has got its receipt, with a proof.
func (e *Editor) Receipted(h head.Head) {
	if !isBindable(h) {
		return
	}
	if e.repeats.sight(h.ID()) || e.isCurrent(h) {
		e.repeats.add(h, 1)
	} else if e.maySuggest(h.LogID()) {
		e.repeats.add(h, 0)
	}
}

// maySuggest gives each home a part of a log's quota. With all of it, 80 homes would send the editor 80 times what it can take.
func (e *Editor) maySuggest(log head.LogID) bool {
	const leastBurst = 2
	part := float64(home.Copies) / float64(max(len(e.env.Directory.Get().Auditors()), home.Copies))
	quota := e.deskOf(log).toSuggest
	quota.SetLimit(rate.Every(loneEvery) * rate.Limit(part))
	quota.SetBurst(max(int(loneBurst*part), leastBurst))
	return quota.Allow()
}

// isCurrent reports whether a head has gone to every relay, and so will not come up again.
func (e *Editor) isCurrent(h head.Head) bool {
	record, isPublic := e.judge.Feed.Get(entry.HeadKey(h))
	return isPublic && e.judge.IsAtRelays(record)
}

// sight reports whether a head has been here before.
func (r *repeats) sight(id head.ID) (again bool) {
	slot, mark := binary.BigEndian.Uint32(id[:])%seenSlots, binary.BigEndian.Uint32(id[4:])
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.seen, r.heads = make([]uint32, seenSlots), map[head.ID]*suggestion{}
	}
	again, r.seen[slot] = r.seen[slot] == mark, mark
	return again
}

func (r *repeats) add(h head.Head, times int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := r.heads[h.ID()]; s != nil {
		s.Repeats += times
	} else if r.bytes < maxSuggested {
		r.heads[h.ID()], r.bytes = &suggestion{Log: h.LogID(), Checkpoint: h.Bytes(), Repeats: times}, r.bytes+len(h.Bytes())
		r.filled.Raise()
	}
}

func (e *Editor) sendRepeats(ctx context.Context) {
	r := &e.repeats
	for r.filled.Wait(ctx, time.Hour) && clock.Sleep(ctx, suggestPause) {
		r.mu.Lock()
		heads := r.heads
		r.heads, r.bytes = map[head.ID]*suggestion{}, 0
		r.mu.Unlock()
		byLog, byEditor := map[head.LogID][]*suggestion{}, map[string][]*suggestion{}
		for _, s := range heads {
			byLog[s.Log] = append(byLog[s.Log], s)
		}
		for log, some := range byLog {
			editor := e.editorOf(log)
			byEditor[editor] = append(byEditor[editor], some...)
		}
		call, cancel := context.WithTimeout(ctx, suggestPause)
		var sending sync.WaitGroup
		for editor, some := range byEditor { // A head whose suggestion is lost will come up again.
			if editor == e.env.Self {
				_, _ = e.serveSuggest(call, editor, some)
			} else if editor != "" {
				sending.Go(func() { _, _ = suggest.Call(call, e.env.Net, editor, some) })
			}
		}
		sending.Wait()
		cancel()
	}
}

func (e *Editor) serveSuggest(_ context.Context, from string, suggestions []*suggestion) (struct{}, error) {
	for _, s := range suggestions {
		if s == nil {
			return struct{}{}, peer.ErrMalformed
		}
		d, err := e.deskFor(s.Log)
		if err != nil {
			return struct{}{}, err
		}
		if s.Repeats > 0 || d.toBind.Allow() {
			d.drafts.add(from, s)
			d.stirred.Raise()
		}
	}
	return struct{}{}, nil
}
