// Package past gives a new network the almanac that it would have after running for a while.
//
// The product's own code binds the simulated logs' heads. A page never changes,
// so one folder serves every relay and every later run.
package past

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
)

// Config says which heads the network knows: those signed between two times, in about so many bytes.
// As at a relay, each log has its newest, and a share of the room that follows its budget of heads.
type Config struct {
	Folder   string
	Logs     *head.Logs
	Sims     []*simlog.Log
	From, To time.Time
	Room     int64
}

// An Almanac has its pages in Folder, each under its digest.
type Almanac struct {
	Folder  string
	Volumes []Volume
}

// A Volume is one log's part.
type Volume struct {
	Log    *head.Log
	End    head.Tree
	Labels []almanac.Label
}

// Pages lists those of all logs.
func (a *Almanac) Pages() (pages []almanac.Page) {
	for _, v := range a.Volumes {
		for _, label := range v.Labels {
			pages = append(pages, label.Pages...)
		}
	}
	return pages
}

// A schedule numbers a log's heads from its epoch.
type schedule struct {
	*simlog.Log
	first, last int64
}

func (s schedule) timeOf(serial int64) time.Time {
	return s.Config().Epoch.Add(time.Duration(serial) * s.Config().Interval)
}

// above returns the first head that is larger than a size.
func (s schedule) above(size int64) int64 {
	return s.first + int64(sort.Search(int(s.count()), func(i int) bool { return s.SizeAt(s.timeOf(s.first+int64(i))) > size }))
}

func (s schedule) count() int64 { return s.last + 1 - s.first }

func (s schedule) within(r almanac.Range) schedule {
	return schedule{s.Log, s.above(r.Lo()), s.above(r.Hi()) - 1}
}

func (s schedule) newest(count int64) schedule {
	return schedule{s.Log, max(s.first, s.last+1-count), s.last}
}

// bytes is about what the heads take: a signature each, and a hash for each doubling of the distance between them.
func (s schedule) bytes() int64 {
	distance := s.Config().Rate * s.Config().Interval.Seconds()
	for distance >= 2 && math.Mod(distance, 2) == 0 { // Such sizes cut no small subtree.
		distance /= 2
	}
	return s.count() * int64(float64(len(s.Head().Note))*0.75-8+32*math.Log2(1+distance))
}

// Bind makes the pages that the folder lacks.
func Bind(config Config) (*Almanac, error) {
	var schedules []schedule
	for _, sim := range config.Sims {
		serialAt := func(t time.Time) int64 {
			return int64(math.Floor(float64(t.Sub(sim.Config().Epoch)) / float64(sim.Config().Interval)))
		}
		s := schedule{sim, serialAt(config.From), serialAt(config.To)}
		if s.first = s.above(0); s.count() > 0 {
			schedules = append(schedules, s)
		}
	}
	depth := float64(sort.Search(math.MaxInt32, func(depth int) bool {
		var total int64
		for _, s := range schedules {
			total += config.share(s, float64(depth)).bytes()
		}
		return total > config.Room
	}))
	a, err := &Almanac{Folder: config.Folder}, os.MkdirAll(config.Folder, 0o750)
	for i := 0; i < len(schedules) && err == nil; i++ {
		var v Volume
		v, err = config.bindLog(config.share(schedules[i], depth))
		a.Volumes = append(a.Volumes, v)
	}
	return a, err
}

// share gives the newest heads that fit in depth bytes for each head that the log may sign in an hour.
func (c Config) share(s schedule, depth float64) schedule {
	log, _ := c.Logs.ByOrigin(s.Origin())
	return s.newest(max(int64(depth*float64(log.HeadsPerHour))/s.newest(1).bytes(), 1))
}

// A leaf names a page by what goes into it.
type leaf struct {
	_           struct{} `cbor:",toarray"`
	Range       almanac.Range
	First, Last int64
}

func (s schedule) leaves(r almanac.Range) []leaf {
	if s = s.within(r); r.Level == 0 || s.count() <= min(almanac.MaxHeads, almanac.MaxText/int64(len(s.Head().Note)+8)) {
		return []leaf{{Range: r, First: s.newest(almanac.MaxHeads).first, Last: s.last}}
	}
	left, right := r.Halves()
	return append(s.leaves(left), s.leaves(right)...)
}

func (c Config) bindLog(s schedule) (Volume, error) {
	v := Volume{End: s.Tree(s.SizeAt(s.timeOf(s.last)))}
	v.Log, _ = c.Logs.ByOrigin(s.Origin())
	var leaves []leaf
	for peak := range almanac.Peaks(v.End.N) {
		leaves = append(s.leaves(peak), leaves...)
	}
	path := filepath.Join(c.Folder, v.Log.ID().String()+".labels")
	saved, _ := os.ReadFile(path) // Without it every page is bound anew.
	known, _ := peer.Decode[map[leaf]almanac.Label](saved)
	v.Labels = make([]almanac.Label, len(leaves))
	var binding errgroup.Group
	binding.SetLimit(runtime.GOMAXPROCS(0))
	for i, l := range leaves {
		var isBound bool
		if v.Labels[i], isBound = known[l]; !isBound {
			binding.Go(func() (err error) {
				v.Labels[i], err = c.bindPage(s, l)
				return err
			})
		}
	}
	if err := binding.Wait(); err != nil {
		return v, err
	}
	known = map[leaf]almanac.Label{}
	for i, l := range leaves {
		known[l] = v.Labels[i]
	}
	return v, safefile.Replace(path, peer.Encode(known), 0o600)
}

func (c Config) bindPage(s schedule, l leaf) (almanac.Label, error) {
	var checkpoints [][]byte
	var isSpelledRight bool
	for serial := l.Last; serial >= l.First; serial-- {
		checkpoint := s.HeadAt(s.timeOf(serial)).Note
		// Only opening a head gives its one spelling. If an Ed25519 note had that already, so have the rest, which saves a third of the time.
		if !isSpelledRight {
			h, err := c.Logs.Open(checkpoint)
			if err != nil {
				return almanac.Label{}, err
			}
			isSpelledRight, checkpoint = s.Config().API == simlog.Tiles && bytes.Equal(h.Bytes(), checkpoint), h.Bytes()
		}
		checkpoints = append(checkpoints, checkpoint)
	}
	label, page, ok := almanac.Bind(l.Range, checkpoints, func(r almanac.Range) (head.Hash, bool) { return s.Node(r.Level, r.Index), true })
	if !ok {
		return label, fmt.Errorf("cannot bind the sizes %d to %d of %s", l.Range.Lo()+1, l.Range.Hi(), s.Origin())
	}
	if page == nil {
		return label, nil
	}
	return label, os.WriteFile(filepath.Join(c.Folder, label.Pages[0].Digest.String()), page, 0o600)
}
