package sim_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
)

var studyRate = flag.Float64("study-rate", 0, "run the acknowledgement study with so many hand-ins a second")

// A victim hands one forked head to one relay, once.
type victim struct {
	head             head.Head
	relay            string
	at               time.Time
	durable          bool
	answered, atLast time.Duration
}

// TestAcknowledgementStudy runs 400 relays, 80 ms apart, under Zipf traffic. In
// 10 s it hands in 200 forks, half at Zipf-drawn relays and half at uniformly
// drawn ones. Another 100 go to 20 relays that are then lost for good.
func TestAcknowledgementStudy(t *testing.T) {
	if *studyRate == 0 {
		t.Skip("pass -study-rate")
	}
	synctest.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e6, Rate: 0.1, KeepRequests: -1})
		n := sim.New(t, 400, 8, sim.Log{Log: log, HeadsPerHour: 3600})
		n.Net.Delay = 40 * time.Millisecond
		n.BootAll()
		random := rand.New(rand.NewPCG(1, 2))
		relays, auditors := n.Names(directory.Relay), n.Names(directory.Auditor)
		random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
		var sums []float64
		total := 0.0
		for rank := range relays {
			total += 1 / float64(rank+1)
			sums = append(sums, total)
		}
		zipf := func(r *rand.Rand) string {
			i, _ := slices.BinarySearch(sums, r.Float64()*total)
			return relays[i]
		}
		go func() {
			for r := rand.New(rand.NewPCG(3, 4)); clock.Sleep(t.Context(), 100*time.Millisecond); {
				for range int(*studyRate / 10) {
					n.Crowd(zipf(r), 1)
				}
			}
		}()
		time.Sleep(time.Duration(max(10, 40_000 / *studyRate)) * time.Second)

		var mu sync.Mutex
		var all []*victim
		hand := func(count int, pick func(i int) string) (victims []*victim) {
			for i := range count {
				fork := log.Fork(fmt.Sprint(i, time.Now()), log.Size()-3).Sign(log.Size() - 1)
				v := &victim{head: n.Open(fork.Note), relay: pick(i), at: time.Now()}
				mu.Lock()
				victims, all = append(victims, v), append(all, v)
				mu.Unlock()
				r := n.Node(v.relay).Relay
				go func() {
					status := r.Admit(context.Background(), n.NewClient(), []head.Head{v.head}, 0)[0].Status
					mu.Lock()
					defer mu.Unlock()
					v.durable, v.answered = status == api.Durable, time.Since(v.at)
				}()
				time.Sleep(10 * time.Second / time.Duration(count))
			}
			return victims
		}
		watch := func() (open int) {
			mu.Lock()
			defer mu.Unlock()
			for _, v := range all {
				if v.atLast == 0 && sim.Every(auditors, func(name string) bool { return lists(n, name, v.head) })() {
					v.atLast = time.Since(v.at)
				}
				if v.atLast == 0 || v.answered == 0 {
					open++
				}
			}
			return open
		}
		go func() {
			for clock.Sleep(t.Context(), 100*time.Millisecond) {
				watch()
			}
		}()
		report := func(name string, victims []*victim) {
			mu.Lock()
			defer mu.Unlock()
			var acks, exposures []time.Duration
			lostAcknowledged := 0
			for _, v := range victims {
				if v.durable {
					acks = append(acks, v.answered)
				}
				if v.atLast != 0 {
					exposures = append(exposures, v.atLast)
				} else if v.durable {
					lostAcknowledged++
				}
			}
			fmt.Printf("%.0f/s %s: acknowledged %s; at every auditor %s; lost %d, of them acknowledged %d\n",
				*studyRate, name, spread(acks), spread(exposures), len(victims)-len(exposures), lostAcknowledged)
		}
		wait := func(limit time.Duration) {
			for start := time.Now(); watch() > 0 && time.Since(start) < limit; {
				time.Sleep(time.Second)
			}
		}

		healthy := hand(200, func(i int) string {
			if i < 100 {
				return zipf(random)
			}
			return relays[random.IntN(len(relays))]
		})
		wait(5 * time.Minute)
		report("Zipf", healthy[:100])
		report("uniform", healthy[100:])

		dying := func(i int) string { return relays[10+20*(i%20)] }
		doomed := hand(100, dying)
		for i := range 20 {
			n.Crash(dying(i))
		}
		wait(time.Duration(90+80_000 / *studyRate) * time.Second)
		report("at dying relays", doomed)
	})
}

func spread(times []time.Duration) string {
	if len(times) == 0 {
		return "0"
	}
	slices.Sort(times)
	at := func(q float64) float64 { return times[int(q*float64(len(times)-1))].Seconds() }
	within, _ := slices.BinarySearch(times, 2*time.Second)
	return fmt.Sprintf("%d (p50 %.2f s, p90 %.2f s, worst %.2f s, %d within 2 s)", len(times), at(0.5), at(0.9), at(1), within)
}

func lists(n *sim.Network, name string, h head.Head) bool {
	key := entry.HeadKey(h)
	_, held := n.Node(name).Env.Store.Get(kv.Key(kv.SpaceFeed, []byte{'r'}, key[:]))
	return held
}
