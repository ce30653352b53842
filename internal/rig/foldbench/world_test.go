package foldbench

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/custody"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/fold"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/peer"
	"keelstone.example/treepollen/internal/simlog"
)

var (
	folder   = flag.String("dir", "", "the folder for stores and plots; without it nothing is measured")
	days     = flag.Int("days", 45, "simulated days")
	handedIn = flag.Int64("heads", 1e9, "heads that clients hand to the relay")
	tags     = flag.Int64("tags", 1e7, "distinct tags that follow")
	growth   = flag.Float64("growth", 10, "entries a second of the busiest log")
)

const (
	day = 24 * time.Hour
	// step is the time between polls, and between deliveries from the stand-ins.
	step        = time.Hour
	stepsPerDay = int(day / step)
	workers     = 8
	mib         = 1 << 20
	// relayMemoryLimit is the one that "treepollen serve" sets.
	relayMemoryLimit = 176 * mib
)

func needFolder(t *testing.T) {
	t.Helper()
	if *folder == "" {
		t.Skip("give -dir to run this measurement")
	}
}

// world is the logs and the directory.
type world struct {
	*hosttest.Cluster
	logs  []*simlog.Log
	hosts simlog.Hosts
}

// newWorld has one log that signs every second, and 13 that sign 90 times an hour.
func newWorld(t *testing.T) *world {
	w := &world{hosts: simlog.Hosts{}}
	var configs []head.LogConfig
	for i := range 14 {
		name := fmt.Sprintf("log-%d.test", i)
		config := simlog.Config{
			Origin: name + "/2027h1", Size: 1e9 >> i, Epoch: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC),
			Rate: *growth / float64(3*i+1), Interval: 40 * time.Second, Timestamped: i%2 == 0, KeepRequests: -1,
		}
		budget := 0
		if i == 0 {
			config.Interval, budget = time.Second, 3600
		} else if i%4 == 0 {
			config.API = simlog.StaticCT
		}
		log := simlog.New(config)
		w.logs, w.hosts[name] = append(w.logs, log), log
		configs = append(configs, head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: "http://" + name + "/", HeadsPerHour: budget})
	}
	w.Cluster = hosttest.New(t, 7, 4, configs...)
	return w
}

// slowTimers makes an idle node do little between steps.
func (w *world) slowTimers() {
	w.Amend(func(spec *directory.Spec) {
		spec.Timing = directory.Timing{Tick: time.Minute, Lease: 6 * time.Hour, Poll: step}
	})
}

// envOnDisk is the Env of a node whose store is in a subfolder.
func (w *world) envOnDisk(t *testing.T, name, subfolder string, empty bool) host.Env {
	dir := filepath.Join(*folder, subfolder)
	if empty {
		check(t, os.RemoveAll(dir))
	}
	disk, err := kv.OpenDisk(dir, slog.Default())
	check(t, err)
	t.Cleanup(func() { check(t, disk.Close()) })
	env := w.Start(name, func(host.Env) func(context.Context) { return nil })
	env.Store, env.LogClient = disk, &http.Client{Transport: w.hosts.Transport(name)}
	return env
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func inParallel(count int, do func(i int)) {
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() {
			for i := worker; i < count; i += workers {
				do(i)
			}
		})
	}
	running.Wait()
}

// signed is a head, and its entry as an auditor publishes it.
type signed struct {
	note  []byte
	entry feed.Entry
}

// signedBy gives every head that the logs sign in the step up to end.
func (w *world) signedBy(end time.Time) []signed {
	var logs []*simlog.Log
	var times []time.Time
	for _, log := range w.logs {
		for ago := step - log.Config().Interval; ago >= 0; ago -= log.Config().Interval {
			logs, times = append(logs, log), append(times, end.Add(-ago))
		}
	}
	heads, known, key := make([]signed, len(logs)), w.Directory().Logs(), hosttest.Key("auditor-1")
	inParallel(len(heads), func(i int) {
		h, err := known.Open(logs[i].HeadAt(times[i]).Note)
		if err != nil {
			panic(err)
		}
		stamp := entry.NewStamp("auditor-1", key, entry.HeadKey(h), entry.HourOf(end))
		body := entry.Stamped{Checkpoint: h.Bytes(), Stamp: stamp}.Encode()
		heads[i] = signed{h.Bytes(), feed.Entry{Key: entry.HeadKey(h), Time: end.Unix(), Body: body}}
	})
	return heads
}

// standIns plays all of a node's peers. A call that has nothing to bring waits
// without a time limit, which saves millions of idle rounds.
type standIns struct {
	peer.Mux
	life  context.Context
	pages chan []feed.Entry
}

func (s *standIns) Call(ctx context.Context, _, method string, request []byte) ([]byte, error) {
	if method != string(feed.Stream) {
		return s.ServePeer(s.life, "", method, request)
	}
	select {
	case entries := <-s.pages:
		if ctx.Err() != nil {
			s.pages <- entries // The caller has given up, and will call again.
			return nil, ctx.Err()
		}
		return peer.Encode(feed.Page{Entries: entries}), nil
	case <-s.life.Done():
		return nil, s.life.Err()
	}
}

func newStandIns(life context.Context) *standIns {
	s := &standIns{life: life, pages: make(chan []feed.Entry, 64)}
	started := time.Now()
	feed.List.Handle(&s.Mux, func(ctx context.Context, _ string, _ feed.ListRequest) (feed.Page, error) {
		if time.Since(started) > time.Second {
			<-ctx.Done()
		}
		return feed.Page{}, ctx.Err()
	})
	answerEmpty(&s.Mux, feed.Vitals)
	answerCustody(&s.Mux)
	answerEmpty(&s.Mux, mix.Deal)
	answerEmpty(&s.Mux, mix.Pass)
	answerYes(&s.Mux, feed.Holds)
	answerYes(&s.Mux, fold.Vouch)
	return s
}

func answerCustody(mux *peer.Mux) {
	answerEmpty(mux, custody.Store)
	answerEmpty(mux, custody.Lease)
}

func answerEmpty[Request, Reply any](mux *peer.Mux, method peer.Method[Request, Reply]) {
	method.Handle(mux, func(context.Context, string, Request) (reply Reply, err error) { return reply, nil })
}

func answerYes[Item any](mux *peer.Mux, method peer.Method[[]Item, []bool]) {
	method.Handle(mux, func(_ context.Context, _ string, items []Item) ([]bool, error) {
		return slices.Repeat([]bool{true}, len(items)), nil
	})
}

// stream spreads heads over the steady peers.
func (s *standIns) stream(heads []signed) {
	const steadyPeers = 6
	for page := range slices.Chunk(heads, min(len(heads)/steadyPeers+1, feed.MaxEntries)) {
		var entries []feed.Entry
		for _, h := range page {
			entries = append(entries, h.entry)
		}
		s.pages <- entries
	}
}

// live lets the logs sign for some steps. During each delivery it calls
// meanwhile with the heads of the step before, which are settled by then.
func (w *world) live(s *standIns, steps int, meanwhile func(settled []signed)) {
	end := time.Now().Truncate(step).Add(step)
	var settled []signed
	heads := w.signedBy(end)
	for range steps {
		time.Sleep(time.Until(end) + time.Second)
		end = end.Add(step)
		s.stream(heads)
		var running sync.WaitGroup
		delivered := heads
		running.Go(func() { heads = w.signedBy(end) })
		meanwhile(settled)
		running.Wait()
		settled = delivered
	}
	time.Sleep(time.Minute) // The last delivery takes a moment.
}

// sample is a node's state at one time.
type sample struct{ day, disk, memory float64 }
