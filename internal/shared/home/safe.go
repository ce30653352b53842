package home

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	// A Safe takes one part in safeShare of its relay's disk budget.
	safeShare = 4
	// safePause is the time between two reviews of a Safe, and pagePause that between their full pages.
	safePause, pagePause = 15 * time.Second, time.Second
	// retryPause is the time between two calls to a neighbour that fail.
	retryPause = 200 * time.Millisecond
	// givenBackAtOnce keeps the heads that auditors have lost from crowding out new ones.
	givenBackAtOnce = 256
)

// Safe is a relay's store of the heads that auditors have deposited. It drops one only when a home
// has its proof, and gives it back if the auditors have lost it. The relay's door never reads its heads.
type Safe struct {
	// HandOver takes public heads to the auditors. Set it before Run.
	HandOver func(context.Context, []head.Head) error

	env    host.Env
	probe  Probe
	shares *peer.Shares

	filled atomic.Pointer[filling]
	// needed names the neighbours that the restoring has long waited for.
	needed atomic.Pointer[[]string]

	mu    sync.Mutex
	used  int64
	byLog map[head.LogID]int64
}

func safeKey(key feed.Key) []byte { return kv.Key(kv.SpaceSafe, kv.Uint(spotOfKey(key)), key[:]) }

// NewSafe takes deposits.
func NewSafe(env host.Env, probe Probe) *Safe {
	s := &Safe{env: env, probe: probe, byLog: map[head.LogID]int64{}}
	s.shares = peer.NewShares(looksPerSecond, looksPerSecond)
	if _, used := env.Store.Get(markKey); !used { // The relay's Keeper has yet to run.
		s.noteUnfilled()
	} else if d := env.Directory.Get(); s.moveTo(d, d).moved { // Its neighbours may ask before it runs.
		s.noteUnfilled()
	}
	s.scan(kv.Key(kv.SpaceSafe), func(key feed.Key, raw []byte) bool {
		s.charge(key, len(raw))
		return true
	})
	deposit.Handle(env.Mux, func(_ context.Context, from string, heads [][]byte) ([]bool, error) {
		if !isAuditor(env.Directory.Get(), from) {
			return nil, errors.New("home: only auditors deposit")
		}
		return s.take(heads, s.hasRoom)
	})
	inSafe.Handle(env.Mux, s.serveInSafe)
	return s
}

func (s *Safe) scan(from []byte, visit func(key feed.Key, raw []byte) bool) {
	scanSafe(s.env.Store, from, visit)
}

func scanSafe(store kv.Store, from []byte, visit func(key feed.Key, raw []byte) bool) {
	store.Scan(from, kv.End(kv.Key(kv.SpaceSafe)), func(key, raw []byte) bool {
		return len(key) != 1+spotSize+feed.KeySize || visit(feed.Key(key[1+spotSize:]), raw)
	})
}

// charge needs s.mu.
func (s *Safe) charge(key feed.Key, size int) {
	s.used += int64(size)
	s.byLog[entry.LogOf(key)] += int64(size)
}

// BytesOf is how much of a log the Safe has.
func (s *Safe) BytesOf(log head.LogID) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byLog[log]
}

// A roomRule says whether a log may add so many bytes. It needs s.mu.
type roomRule func(log head.LogID, size int64) bool

// hasRoom is for a new deposit: its log must have less than the room that is left.
func (s *Safe) hasRoom(log head.LogID, size int64) bool {
	return s.byLog[log]+size <= s.env.Budget()/safeShare-s.used
}

// hasRoomAgain is for deposits that once had room. They now come in another order, and mixed with new ones.
func (s *Safe) hasRoomAgain(log head.LogID, size int64) bool {
	room := s.env.Budget() / safeShare
	return s.used+size <= room && s.byLog[log]+size <= room*2/3
}

// hasSpareRoom leaves a log the half that it may have at a neighbour, of the two thirds of hasRoomAgain.
func (s *Safe) hasSpareRoom(_ head.LogID, size int64) bool {
	return s.used+size <= s.spareRoom()
}

func (s *Safe) spareRoom() int64 { return s.env.Budget() / safeShare / 6 }

