package fleet

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/hostile"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// Usage is what one node cost between the end of the warm-up and the end of the duration.
type Usage struct {
	Name      string `json:"name"`
	Role      string `json:"role"`
	Host      string `json:"host"`
	Machine   int    `json:"machine"`
	HasCores  int    `json:"has_cores"` // that it may use
	Malicious bool   `json:"malicious,omitempty"`

	Cores   float64 `json:"cores"`   // mean
	Traffic float64 `json:"traffic"` // mean bytes a second, read and written, on sockets and files
	Written float64 `json:"written"` // mean bytes a second towards the disk
	Memory  int64   `json:"memory"`  // peak resident bytes, up to the end of the run
	Sockets int     `json:"sockets"` // peak, up to the end of the run
	Disk    int64   `json:"disk"`    // bytes at the end of the run

	Counters  *Counters           `json:"counters,omitempty"` // nil if the node gave none
	Timeline  [Points]Point       `json:"timeline"`
	Intervals []timeline.Interval `json:"intervals"`

	Floods hostile.Floods `json:"floods,omitzero"` // up to the end of the run

	Starts   int      `json:"starts"`
	Troubles []string `json:"troubles,omitempty"` // what no fault accounts for, such as a crash
}

// Points is how many times in the duration each node's size is taken.
const Points = 10

// A Point is a node's resident memory and its disk at one moment, in bytes. It is zero if the node was down.
type Point struct {
	Memory int64 `json:"memory"`
	Disk   int64 `json:"disk"`
}

// PeakDisk is the largest size at which the node's data was seen.
func (u Usage) PeakDisk() int64 {
	peak := u.Disk
	for _, p := range u.Timeline {
		peak = max(peak, p.Disk)
	}
	return peak
}

func (f *Fleet) plot(ctx context.Context, zero time.Time) {
	step := f.config.Plan.Scenario.Duration.Duration / Points
	for i := 0; i < Points && clock.Sleep(ctx, time.Until(zero.Add(time.Duration(i+1)*step))); i++ {
		for _, n := range f.nodes {
			disk := n.diskSize()
			n.mu.Lock()
			if n.process != nil {
				n.usage.Timeline[i] = Point{n.last.Memory, disk}
			}
			n.mu.Unlock()
		}
	}
}

func (f *Fleet) measure(ctx context.Context, zero time.Time) {
	if !clock.Sleep(ctx, time.Until(zero)) {
		return
	}
	window := time.Until(zero.Add(f.config.Plan.Scenario.Duration.Duration))
	// Reading a process's sockets is slow, so a crowded machine is sampled less often.
	rounds := max(1, int(window/max(time.Second, time.Duration(len(f.nodes))*10*time.Millisecond)))
	begin, interval := time.Now(), max(time.Second, window/time.Duration(rounds))
	for round := 0; clock.Sleep(ctx, time.Until(begin.Add(time.Duration(round)*interval))); round++ {
		var weight float64
		if 0 < round && round <= rounds {
			weight = 1 / (float64(rounds) * interval.Seconds())
		}
		for _, n := range f.nodes {
			n.sample(weight)
		}
	}
}

// sample adds what the node has used since the last sample to its means, with a weight.
func (n *node) sample(weight float64) {
	n.mu.Lock()
	process := n.process
	n.mu.Unlock()
	if process == nil {
		return
	}
	now, err := procstat.Read(process.Pid()) // without the lock, so that no fault waits for it
	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil || n.process != process {
		return
	}
	u := &n.usage
	u.Cores += weight * (now.CPU - n.last.CPU).Seconds()
	u.Traffic += weight * float64(now.Traffic-n.last.Traffic)
	u.Written += weight * float64(now.Written-n.last.Written)
	u.Memory, u.Sockets = max(u.Memory, now.Memory), max(u.Sockets, now.Sockets)
	n.last = now
}
