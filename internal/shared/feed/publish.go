package feed

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// sealPause is the least time between a lane's rounds of sealing. Each block costs every other node
// a signature check and a sync, so a flood must come in large ones.
var sealPause = [lanes]time.Duration{Main: 10 * time.Millisecond, Unresolved: 250 * time.Millisecond}

// reportEvery is how often an auditor that misses others says so again, which shows that it lives.
const reportEvery = time.Minute

// outbox has the entries that wait for a block.
type outbox struct {
	filled clock.Signal

	mu      sync.Mutex
	entries []Entry
	sealed  chan struct{}
}

func newOutbox() *outbox { return &outbox{filled: clock.NewSignal(), sealed: make(chan struct{})} }

// Publish puts entries, which the caller has stored, into this auditor's next block. It does not
// wait. The channel is closed once the block is durable: only then will they spread after a crash.
func (f *Feed) Publish(lane Lane, entries []Entry) <-chan struct{} {
	o := f.outbox[lane]
	o.mu.Lock()
	defer o.mu.Unlock()
	o.entries = append(o.entries, entries...)
	o.filled.Raise()
	return o.sealed
}

func (o *outbox) take() (entries []Entry, sealed chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	entries, sealed = o.entries, o.sealed
	o.entries, o.sealed = nil, make(chan struct{})
	return entries, sealed
}

func (f *Feed) sealBlocks(ctx context.Context, lane Lane) {
	var last Block
	var lastAt time.Time
	for ctx.Err() == nil {
		entries, sealed := f.outbox[lane].take()
		var missing []Signer
		if lane == Main {
			missing = f.missing()
		}
		report := lane == Main && (lastAt.IsZero() || !slices.Equal(missing, last.Missing) || len(missing) > 0 && time.Since(lastAt) >= reportEvery)
		for ; len(entries) > 0 || report; report = false {
			count := blockLength(entries)
			b := Block{Stream: last.Stream, Number: last.Number + 1, Serial: f.env.Directory.Get().Serial(), Missing: missing, Entries: peer.Encode(entries[:count])}
			// After a lost disk and a clock that was set back, a former life may turn up that looks later.
			if latest := f.shelf.latestLife(f.signer(), lane); lastAt.IsZero() || latest > b.Stream.Life {
				b.Stream, b.Number = f.newStream(lane, latest), 0
			}
			b.Signature = ed25519.Sign(f.env.Key, b.Message())
			f.shelf.put(b, true, f.noteReport(b) || isUrgent(entries[:count]))
			if lane == Unresolved {
				f.spells.noteBlock()
			}
			last, lastAt, entries = b, time.Now(), entries[count:]
		}
		close(sealed)
		if time.Since(lastAt) < sealPause[lane] {
			clock.Sleep(ctx, sealPause[lane])
		}
		f.outbox[lane].filled.Wait(ctx, clock.UntilBeat(time.Second))
	}
}

// newStream has the store's random name for this run in its life, so no two runs sign under one number.
func (f *Feed) newStream(lane Lane, after uint64) Stream {
	const randomBits = 30
	second := max(uint64(max(clock.Now().Unix(), 0)), after>>randomBits+1)
	return Stream{Signer: f.signer(), Life: second<<randomBits | f.CursorAt(0).Life>>(64-randomBits), Lane: lane}
}

func blockLength(entries []Entry) (count int) {
	for size := 0; count < min(len(entries), MaxEntries) && size < pageBytes; count++ {
		size += len(entries[count].Body)
	}
	return count
}

// Upgraded reports whether this run found an auditor's store from before blocks and homes.
func (f *Feed) Upgraded() bool { return f.upgraded }

// offerSnapshot spreads records that came in no block. It makes one block that is already gone,
// so every other node has a gap, which only a snapshot fills.
func (f *Feed) offerSnapshot() {
	f.shelf.markGone(Vector{f.newStream(Main, f.shelf.latestLife(f.signer(), Main)): {{0, 1}}})
}

// upgradeStore spreads the records of a store from before blocks.
func (f *Feed) upgradeStore() {
	if _, done := f.disk.Get(tableKey(tableHasBlocks, nil)); done {
		return
	}
	if f.options.Auditor && f.End() > 0 {
		f.offerSnapshot()
		f.upgraded = true
	}
	var b kv.Batch
	b.DeleteRange(tableKey(tableCursors, nil), kv.End(tableKey(tableCursors, nil)))
	b.Set(tableKey(tableHasBlocks, nil), nil)
	f.disk.WriteSync(&b)
}
