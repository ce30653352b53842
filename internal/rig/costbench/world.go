package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/simlog"
)

const (
	headsPerHandIn = 4
	// The logs start at startSize, and grow to finalSize once the relays follow
	// them. The heads in between are the ones that clients hold.
	startSize = 100_000_007
	finalSize = startSize + 5000
	// heldSets is how many different sets of heads the clients hold.
	heldSets = 16
)

// A world is the simulated logs. Processes with the same epoch have the same.
type world struct {
	epoch     time.Time
	notes, ct []*simlog.Log // headsPerHandIn of each
}

func newWorld(epoch time.Time) *world {
	w := &world{epoch: epoch}
	for i := range headsPerHandIn {
		config := simlog.Config{Origin: fmt.Sprintf("notes.example/log-%d", i), Size: startSize, Epoch: epoch}
		w.notes = append(w.notes, simlog.New(config))
		config.Origin, config.API = fmt.Sprintf("ct.example/log-%d", i), simlog.StaticCT
		w.ct = append(w.ct, simlog.New(config))
	}
	return w
}

func (w *world) all() []*simlog.Log { return append(w.notes[:len(w.notes):len(w.notes)], w.ct...) }

// configs lists the logs as served under baseURL, with budgets that no row reaches.
func (w *world) configs(baseURL string) []head.LogConfig {
	var configs []head.LogConfig
	for _, log := range w.all() {
		configs = append(configs, head.LogConfig{
			Origin: log.Origin(), Key: log.Key(), URL: baseURL + "/" + log.Origin() + "/", HeadsPerHour: 1_000_000,
		})
	}
	return configs
}

// held returns the head of a log in one of the sets that clients hold.
func (w *world) held(log *simlog.Log, set int) simlog.Head {
	return log.SignAt(startSize+1+int64(set)*301, w.epoch)
}

// signNew returns hand-ins of checkpoints that no relay has seen. Their sizes lie
// all over a relay's mirror.
func (w *world) signNew(handIns, perHandIn int) [][]byte {
	bodies, workers := make([][]byte, handIns), runtime.GOMAXPROCS(0)
	var signing sync.WaitGroup
	for worker := range workers {
		signing.Go(func() {
			for i := worker; i < handIns; i += workers {
				for range perHandIn {
					log, size := w.notes[rand.N(len(w.notes))], startSize+1+rand.Int64N(finalSize-startSize)
					bodies[i] = append(bodies[i], log.Sign(size, "Serial: "+strconv.FormatUint(rand.Uint64(), 10)).Note...)
				}
			}
		})
	}
	signing.Wait()
	return bodies
}
