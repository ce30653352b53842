package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/quickverify"
	"keelstone.example/treepollen/internal/rig/simlog"
)

const (
	headsPerHandIn = 4
	// logSize is each log's size at the start. It then gains an entry and signs a head each second.
	logSize = 1_000_000_007
	// shuffled is how many heads of a log come in no order.
	shuffled = 1 << 12
)

// A world is the simulated logs: headsPerHandIn that sign with Ed25519, and as many with ECDSA.
type world struct {
	epoch     time.Time
	spacing   int64
	notes, ct []*simlog.Log
	logs      *head.Logs
	server    *httptest.Server
	drawn     atomic.Int64
}

func newWorld(spacing int64) *world {
	w := &world{epoch: time.Now().Truncate(time.Second), spacing: spacing}
	for i := range headsPerHandIn {
		config := simlog.Config{Origin: fmt.Sprintf("notes.example/log-%d", i), Size: logSize, Rate: 1, Epoch: w.epoch, KeepRequests: 1}
		w.notes = append(w.notes, simlog.New(config))
		config.Origin, config.API = fmt.Sprintf("ct.example/log-%d", i), simlog.StaticCT
		w.ct = append(w.ct, simlog.New(config))
	}
	return w.serve(func(string) int { return 36_000 })
}

// serve starts the logs, each with a budget of heads an hour.
func (w *world) serve(budgetOf func(origin string) int) *world {
	var configs []head.LogConfig
	mux := http.NewServeMux()
	for _, log := range w.all() {
		configs = append(configs, head.LogConfig{Origin: log.Origin(), Key: log.Key(), HeadsPerHour: budgetOf(log.Origin())})
		mux.Handle("/"+log.Origin()+"/", http.StripPrefix("/"+log.Origin(), log))
	}
	w.logs = must.Get(head.NewLogs(configs)).WithVerifier(quickverify.Ed25519)
	w.server = httptest.NewServer(mux)
	return w
}

func (w *world) all() []*simlog.Log { return slices.Concat(w.notes, w.ct) }

func (w *world) logsFile() (file []byte) {
	for _, log := range w.all() {
		listed, _ := w.logs.ByOrigin(log.Origin())
		file = append(file, log.TOML(w.server.URL+"/"+log.Origin()+"/", listed.HeadsPerHour)+"\n"...)
	}
	return file
}

// old returns the n-th old head of a log. All differ, and all were signed before the network began.
func (w *world) old(log *simlog.Log, n int64) simlog.Head {
	age := 7200 + n - n%shuffled + n*2531%shuffled
	return log.SignAt(logSize-age*w.spacing, w.epoch.Add(-time.Duration(age)*time.Second))
}

// unseen returns a maker of hand-ins, each with an old head of every log, that no node has seen.
func (w *world) unseen(logs []*simlog.Log) func() []byte {
	return w.repeated(logs, math.MaxInt64)
}

// repeated is unseen for so many hand-ins, and then draws evenly from those.
func (w *world) repeated(logs []*simlog.Log, count int64) func() []byte {
	return func() (body []byte) {
		n := w.drawn.Add(1)
		if n > count {
			n = 1 + rand.Int64N(count)
		}
		for _, log := range logs {
			body = append(body, w.old(log, n).Note...)
		}
		return body
	}
}
