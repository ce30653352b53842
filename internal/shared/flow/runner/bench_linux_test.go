package runner

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// BenchmarkOneHop reports the CPU of both ends of a link over TLS, for so many distinct heads a beat.
// That includes one check of each head and receipt. Use -benchtime 1x.
func BenchmarkOneHop(b *testing.B) {
	for _, perBeat := range []int{1, 10, 200} {
		b.Run(fmt.Sprint(perBeat), func(b *testing.B) { measure(b, perBeat) })
	}
}

func measure(b *testing.B, perBeat int) {
	const beats = 40
	heads := make([]head.Head, 2*beats*perBeat)
	for i := range heads {
		heads[i] = log.Head(head.Tree{N: int64(i + 1)})
	}
	var missing atomic.Int64
	envs := onLoopback(b, 3)
	send := byRunners(b, envs["relay-0"], envs["auditor-0"], len(heads), func() { missing.Add(-1) })
	run := func(heads []head.Head) {
		missing.Store(int64(len(heads)))
		for batches := slices.Collect(slices.Chunk(heads, perBeat)); missing.Load() > 0; time.Sleep(Beat) {
			if len(batches) > 0 {
				send(batches[0])
				batches = batches[1:]
			}
		}
	}
	run(heads[:beats*perBeat])
	runtime.GC()
	for b.Loop() {
		before := cpuTime()
		run(heads[beats*perBeat:])
		b.ReportMetric(float64(cpuTime()-before)/1000/float64(beats*perBeat), "µs/head")
	}
}

func cpuTime() int64 {
	var used syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return used.Utime.Nano() + used.Stime.Nano()
}

// byRunners also takes each head through its three other hops, within the two nodes.
func byRunners(b *testing.B, relay, auditor host.Env, room int, done func()) func([]head.Head) {
	backlog := make(chan head.Head, room)
	options := Options{
		Memory: 256 << 20, Route: newWorld(1, 1).route,
		Allow: func(Stage, string) bool { return true }, Conflicts: func(head.Head) bool { return false },
		Judge: func(job *Job) { job.Finish(receipt.Finding{Bridge: &mirror.Bridge{Proof: make(head.Proof, 24)}}) },
	}
	untilTheEnd(b, New(auditor, options).Run)
	options.Backlog = func(urgent bool, _ func(head.LogID) bool) (Pending, bool) {
		if urgent || len(backlog) == 0 {
			return Pending{}, false
		}
		return Pending{Head: <-backlog, Done: func(receipt.Receipt) { done() }}, true
	}
	r := New(relay, options)
	untilTheEnd(b, r.Run)
	return func(heads []head.Head) {
		for _, h := range heads {
			backlog <- h
		}
		r.Wake()
	}
}
