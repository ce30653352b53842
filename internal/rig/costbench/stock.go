package main

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
)

const (
	// stockDraws gives a gigabyte of pages' blocks, which is far more than a processor's caches hold.
	stockDraws = 1 << 18
	// A head of up to youngAge is the one that its log had signed so long before the hand-in.
	youngAge = 10 * time.Minute
)

// A stock has the standard clients' heads: logs by Zipf(1), and ages evenly over their logarithm.
// The old ones are signed ahead, since signing costs more than the relay's answer.
type stock []draw

type draw struct {
	log *stockedLog
	age time.Duration
	old *heldHead
}

type stockedLog struct {
	*simlog.Log
	young [1024]atomic.Pointer[heldHead]
}

type heldHead struct {
	simlog.Head
	log  *simlog.Log
	json func() []byte
}

func newStock(sims []*simlog.Log, oldest time.Duration) stock {
	var odds []*stockedLog
	for rank, sim := range sims {
		log := &stockedLog{Log: sim}
		for range 1000 / (rank + 1) {
			odds = append(odds, log)
		}
	}
	s, now, workers := make(stock, stockDraws), time.Now(), runtime.GOMAXPROCS(0)
	var signing sync.WaitGroup
	for worker := range workers {
		signing.Go(func() {
			for i := worker; i < len(s); i += workers {
				s[i].log = odds[rand.IntN(len(odds))]
				for s[i].age == 0 || s[i].log.SizeAt(now.Add(-s[i].age)) == 0 {
					s[i].age = time.Duration(float64(scenario.Youngest) * math.Pow(float64(oldest/scenario.Youngest), rand.Float64()))
				}
				if s[i].age > youngAge {
					s[i].old = s[i].log.heldAt(now.Add(-s[i].age))
				}
			}
		})
	}
	signing.Wait()
	return s
}

func (s stock) draw(now time.Time) *heldHead {
	d := &s[rand.IntN(len(s))]
	if d.old != nil {
		return d.old
	}
	return d.log.heldAt(now.Add(-d.age))
}

func (l *stockedLog) heldAt(at time.Time) *heldHead {
	config := l.Config()
	serial := int64(math.Floor(float64(at.Sub(config.Epoch)) / float64(config.Interval)))
	signed, slot := config.Epoch.Add(time.Duration(serial)*config.Interval), &l.young[uint64(serial)%uint64(len(l.young))]
	if known := slot.Load(); known != nil && known.Time.Equal(signed) {
		return known
	}
	h := &heldHead{Head: l.HeadAt(signed), log: l.Log}
	h.json = sync.OnceValue(func() []byte { return must.Get(json.Marshal(l.STH(h.Head))) })
	slot.Store(h)
	return h
}
