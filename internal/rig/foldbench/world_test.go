package foldbench

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/must"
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

type job func()

func start(running *errgroup.Group, jobs []job) {
	for _, do := range jobs {
		running.Go(func() error {
			do()
			return nil
		})
	}
}

func doAll(jobs []job) {
	var running errgroup.Group
	running.SetLimit(workers)
	start(&running, jobs)
	_ = running.Wait() // Jobs return no errors.
}

// signed is a head, and its entry as an auditor publishes it.
type signed struct {
	note  []byte
	entry feed.Entry
}

// headsPerStep is how many heads the logs sign in a step.
func (w *world) headsPerStep() (count int) {
	for _, log := range w.logs {
		count += int(step / log.Config().Interval)
	}
	return count
}

// signedBy gives every head that the logs sign in the step up to end, once its jobs are done.
func (w *world) signedBy(end time.Time) (heads []signed, jobs []job) {
	const perJob = 45 // divides each log's heads of a step
	heads = make([]signed, w.headsPerStep())
	rest := heads
	for _, log := range w.logs {
		interval := log.Config().Interval
		for ago := step - interval; ago >= 0; ago -= perJob * interval {
			part := rest[:perJob]
			rest = rest[perJob:]
			jobs = append(jobs, func() {
				for i := range part {
					part[i] = w.stamp(log.HeadAt(end.Add(time.Duration(i)*interval-ago)).Note, end)
				}
			})
		}
	}
	return heads, jobs
}

var publisherKey = hosttest.Key("auditor-1")

func (w *world) stamp(note []byte, at time.Time) signed {
	h := must.Get(w.Directory().Logs().Open(note))
	stamp := entry.NewStamp("auditor-1", publisherKey, entry.HeadKey(h), entry.HourOf(at))
	body := entry.Stamped{Checkpoint: h.Bytes(), Stamp: stamp}.Encode()
	return signed{h.Bytes(), feed.Entry{Key: entry.HeadKey(h), Time: at.Unix(), Body: body}}
}

// live lets the logs sign for some steps. Before each delivery it calls clients with the heads of
// the step before, which are settled by then, and does the jobs that it returns meanwhile.
//
// A node takes its streams' pages one at a time, and the clock moves only when all is idle. So each
// page sets off its share of the jobs, or the two would take turns and leave most cores unused.
func (w *world) live(s *standIns, steps int, clients func(settled []signed) []job, after func()) {
	end := time.Now().Truncate(step).Add(step)
	var settled []signed
	heads, jobs := w.signedBy(end)
	doAll(jobs)
	for range steps {
		time.Sleep(time.Until(end) + time.Second)
		end = end.Add(step)
		next, jobs := w.signedBy(end)
		if len(settled) > 0 {
			jobs = append(jobs, clients(settled)...)
		}
		rand.Shuffle(len(jobs), reflect.Swapper(jobs))
		var running errgroup.Group
		running.SetLimit(max(1, runtime.GOMAXPROCS(0)-1))
		for pages := s.stream(heads); pages > 0; pages-- {
			<-s.taken
			share := len(jobs) / pages
			start(&running, jobs[:share])
			jobs = jobs[share:]
		}
		_ = running.Wait() // Jobs return no errors.
		settled, heads = heads, next
		after()
	}
	time.Sleep(time.Minute) // The last delivery takes a moment.
}