// take stores the heads that verify and have room, durably.
// It fails if one does not verify, as when this relay's directory is behind.
func (s *Safe) take(raws [][]byte, fits roomRule) (taken []bool, failure error) {
	d, taken := s.env.Directory.Get(), make([]bool, len(raws))
	var pacer clock.Pacer
	for i, raw := range raws {
		pacer.Pace()
		if h, err := d.Logs().Open(raw); err == nil {
			taken[i] = s.put(h, fits)
		} else if h, err = d.Known().Open(raw); err == nil {
			taken[i] = s.putFormer(d, h, fits)
		} else {
			failure = err
		}
	}
	if len(raws) > 0 {
		s.env.Store.WriteSync(&kv.Batch{})
	}
	return taken, failure
}

func (s *Safe) put(h head.Head, fits roomRule) bool {
	key := entry.HeadKey(h)
	s.mu.Lock()
	defer s.mu.Unlock()
	old, held := s.env.Store.Get(safeKey(key))
	if !held && !fits(entry.LogOf(key), int64(len(h.Bytes()))) {
		return false
	}
	if held {
		h, _ = entry.Join(s.env.Directory.Get().Logs(), h, old)
	}
	if raw := h.Bytes(); !bytes.Equal(old, raw) { // The later copy has a key that is listed now.
		var b kv.Batch
		b.Set(safeKey(key), raw)
		s.env.Store.Write(&b)
		s.charge(key, len(raw)-len(old))
	}
	return true
}

func (s *Safe) drop(key feed.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, _ := s.env.Store.Get(safeKey(key))
	var b kv.Batch
	b.Delete(safeKey(key))
	s.env.Store.Write(&b)
	s.charge(key, -len(old))
}

// Run keeps the Safe filled, and reviews it, until ctx ends.
func (s *Safe) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.stayRestored(ctx) })
	running.Go(func() { s.stayFilled(ctx) })
	for clock.Sleep(ctx, safePause/2+rand.N(safePause/2)) {
		for from := kv.Key(kv.SpaceSafe); from != nil && ctx.Err() == nil; {
			from = s.review(ctx, from)
		}
	}
}

// askHomes tries the homes of an arc, and then their stand-ins, until one answers.
func askHomes[Request, Reply any](ctx context.Context, s *Safe, d *directory.Directory, arc int,
	method peer.Method[Request, Reply], request Request,
) (reply Reply, from string, ok bool) {
	for _, name := range auditorsFrom(d, arc, Searched, anyone) {
		call, cancel := context.WithTimeout(peer.Brief(ctx), callLimit)
		reply, err := method.Call(call, s.env.Net, name, request)
		if cancel(); err == nil {
			return reply, name, true
		}
	}
	return reply, "", false
}

// review asks a home about one page of one arc, and returns where the next page starts, if any.
func (s *Safe) review(ctx context.Context, from []byte) (next []byte) {
	d := s.env.Directory.Get()
	arcOfKey := func(key feed.Key) int { return arcOf(spotOfKey(key), len(d.Auditors())) }
	var keys []feed.Key
	s.scan(from, func(key feed.Key, _ []byte) bool {
		if len(keys) == namesAtOnce || len(keys) > 0 && arcOfKey(key) != arcOfKey(keys[0]) {
			next = safeKey(key)
			return false
		}
		keys = append(keys, key)
		return true
	})
	if len(keys) == 0 {
		return nil
	}
	answers, _, _ := askHomes(ctx, s, d, arcOfKey(keys[0]), fates, keys)
	var lost []feed.Key
	for i, answer := range answers[:min(len(answers), len(keys))] {
		switch answer {
		case proven:
			s.drop(keys[i])
		case missing:
			lost = append(lost, keys[i])
		case stillOpen:
		}
	}
	s.giveBack(ctx, lost)
	if len(keys) == namesAtOnce {
		clock.Sleep(ctx, pagePause)
	}
	return next
}

// giveBack needs no mix: auditors have published these heads. The next review shows what came of it.
func (s *Safe) giveBack(ctx context.Context, keys []feed.Key) {
	for keys := range slices.Chunk(keys, givenBackAtOnce) {
		var heads []head.Head
		for _, key := range keys {
			raw, _ := s.env.Store.Get(safeKey(key))
			if h, err := s.env.Directory.Get().Logs().Open(raw); err == nil {
				heads = append(heads, h)
			}
		}
		if len(heads) > 0 && s.HandOver(ctx, heads) != nil {
			return
		}
	}
}
