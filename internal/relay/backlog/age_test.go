package backlog

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
)

func TestNewcomersPassNoHeadWithoutEnd(t *testing.T) {
	const early, crowd = 1000, 1000
	var entries []Entry
	for size := range int64(early) {
		entries = append(entries, Entry{Head: busy.Head(head.Tree{N: size + 1})})
	}
	later := []Entry{{Head: busy.Head(head.Tree{N: early + 1})}, {Head: quiet.Head(head.Tree{N: early + 1})}}
	for name, come := range map[string]func(*Backlog){
		"recovered or inherited": func(b *Backlog) { b.Adopt(entries, now) },
		"in one hand-in":         func(b *Backlog) { b.Add(0, entries, now) },
		"one by one from one address": func(b *Backlog) {
			for i := range entries {
				b.Add(0, entries[i:i+1], now)
			}
		},
	} {
		b, left := Open(kv.NewMemory(), prefix, 64<<20, 64<<20), early
		come(b)
		b.Release(now, now)
		for i := range crowd + 2*early {
			b.Add(uint64(100+i), later[i%2:][:1], now)
			if b.Release(now, now.Add(time.Minute)); i < crowd {
				continue
			}
			turn, _ := b.Next(false, anyLog, logs)
			if b.End(turn); turn.Head.Size() <= early {
				left--
			}
		}
		if left > 0 {
			t.Errorf("%s: %d of %d heads still wait after twice as many turns", name, left, early)
		}
	}
}

func TestOverdueHeadsOfALogWithoutRoomHoldNoOtherUp(t *testing.T) {
	b := Open(kv.NewMemory(), prefix, 1<<20, 1<<20)
	add(b, busy, 1, 1, 2, 3)
	add(b, quiet, 1, 4, 5, 6)
	b.Release(now, now)
	b.Release(now, now.Add(time.Minute))
	isQuiet := func(log head.LogID) bool { return log == quiet.Head(head.Tree{N: 1}).LogID() }
	for size := int64(4); size <= 6; size++ {
		if turn, ok := b.Next(false, isQuiet, logs); !ok || turn.Head.Size() != size {
			t.Fatalf("got %v in place of size %d", turn.Head, size)
		}
	}
}

func TestALineGivesEachHeadOnceAndKeepsLittleOfThoseThatLeft(t *testing.T) {
	const length = 200
	var q queue
	l, random, left := q.lineOf(lineID{}), rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	l.first = math.MaxUint32 - length
	for number := uint64(1); number < 100*length; number++ {
		if q.push(l, slot{number: number, turn: random.Uint32() * random.Uint32N(2)}); number <= length {
			continue
		}
		q.overdue = number - length
		s, ok := q.pop(anyLog)
		if !ok || left[s.number] || len(l.slots) > 4*length || len(l.calls) > 3*length {
			t.Fatalf("got %+v, %v, with %d slots and %d calls", s, ok, len(l.slots), len(l.calls))
		}
		left[s.number] = true
	}
}
