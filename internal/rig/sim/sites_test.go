package sim_test

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// shareURL makes one site of some relays.
func (w *world) shareURL(relays []string) *directory.Directory {
	return w.Amend(func(spec *directory.Spec) {
		for i, node := range spec.Nodes {
			if slices.Contains(relays, node.Name) {
				spec.Nodes[i].URL = "http://" + relays[0] + ".test"
			}
		}
	})
}

func TestAForkOutlivesTheWholeSiteThatTookIt(t *testing.T) {
	for _, others := range []int{2, 4, 7} {
		t.Run(fmt.Sprint(others, " other relays"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 4+others, 3, simlog.Tiles)
				site, rest := w.relays[:4], w.relays[4:]
				w.shareURL(site)
				w.BootAll()
				var forks []simlog.Head
				for i, relay := range site {
					forks = append(forks, oldFork(log, 500_001+1000*int64(i)))
					if got := w.give(relay, forks[i]); got != api.Durable {
						t.Fatalf("%s answered %q", relay, got)
					}
				}
				for _, relay := range site {
					w.Crash(relay)
				}
				w.Traffic(rest, 60)
				for _, fork := range forks {
					w.exposed(2*time.Minute, fork)
				}
			})
		})
	}
}

func TestPendingHeadsOutliveTheFormingOfASite(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 8, 3, simlog.Tiles)
		w.BootAll()
		var forks []simlog.Head
		for i, relay := range w.relays {
			forks = append(forks, oldFork(log, 500_001+1000*int64(i)))
			if got := w.give(relay, forks[i]); got != api.Durable {
				t.Fatalf("%s answered %q", relay, got)
			}
		}
		site, d := w.relays[:5], w.shareURL(w.relays[:5])
		if err := w.Node(w.auditors[0]).Env.Directory.Offer(d.Bytes()); err != nil {
			t.Fatal(err)
		}
		w.Within(5*time.Minute, "all are ready under the edition", sim.Every(w.all, func(name string) bool {
			status := w.Status(name)
			return status.Ready && status.Directory == d.Serial()
		}))
		for _, relay := range site {
			w.Crash(relay)
		}
		w.Traffic(w.relays[5:], 60)
		for _, fork := range forks {
			w.exposed(2*time.Minute, fork)
		}
	})
}

func TestARelayAsksOnlyTheOneOfItsSiteThatGaveATicket(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 6, 3, simlog.Tiles)
		w.shareURL(w.relays[:3])
		other, stranger := w.relays[1], w.relays[3]
		var mu sync.Mutex
		var asked []string
		w.Net.Tap = func(_, to, method string, _ []byte) {
			if method == "site.collect" {
				mu.Lock()
				defer mu.Unlock()
				asked = append(asked, to)
			}
		}
		w.startBusy()
		door := w.Node(w.relays[2]).Relay
		w.Within(time.Minute, "there is pollen", func() bool { return door.Pollen() != nil && len(door.Pollen().Grains) > 0 })
		_, ticket := door.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: w.oldHeads(log, 500, 1, 1), Pollen: door.Pollen()})
		collect := func(relay, ticket string) (string, error) {
			got, err := w.Node(relay).Relay.CollectElsewhere(visitor.Of(w.NewClient()), ticket, nil)
			return string(got.Body), err
		}
		for relay, ticket := range map[string]string{stranger: ticket, other: strings.Repeat("A", len(ticket)), w.relays[0]: ticket[1:]} {
			if got, err := collect(relay, ticket); got != "" || err != nil || asked != nil {
				t.Fatalf("%s answered %q with %q, %v, and asked %v", relay, ticket, got, err, asked)
			}
		}
		time.Sleep(20 * time.Second)
		var clients sync.WaitGroup
		for range 1000 {
			clients.Go(func() {
				if got, err := collect(other, ticket); err != nil || !strings.Contains(got, `"state":"consistent"`) {
					t.Errorf("the ticket brought %q, %v", got, err)
				}
			})
		}
		clients.Wait()
		if len(asked) > 10 || !slices.Equal(slices.Compact(asked), w.relays[2:3]) {
			t.Errorf("1,000 collects made calls to %v", asked)
		}
		w.Crash(w.relays[2])
		if got, err := collect(other, ticket); err == nil {
			t.Errorf("a relay that cannot be asked is said to answer %q", got)
		}
	})
}

// Anyone can work out a relay's mark, and tickets share a call.
func TestATicketThatIsNoTextSpoilsNoOtherClientsCollect(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 6, 3, simlog.Tiles)
		w.shareURL(w.relays[:3])
		w.startBusy()
		door, other := w.Node(w.relays[2]).Relay, w.Node(w.relays[1]).Relay
		w.Within(time.Minute, "there is pollen", func() bool { return door.Pollen() != nil && len(door.Pollen().Grains) > 0 })
		_, ticket := door.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: w.oldHeads(log, 500, 1, 1), Pollen: door.Pollen()})
		junk := strings.Repeat("\xff", 26)
		mark := sha256.Sum256([]byte(w.relays[2] + " " + junk))
		junk += base32.StdEncoding.EncodeToString(mark[:5])
		var failed atomic.Int64
		var clients sync.WaitGroup
		for _, asked := range append([]string{junk}, slices.Repeat([]string{ticket}, 100)...) {
			client := visitor.Of(w.NewClient())
			clients.Go(func() {
				if got, err := other.CollectElsewhere(client, asked, nil); err != nil || (got.Body == nil) != (asked == junk) {
					failed.Add(1)
				}
			})
		}
		if clients.Wait(); failed.Load() > 0 {
			t.Errorf("%d of 101 collects failed", failed.Load())
		}
	})
}

func TestARelayOfASiteHoldsHandInsOverARestartButNotForLong(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 6, 3, simlog.Tiles)
		w.shareURL(w.relays[:3])
		w.startBusy()
		relay := w.relays[1]
		w.Boot(relay)
		if got := w.give(relay, oldFork(log, 500_001)); got != api.Durable {
			t.Errorf("right after its start, it answered %q", got)
		}
		for _, name := range w.all {
			w.Crash(name)
		}
		w.Boot(relay)
		time.Sleep(5 * time.Second)
		if began := time.Now(); w.give(relay, oldFork(log, 600_001)) != api.Retry || time.Since(began) > 2*time.Second {
			t.Errorf("with no peer, it held a hand-in for %v, or took it", time.Since(began))
		}
	})
}

func TestACanaryIsPassedOnOnceAndOnlyWithinItsSite(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 6, 3, simlog.Tiles)
		w.shareURL(w.relays[:3])
		var passed atomic.Int64
		w.Net.Tap = func(_, _, method string, _ []byte) {
			if method == "site.canary" {
				passed.Add(1)
			}
		}
		w.BootAll()
		c := w.canaryFor(w.relays[2], 1)
		for i, step := range []struct {
			relay, want string
			passed      int64
		}{{w.relays[3], api.Refused, 0}, {w.relays[0], api.Durable, 1}, {w.relays[0], api.Refused, 1}, {w.relays[2], api.Refused, 1}, {w.relays[1], api.Retry, 2}} {
			if got := w.HandIn(step.relay, w.NewClient(), c).Status; got != step.want || passed.Load() != step.passed {
				t.Errorf("step %d: %s answered %q, and %d were passed on", i, step.relay, got, passed.Load())
			}
		}
	})
}
