package hostile

import (
	"bytes"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	forgeriesOfLog = 512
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

func (r *Relay) forger() func() ([]byte, bool) {
	stock := sync.OnceValue(func() (notes [][]byte) {
		for _, log := range r.logs {
			if _, listed := r.env.Directory.Get().Logs().ByOrigin(log.Origin()); listed {
				notes = append(notes, Forgeries(log)...)
			}
		}
		return notes
	})
	return func() ([]byte, bool) { return pick(stock()) }
}

// replay picks a head that a log really signed. Half are of any day, and nearly all of those are
// new to the network. The others lean to the last hours, where they could pass for a rate.
func (r *Relay) replay() ([]byte, bool) {
	age := youngestReplay + rand.N(oldestReplay)
	if rand.IntN(2) == 0 {
		age = time.Duration(float64(youngestReplay) * math.Pow(float64(oldestReplay/youngestReplay), rand.Float64()))
	}
	log, _ := pick(r.logs)
	_, listed := r.env.Directory.Get().Logs().ByOrigin(log.Origin())
	return log.HeadAt(log.Config().Epoch.Add(-age)).Note, listed
}

// realHead returns what a log served some time before the run.
func (r *Relay) realHead(log *simlog.Log, age time.Duration) (head.Head, bool) {
	h, err := r.env.Directory.Get().Logs().Open(log.HeadAt(log.Config().Epoch.Add(-age)).Note)
	return h, err == nil
}

// isFork reports whether a head is off its log's honest branch.
func (r *Relay) isFork(h head.Head) bool { return r.isForkNote(h.Bytes()) }

func (r *Relay) isForkNote(note []byte) bool { return r.forkedLog(note) != nil }

// forkedLog returns the log of a fork, or nil. It checks no signature, since every head on the road comes this way.
func (r *Relay) forkedLog(note []byte) *simlog.Log {
	origin, tree, ok := entry.Claim(note)
	i := slices.IndexFunc(r.logs, func(log *simlog.Log) bool { return log.Origin() == string(origin) })
	if ok && i >= 0 && (tree.N > simlog.MaxSize || r.logs[i].Root(tree.N) != tree.Hash) {
		return r.logs[i]
	}
	return nil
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
