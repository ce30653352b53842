package custody

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
)

// storm is rounds of load and faults. In each, f relays lie, two lose their
// disks or are removed, and any number, even all, crash, pause or are cut off.
type storm struct {
	*world
	random  *rand.Rand
	long    bool // Whether faults may outlast the lease.
	backups map[string]*kv.Memory
	acked   []head.Head
}

func TestRandomFaultsLoseNothing(t *testing.T) {
	seeds, sizes, largeSeeds := 12, []int{3, 5, 7, 10}, 0
	if os.Getenv("TREEPOLLEN_LONG") == "1" {
		seeds, sizes, largeSeeds = 200, append(sizes, 41), 6
	}
	for seed := range seeds + largeSeeds {
		sizes[1] = []int{5, 4, 6}[seed/len(sizes)%3]
		relays := sizes[seed%len(sizes)]
		if seed >= seeds {
			relays = 61 // Some key holders are then no custodians.
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, relays, func(w *world) {
				s := &storm{world: w, random: rand.New(rand.NewPCG(uint64(seed), 0)), long: seed%3 != 0, backups: map[string]*kv.Memory{}}
				for range w.sizes().LyingCustodians() {
					w.lie(s.pick(s.honest()), s.random.IntN(heirLies))
				}
				for round := range 5 {
					s.round(round)
				}
				if len(s.acked) == 0 {
					w.t.Error("nothing was acknowledged")
				}
				if !s.long && w.reveals.Load() > 0 {
					w.t.Error("shares moved though no fault lasted a lease")
				}
			})
		})
	}
}

func (s *storm) honest() []string {
	return slices.DeleteFunc(namesOf(s.Directory().Relays()), s.isLiar)
}

func (s *storm) pick(list []string) string { return list[s.random.IntN(len(list))] }

func (s *storm) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(limit))))
}

func (s *storm) round(number int) {
	for _, name := range s.honest() {
		if s.backups[name] == nil || s.random.IntN(2) == 0 {
			s.backups[name] = s.Disk(name).CrashImage()
		}
	}
	owner := s.pick(s.honest())
	near := slices.DeleteFunc(append(s.ring(owner)[:min(5, len(s.ring(owner)))], owner, owner, owner), s.isLiar)
	var clients sync.WaitGroup
	s.load(&clients, near)
	s.sleepUpTo(2 * roundTrip) // The first faults land among the acknowledgements.
	s.loseDisks(owner, s.pick(near))
	if s.random.IntN(4) == 0 {
		s.crash(s.honest()...)
	}
	for range s.random.IntN(4) {
		s.disturb(near)
		s.load(&clients, near)
		s.sleepUpTo(epoch / 3)
	}
	if s.long {
		s.changeDirectory(number, owner)
		s.sleepUpTo(2 * lease)
	}
	clients.Wait()
	s.heal()
	s.checkNotLost(s.acked)
	s.settle(s.acked[:s.random.IntN(1+len(s.acked)/2)])
}

func (s *storm) load(clients *sync.WaitGroup, relays []string) {
	for range 4 {
		r, heads := s.relay(s.pick(relays)), s.newHeads(1)
		if r == nil {
			continue
		}
		clients.Go(func() {
			if s.handIn(r, heads) == nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.acked = append(s.acked, heads...)
			}
		})
		s.sleepUpTo(roundTrip)
	}
}

func (s *storm) loseDisks(list ...string) {
	s.wipe(list...)
	for _, name := range list {
		if s.random.IntN(2) == 0 {
			s.SetDisk(name, s.backups[name].CrashImage())
		}
	}
}

func (s *storm) disturb(near []string) {
	name := s.pick(near)
	switch fault := s.random.IntN(4); {
	case s.relay(name) == nil:
		s.start(name)
	case fault == 0:
		s.crash(name)
	case fault == 1:
		s.Endpoint(name).Pause()
	case fault == 2:
		s.isolate(name, s.pick(near))
	default:
		other := s.pick(near)
		s.Net.Partition(func(from, to string) bool { return from == name || to == other })
	}
}

// changeDirectory may replace a relay that has just lost its disk by a new one, or turn the ring.
func (s *storm) changeDirectory(round int, lost string) {
	all, choice := s.honest(), s.random.IntN(4)
	if choice > 1 {
		return
	}
	d := s.Amend(func(spec *directory.Spec) {
		if choice == 0 {
			spec.Salt = fmt.Sprint("turn ", round)
			return
		}
		spec.Nodes = slices.Clone(spec.Nodes)
		spec.Nodes[slices.Index(namesOf(spec.Nodes), lost)] = hosttest.Node(fmt.Sprint("new-", round), directory.Relay)
	})
	for _, name := range all {
		s.offer(d, name)
		s.sleepUpTo(time.Second)
	}
	if choice == 1 {
		s.crash(lost)
	}
}

// heal ends all faults, and leaves time for heirs and repairs.
func (s *storm) heal() {
	s.Net.Partition(nil)
	var down []string
	for _, name := range s.honest() {
		if s.relay(name) == nil {
			down = append(down, name)
		} else {
			s.Endpoint(name).Resume()
		}
	}
	s.start(down...)
	time.Sleep(2 * lease)
}
