package home

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// holds says for each key whether the node has it, as a public record or a copy.
const holds peer.Method[[]feed.Key, []bool] = "home.holds"

// verifiedUnderKey has log keys that suffice to verify all this node's records.
var verifiedUnderKey = noteKey("keys")

const (
	namesAtOnce    = 1024
	looksPerSecond = 2 * namesAtOnce
	seekPause      = 5 * time.Second
)

// Stranded watches over the records whose key the directory names not even as a former one. No new
// disk can verify and take those, so a node that has the last of them must not look replaceable.
type Stranded struct {
	env    host.Env
	copies *Holder
	public *feed.Feed
	shares *peer.Shares
	// problem is nil until the first look is over.
	problem atomic.Pointer[string]
}

// A sample stands for the stranded records that the same nodes should have.
type sample struct {
	key    feed.Key
	origin string
	// words counts the nodes that say that they have it. An auditor counts for enough.
	words int
}

// NewStranded watches over the store of a holder's node.
func NewStranded(copies *Holder, public *feed.Feed) *Stranded {
	s := &Stranded{env: copies.env, copies: copies, public: public, shares: peer.NewShares(looksPerSecond, looksPerSecond)}
	holds.Handle(s.env.Mux, s.serveHolds)
	return s
}

// Replaceable reports whether other nodes are known to have what a new disk could not get.
func (s *Stranded) Replaceable() bool { return s.problem.Load() != nil && s.Problem() == "" }

// Problem says what to do, if this node may have the last of some records.
func (s *Stranded) Problem() string {
	if problem := s.problem.Load(); problem != nil {
		return *problem
	}
	return ""
}

// Run looks through the store under each directory, until ctx ends.
func (s *Stranded) Run(ctx context.Context) {
	isFolded := func(one sample) bool { return !s.has(one.key) }
	for ctx.Err() == nil {
		changed, d := s.env.Directory.Changed(), s.env.Directory.Get()
		samples := s.find(d)
		if len(samples) == 0 {
			s.conclude(nil)
			clock.SleepOrWake(ctx, reviewPause, changed)
			continue
		}
		var others []string
		for ctx.Err() == nil && d == s.env.Directory.Get() && !slices.ContainsFunc(samples, isFolded) {
			pause := d.Timing().Tick
			if others = s.seek(ctx, d, samples, others); !s.Replaceable() {
				pause = seekPause
			}
			clock.SleepOrWake(ctx, pause, changed)
		}
	}
}

func (s *Stranded) has(key feed.Key) bool {
	_, public := s.public.Get(key)
	_, copied := s.copies.Get(key)
	return public || copied
}

func (s *Stranded) serveHolds(ctx context.Context, from string, keys []feed.Key) ([]bool, error) {
	if len(keys) > namesAtOnce {
		return nil, errors.New("home: too many keys")
	}
	if err := s.shares.Wait(ctx, from, max(len(keys), 1)); err != nil {
		return nil, err
	}
	held := make([]bool, len(keys))
	for i, key := range keys {
		held[i] = s.has(key)
	}
	return held, nil
}

// find is scan, but reads nothing while directories only gain keys.
func (s *Stranded) find(d *directory.Directory) (samples []sample) {
	stored, _ := s.env.Store.Get(verifiedUnderKey)
	before, err := peer.Decode[[]directory.LogKey](stored)
	known := d.KnownKeys()
	if err != nil || slices.ContainsFunc(before, func(key directory.LogKey) bool { return !slices.Contains(known, key) }) {
		samples = s.scan(d)
	}
	var b kv.Batch
	if len(samples) == 0 {
		PutKeys(&b, d)
	} else {
		b.Delete(verifiedUnderKey)
	}
	s.env.Store.Write(&b)
	return samples
}

