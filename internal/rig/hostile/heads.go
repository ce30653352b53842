package hostile

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/simlog"
)

const (
	forgeriesOfLog = 512
	maxRemembered  = 1 << 15
	youngestReplay = time.Minute
	oldestReplay   = 120 * 24 * time.Hour
)

// Forgeries returns all the forged heads of a log that malicious relays send, so that disks can be
// searched for them. Each has a real signature under another root, and costs a whole check.
func Forgeries(log *simlog.Log) (notes [][]byte) {
	genuine := log.HeadAt(log.Config().Epoch)
	for i := range forgeriesOfLog {
		root := simlog.Hash(sha256.Sum256([]byte("forged " + strconv.Itoa(i))))
		notes = append(notes, bytes.Replace(genuine.Note, []byte(genuine.Root.String()), []byte(root.String()), 1))
	}
	return notes
}

func (r *Relay) forger() func() (shot, bool) {
	stock := sync.OnceValue(func() (shots []shot) {
		for _, log := range r.logs {
			if known, ok := r.env.Directory.Get().Logs().ByOrigin(log.Origin()); ok {
				for _, note := range Forgeries(log) {
					shots = append(shots, shot{note, madeUpKey(entry.KindHead, known.ID())})
				}
			}
		}
		return shots
	})
	return func() (shot, bool) { return pick(stock()) }
}

func (r *Relay) stockUp(ctx context.Context) {
	for i := 0; i < cap(r.stock) && ctx.Err() == nil && time.Now().Before(r.config.StockUntil); i++ {
		if s, ok := r.drawReplay(); ok {
			r.stock <- r.keyed([]shot{s})[0]
		}
		runtime.Gosched() // The relay has one thread, and peers to answer.
	}
}

func (r *Relay) replay() (shot, bool) {
	select {
	case s := <-r.stock:
		return s, true
	default:
		return r.drawReplay()
	}
}

// drawReplay picks a head that a log really signed. Half are of any day, and nearly all of those are
// new to the network. The others lean to the last hours, where they could pass for a rate.
func (r *Relay) drawReplay() (shot, bool) {
	age := youngestReplay + rand.N(oldestReplay)
	if rand.IntN(2) == 0 {
		age = time.Duration(float64(youngestReplay) * math.Pow(float64(oldestReplay/youngestReplay), rand.Float64()))
	}
	log, _ := pick(r.logs)
	_, listed := r.env.Directory.Get().Logs().ByOrigin(log.Origin())
	return shot{note: log.HeadAt(log.Config().Epoch.Add(-age)).Note}, listed
}

// keyed gives real heads their keys. Only a feed needs them, and each costs a signature check.
func (r *Relay) keyed(shots []shot) []shot {
	for i, s := range shots {
		if s.key != (feed.Key{}) {
			continue
		}
		if h, err := r.env.Directory.Get().Logs().Open(s.note); err == nil {
			shots[i].key = entry.HeadKey(h)
		}
	}
	return shots
}

// realHead returns what a log served some time before the run.
func (r *Relay) realHead(log *simlog.Log, age time.Duration) (head.Head, bool) {
	h, err := r.env.Directory.Get().Logs().Open(log.HeadAt(log.Config().Epoch.Add(-age)).Note)
	return h, err == nil
}

// isFork reports whether a head is off its log's honest branch.
func (r *Relay) isFork(h head.Head) bool {
	i := slices.IndexFunc(r.logs, func(log *simlog.Log) bool { return log.Origin() == h.Origin() })
	return i >= 0 && (h.Size() > simlog.MaxSize || r.logs[i].Root(h.Size()) != h.Root())
}

// isForkNote remembers its answers, since every reader of the feed is shown the same notes.
func (r *Relay) isForkNote(note []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	fork, known := r.forks[string(note)]
	if !known {
		if r.forks == nil || len(r.forks) == maxRemembered {
			r.forks = map[string]bool{}
		}
		h, err := r.env.Directory.Get().Logs().Open(note)
		fork = err == nil && r.isFork(h)
		r.forks[string(note)] = fork
	}
	return fork
}

// entryOf stamps a head with the relay's own key. It tries every hour for a quota that is
// not spent yet, and now and then the name of another node.
func (r *Relay) entryOf(s shot, link *entry.Link) feed.Entry {
	now := time.Now()
	publisher := r.env.Self
	if other, ok := pick(r.env.Directory.Get().Relays()); ok && rand.IntN(4) == 0 {
		publisher = other.Name
	}
	stamp := entry.NewStamp(publisher, r.env.Key, s.key, entry.HourOf(now)+2-rand.Int64N(6))
	return feed.Entry{Key: s.key, Time: now.Unix(), Body: entry.Stamped{Checkpoint: s.note, Stamp: stamp, Link: link}.Encode()}
}

func madeUpKey(kind byte, log head.LogID) (key feed.Key) {
	hash := madeUpHash()
	copy(key[copy(key[:], entry.Prefix(kind, log)):], hash[:])
	return key
}

func madeUpHash() head.Hash { return sha256.Sum256(strconv.AppendUint(nil, rand.Uint64(), 36)) }

func pick[T any](list []T) (one T, ok bool) {
	if len(list) == 0 {
		return one, false
	}
	return list[rand.IntN(len(list))], true
}
