package timeline

import (
	"context"
	"crypto/ed25519"
	"math"
	"os"
	"runtime"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/procstat"
)

// A Machine is what the cores of one machine did, for the run or for anything else.
type Machine struct {
	Index int    `json:"index"`
	Host  string `json:"host"`
	Cores int    `json:"cores"`
	// Verify is the least time that an Ed25519 check took, which tells a slow processor from a fast one.
	Verify    time.Duration    `json:"verify"`
	Intervals []procstat.Cores `json:"intervals"`
}

// WatchMachine returns once the duration is over.
func (s Schedule) WatchMachine(ctx context.Context, index int, host string) Machine {
	m := Machine{Index: index, Host: host, Cores: runtime.NumCPU(), Verify: timeVerify(), Intervals: make([]procstat.Cores, s.Count)}
	var last procstat.Cores
	for i := range s.Ends(ctx) {
		now, err := procstat.ReadCores()
		if err != nil {
			continue
		}
		if i != Before && last.Total() > 0 {
			m.Intervals[i] = now.Since(last)
		}
		last = now
	}
	return m
}

func timeVerify() time.Duration {
	key, message, least := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("head"), time.Duration(math.MaxInt64)
	signature := ed25519.Sign(key, message)
	for range 100 {
		began := time.Now()
		ed25519.Verify(ed25519.PublicKey(key[ed25519.SeedSize:]), message, signature)
		least = min(least, time.Since(began))
	}
	return least
}

// A Process is what one of the rig's own did.
type Process struct {
	Task      string            `json:"task"`
	Host      string            `json:"host"`
	Intervals []ProcessInterval `json:"intervals"`
}

// A ProcessInterval is one interval of a Process.
type ProcessInterval struct {
	procstat.Times
	// Late is the longest that a timer of the process was overdue. Its other work waited as long.
	Late time.Duration `json:"late"`
}

// WatchSelf returns once the duration is over.
func (s Schedule) WatchSelf(ctx context.Context, task, host string) Process {
	const nap = 50 * time.Millisecond
	p := Process{Task: task, Host: host, Intervals: make([]ProcessInterval, s.Count)}
	clock.Sleep(ctx, time.Until(s.Zero))
	last, _ := procstat.ReadTimes(os.Getpid()) // Without /proc, no node has figures either.
	for i := range p.Intervals {
		interval, end := &p.Intervals[i], s.Zero.Add(time.Duration(i+1)*s.Length)
		for time.Now().Before(end) && ctx.Err() == nil {
			due := time.Now().Add(min(nap, time.Until(end)))
			time.Sleep(time.Until(due))
			interval.Late = max(interval.Late, time.Since(due))
		}
		now, _ := procstat.ReadTimes(os.Getpid())
		interval.Times, last = now.Since(last), now
	}
	return p
}