// scan picks all stranded evidence, and the last head of each signer and shard.
func (s *Stranded) scan(d *directory.Directory) (samples []sample) {
	groups, isStranded := map[string]sample{}, map[string]bool{}
	look := func(key feed.Key, r record, shard int) bool {
		signers := fmt.Sprint(entry.LogOf(key), r.signers())
		if _, tried := isStranded[signers]; !tried {
			isStranded[signers] = !slices.ContainsFunc(r.checkpoints(), func(checkpoint []byte) bool {
				_, err := d.Known().Open(checkpoint)
				return !lacksKey(err)
			})
		}
		if isStranded[signers] {
			origin, _, _ := entry.Claim(r.Checkpoint)
			groups[fmt.Sprint(signers, shard)] = sample{key: key, origin: string(origin)}
		}
		return true
	}
	s.public.Scan([]byte{entry.KindHead}, []byte{entry.KindHead + 1}, func(r feed.Record) bool {
		public, _ := entry.Decode(r.Body) // It was verified when it came.
		return look(r.Key, record{body: body{Checkpoint: public.Checkpoint}}, -1)
	})
	s.copies.disk.Scan(nil, func(key, value []byte) bool {
		return isSegment(key) || look(headKey(key), parse(value), int(key[0])) // A segment needs no log's key to reach a new disk.
	})
	s.public.Scan([]byte{entry.KindEvidence}, []byte{entry.KindEvidence + 1}, func(r feed.Record) bool {
		if _, err := evidence.Parse(d.Known(), r.Body); lacksKey(err) {
			var piece struct{ Origin string }
			_ = json.Unmarshal(r.Body, &piece) // It only names the log for people.
			samples = append(samples, sample{key: r.Key, origin: piece.Origin})
		}
		return true
	})
	return slices.AppendSeq(samples, maps.Values(groups))
}

func lacksKey(err error) bool {
	refusal, ok := errors.AsType[*head.Refusal](err)
	return ok && refusal.Reason == head.UnknownKey
}

// seek asks around until an auditor, or more relays than may lie, have each sample. It
// names the nodes that had any, and begins with those of the last time.
func (s *Stranded) seek(ctx context.Context, d *directory.Directory, samples []sample, last []string) (having []string) {
	names := slices.Clone(last)
	for _, node := range slices.Concat(d.After(s.env.Self, directory.Auditor), d.Others(s.env.Self, directory.Relay)) {
		if !slices.Contains(last, node.Name) {
			names = append(names, node.Name)
		}
	}
	left, began := slices.Clone(samples), time.Now()
	for ; len(left) > 0 && len(names) > 0; names = names[1:] {
		if s.ask(ctx, d, names[0], left) {
			having = append(having, names[0])
		}
		left = slices.DeleteFunc(left, func(one sample) bool { return one.words > d.Sizing().F })
		if time.Since(began) > d.Timing().Tick { // The rest of the walk may be long.
			s.conclude(left)
		}
	}
	s.conclude(left)
	return having
}

// ask counts a node's word in the samples that it has, and reports whether it has any.
func (s *Stranded) ask(ctx context.Context, d *directory.Directory, name string, samples []sample) (hasAny bool) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	weight := 1
	if node, _ := d.Node(name); node.Role == directory.Auditor {
		weight += d.Sizing().F
	}
	for part := range slices.Chunk(samples, namesAtOnce) {
		keys := make([]feed.Key, len(part))
		for i := range part {
			keys[i] = part[i].key
		}
		held, _ := holds.Call(ctx, s.env.Net, name, keys) // Silence counts for nothing.
		for i := range min(len(held), len(part)) {
			if held[i] {
				part[i].words, hasAny = part[i].words+weight, true
			}
		}
	}
	return hasAny
}

func (s *Stranded) conclude(alone []sample) {
	problem := ""
	if len(alone) > 0 {
		problem = fmt.Sprintf("this node may have the last records of %q under a key that the directory has lost; "+
			"the keeper must list it again, with that log, for one edition, or the operator give them up by emptying this disk", alone[0].origin)
	}
	s.problem.Store(&problem)
}
