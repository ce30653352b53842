package main

import (
	"fmt"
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
	newHeads  int           // how many signNew has made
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

// signNew returns checkpoints that no relay has seen, and that its mirror covers.
func (w *world) signNew(count int) [][]byte {
	notes, first, workers := make([][]byte, count), w.newHeads, runtime.GOMAXPROCS(0)
	w.newHeads += count
	var signing sync.WaitGroup
	for worker := range workers {
		signing.Go(func() {
			for i := worker; i < count; i += workers {
				notes[i] = w.notes[i%len(w.notes)].Sign(finalSize, "Serial: "+strconv.Itoa(first+i)).Note
			}
		})
	}
	signing.Wait()
	return notes
}
