// Package witness makes an auditor cosign the public heads on its branch, on its
// own for the relays' pollen, and on request as c2sp.org/tlog-witness describes.
//
// The safety rule is in Witness.advance: a log's cosigned head only ever moves
// to one that provably extends it, and the move is pledged to other nodes before
// any cosignature shows.
package witness

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/judge"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/ledger"
	"keelstone.example/treepollen/internal/peer"
	"keelstone.example/treepollen/internal/pledge"
)

// Cosignatures gives an auditor's recent cosignatures that are newer than the
// caller's. The request is the Next of the last reply.
const Cosignatures peer.Method[int64, Batch] = "witness.cosignatures/1"

// Batch is the reply to Cosignatures.
type Batch struct {
	_     struct{} `cbor:",toarray"`
	Items []Cosignature
	Next  int64
}

// Cosignature is a signature line for the public head of a key.
type Cosignature struct {
	_    struct{} `cbor:",toarray"`
	Key  feed.Key
	Line []byte
}

const (
	// Auditors see heads at slightly different times. Each cosigns the last few
	// sizes, so that several agree on one.
	sizesCosigned = 3
	keptPerLog    = 8
	// renewal replaces the copies of a pledge that keepers have lost.
	renewal = time.Minute
)

// Witness is one auditor's cosigner.
type Witness struct {
	env      host.Env
	ledger   *ledger.Ledger
	cosigner *head.Cosigner

	// turn is held from reading the chains until the pledge is made.
	turn    chan struct{}
	book    *pledge.Book
	pledged time.Time
	// chains has each log's largest cosigned head. After a restart there may be
	// several, until they are shown to be on one branch. It is nil until recalled.
	chains map[head.LogID][]head.Head
	// foreign has pledged heads that the directory has no key for. A log whose key
	// is replaced outright, with no overlap, starts a new chain.
	foreign [][]byte

	mu     sync.Mutex
	recent map[head.LogID][]cosigned
	serial int64
}

type cosigned struct {
	head   head.Head
	line   []byte
	serial int64
}

// New makes the witness of env's auditor.
func New(env host.Env, l *ledger.Ledger) *Witness {
	w := &Witness{
		env: env, ledger: l, cosigner: head.NewCosigner(env.Self, env.Key), book: pledge.NewBook(env),
		turn: make(chan struct{}, 1), recent: map[head.LogID][]cosigned{}, serial: clock.Now().UnixMicro(),
	}
	Cosignatures.Handle(env.Mux, w.serveCosignatures)
	return w
}

// Run cosigns the newest public heads until ctx ends.
func (w *Witness) Run(ctx context.Context) {
	select {
	case <-w.ledger.Feed.Ready():
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		if err := w.inTurn(ctx, func() error { return w.cosignNewest(ctx) }); err != nil && ctx.Err() == nil {
			w.env.Log.Debug("not cosigning", "err", err)
		}
		clock.Sleep(ctx, w.env.Directory.Get().Timing().Poll)
	}
}

// inTurn runs work alone, once the earlier pledges are known.
func (w *Witness) inTurn(ctx context.Context, work func() error) error {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if w.chains == nil {
		checkpoints, err := w.book.Recall(ctx)
		if err != nil {
			return err
		}
		w.chains, w.foreign = map[head.LogID][]head.Head{}, checkpoints
	}
	w.openForeign()
	return work()
}

// openForeign adds the pledged heads that the directory has a key for.
func (w *Witness) openForeign() {
	logs, seen := w.env.Directory.Get().Logs(), map[string]bool{}
	w.foreign = slices.DeleteFunc(w.foreign, func(checkpoint []byte) bool {
		if seen[string(checkpoint)] {
			return true
		}
		seen[string(checkpoint)] = true
		h, err := logs.Open(checkpoint)
		if err == nil {
			// Once it is public, the judge works out its place on the branch.
			w.ledger.PublishFromLog(h)
			w.chains[h.LogID()] = append(w.chains[h.LogID()], h)
		}
		return err == nil
	})
}

func (w *Witness) onBranch(h head.Head) bool {
	return w.ledger.Judge.Check(h.LogID(), h.Tree()) == judge.Consistent
}

// latest returns the one head that all of a log's cosignatures are prefixes of,
// which is zero if there are none. It fails if that is not known.
func (w *Witness) latest(log head.LogID) (head.Head, bool) {
	chain := w.chains[log]
	if len(chain) == 0 {
		return head.Head{}, true
	}
	largest := slices.MaxFunc(chain, bySize)
	for _, h := range chain {
		if h.Tree() != largest.Tree() && (!w.onBranch(h) || !w.onBranch(largest)) {
			return head.Head{}, false
		}
	}
	w.chains[log] = []head.Head{largest}
	return largest, true
}

func (w *Witness) cosignNewest(ctx context.Context) error {
	var heads []head.Head
	for _, log := range w.env.Directory.Get().Logs().All() {
		if latest, known := w.latest(log.ID()); !known || !latest.IsZero() && !w.onBranch(latest) {
			continue
		}
		recent := w.ledger.Judge.Recent(log.ID())
		for _, sample := range recent[max(len(recent)-sizesCosigned, 0):] {
			if h, ok := w.firstUncosigned(sample); ok {
				heads = append(heads, h)
			}
		}
	}
	if len(heads) == 0 && time.Since(w.pledged) < renewal {
		return nil
	}
	_, err := w.advance(ctx, heads...)
	return err
}

// firstUncosigned picks, of all the heads of sample's tree, the one that every
// auditor picks, unless it is cosigned already.
func (w *Witness) firstUncosigned(sample head.Head) (head.Head, bool) {
	key, prefix := entry.HeadKey(sample), entry.SizePrefix(entry.KindHead, sample.LogID(), sample.Size())
	w.ledger.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		consistent := judge.VerdictOf(record) == judge.Consistent
		if consistent {
			key = record.Key
		}
		return !consistent
	})
	w.mu.Lock()
	done := slices.ContainsFunc(w.recent[sample.LogID()], func(c cosigned) bool { return entry.HeadKey(c.head) == key })
	w.mu.Unlock()
	if done {
		return head.Head{}, false
	}
	h, _, ok := w.ledger.Judge.Lookup(key)
	return h, ok && w.onBranch(h)
}

// advance pledges and cosigns heads, and returns the last signature line. The
// caller holds the turn, and has shown that each head is on one branch with its
// log's latest.
func (w *Witness) advance(ctx context.Context, heads ...head.Head) (line []byte, err error) {
	for _, h := range heads {
		// The chain moves even if the pledge fails, since some keepers may have it.
		w.chains[h.LogID()] = []head.Head{slices.MaxFunc(append(w.chains[h.LogID()], h), bySize)}
	}
	checkpoints := slices.Clone(w.foreign)
	for _, chain := range w.chains {
		for _, h := range chain {
			checkpoints = append(checkpoints, h.Bytes())
		}
	}
	if err := w.book.Make(ctx, checkpoints); err != nil {
		return nil, err
	}
	w.pledged = time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range heads {
		line = w.cosigner.Cosign(h, clock.Now())
		w.serial++
		recent := w.recent[h.LogID()]
		w.recent[h.LogID()] = append(recent[max(len(recent)+1-keptPerLog, 0):], cosigned{h, line, w.serial})
	}
	return line, nil
}

func (w *Witness) serveCosignatures(_ context.Context, _ string, after int64) (Batch, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if after > w.serial {
		after = 0 // From a life with another clock.
	}
	batch := Batch{Next: w.serial}
	for _, recent := range w.recent {
		for _, c := range recent {
			if c.serial > after {
				batch.Items = append(batch.Items, Cosignature{Key: entry.HeadKey(c.head), Line: c.line})
			}
		}
	}
	return batch, nil
}

func bySize(a, b head.Head) int { return cmp.Compare(a.Size(), b.Size()) }
