package sim_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// wantTroubled checks that every auditor's status and page name just these nodes, and that they warn of themselves.
func (w *world) wantTroubled(when string, want ...string) {
	w.t.Helper()
	want = slices.Sorted(slices.Values(want))
	for _, auditor := range w.auditors {
		var status struct {
			Nodes []struct{ Name, Problem string }
		}
		w.Get(auditor, "/v1/status", &status)
		var got []string
		for _, node := range status.Nodes {
			if node.Problem != "" {
				got = append(got, node.Name)
			}
		}
		page := w.Request(auditor, http.MethodGet, "/", nil).Body.String()
		if !slices.Equal(got, want) || strings.Contains(page, "banner warn") != (len(want) > 0) || !strings.Contains(page, strings.Join(want, ", ")) {
			w.t.Errorf("%s, %s does not name just %q: %+v, %v", when, auditor, want, status.Nodes, w.Status(auditor).Warnings(time.Now()))
		}
	}
	for _, relay := range w.relays {
		if warnings := w.Status(relay).Warnings(time.Now()); (len(warnings) > 0) != slices.Contains(want, relay) {
			w.t.Errorf("%s, %s warns of %v", when, relay, warnings)
		}
	}
}

func TestRelaysWithNoCrowdAreNamedWhetherOrNotTheyHoldAHead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 2, simlog.Tiles)
		w.BootAll()
		w.Traffic(w.relays[:1], 5)
		w.mustGive(w.relays[1], oldFork(log, 5000))
		time.Sleep(3 * time.Minute)
		w.wantTroubled("at first")
		w.Boot(w.relays[1])
		time.Sleep(100 * time.Second)
		w.wantTroubled("in the fifth minute", w.relays[1:]...)
		w.Boot(w.relays[1])
		time.Sleep(20 * time.Second)
		w.wantTroubled("after a restart", w.relays[1:]...)
		w.Traffic(w.relays, 10)
		time.Sleep(45 * time.Second)
		w.wantTroubled("with traffic")
	})
}

func TestRelaysThatGetNoReceiptsAreNamedWhetherOrNotTheyHoldAHead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.Tiles)
		var mended atomic.Bool
		w.Prepare = func(env *host.Env) {
			env.Net = walled{env.Net, func(to, method string) bool {
				return method == runner.StreamName && slices.Contains(w.auditors, to) && !mended.Load()
			}}
		}
		w.BootAll()
		w.Traffic(w.relays[:1], 5)
		w.giveAll(w.relays[1], w.oldHeads(log, 1000, 1000, 8))
		time.Sleep(5 * time.Minute)
		w.wantTroubled("after five minutes", w.relays...)
		w.Boot(w.relays[1])
		time.Sleep(20 * time.Second)
		w.wantTroubled("after a restart", w.relays...)
		mended.Store(true)
		time.Sleep(5*time.Minute + 20*time.Second)
		w.wantTroubled("once mended")
	})
}

func TestANodeThatCannotBeCalledIsNamedAndCallsNoOtherSilent(t *testing.T) {
	for _, deaf := range []string{"auditor-1", "relay-1"} {
		t.Run(deaf, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, _ := oldWorld(t, 6, 3, simlog.Tiles)
				w.Prepare = func(env *host.Env) { env.Net = walled{env.Net, func(to, _ string) bool { return to == deaf }} }
				for _, name := range w.all {
					w.Boot(name)
				}
				time.Sleep(90 * time.Second)
				w.wantTroubled("with a wrong port", deaf)
			})
		})
	}
}

func TestOneStuckHeadShowsToItsOperatorAlone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.Tiles)
		w.BootAll()
		w.Traffic(w.relays, 5)
		w.Crash(w.auditors[0])
		w.mustGive(w.relays[0], oldFork(log, 5000))
		time.Sleep(5 * time.Minute)
		for i, name := range w.relays {
			if public, private := w.Status(name).Stuck, w.Node(name).Relay.PrivateStatus().Stuck; public != "" || (private == api.NoReceipts) != (i == 0) {
				t.Errorf("%s says %q to anyone, and %q to its operator", name, public, private)
			}
		}
	})
}

// A log that has 49 addresses must not learn whether a fiftieth client has brought a head, nor anybody that there is one at all.
func TestAnOutageLooksTheSameHoweverManyHeadsArePending(t *testing.T) {
	for outage, begin := range map[string]func(*world, *atomic.Bool){
		"no auditor": func(w *world, _ *atomic.Bool) { w.Crash(w.auditors[0]) },
		"no road":    func(_ *world, closed *atomic.Bool) { closed.Store(true) },
	} {
		t.Run(outage, func(t *testing.T) {
			t.Parallel()
			shown := func(clients int) (lines []string) {
				bubble.Test(t, func(t *testing.T) { lines = shownInOutage(t, clients, begin) })
				return lines
			}
			if none, crowd := shown(0), shown(mix.CrowdSize); !slices.Equal(none, crowd) {
				t.Errorf("with no head, relays show\n%q\nand with a crowd's\n%q", none, crowd)
			}
		})
	}
}

// shownInOutage is what each relay tells anyone, five minutes after so many clients brought the first a head each.
func shownInOutage(t *testing.T, clients int, begin func(*world, *atomic.Bool)) (lines []string) {
	w, log := oldWorld(t, 3, 1, simlog.Tiles)
	var closed atomic.Bool
	w.Prepare = func(env *host.Env) {
		env.Net = walled{env.Net, func(to, method string) bool {
			return method == runner.StreamName && slices.Contains(w.auditors, to) && closed.Load()
		}}
	}
	w.BootAll()
	w.Traffic(w.relays, 5)
	time.Sleep(20 * time.Second)
	begin(w, &closed)
	for i := range int64(clients) {
		w.mustGive(w.relays[0], signOld(log.Branch, 1000+i))
	}
	time.Sleep(5 * time.Minute)
	for _, name := range w.relays {
		s := w.Status(name)
		lines = append(lines, fmt.Sprintln(name, s.Ready, s.Quiet, s.Stuck, s.Trouble()))
	}
	return lines
}

// narrow loses the frames that have a text in them, as a link may lose all large packets.
type narrow struct {
	peer.Network
	text []byte
}

func (n narrow) Open(ctx context.Context, to, name string, accept peer.Accept) (*peer.Stream, error) {
	return n.Network.Open(ctx, to, name, func(s *peer.Stream) (peer.Receive, error) {
		s.Filter(func(message []byte) []byte {
			if name == runner.StreamName && bytes.Contains(message, n.text) {
				s.Close(errors.New("timed out"))
				return nil
			}
			return message
		})
		return accept(s)
	})
}

func TestARelayWhoseOwnHeadsAreStuckShowsOnThePublicPages(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.Tiles)
		fork, name := oldFork(log, 5000), w.relays[0]
		w.Prepare = func(env *host.Env) { env.Net = narrow{env.Net, []byte(fork.Root.String())} }
		w.BootAll()
		w.Traffic(w.relays, 5)
		w.mustGive(name, fork)
		time.Sleep(6 * time.Minute)
		if w.Verdict(w.auditors[0], w.Open(fork.Note)) != "" || w.Node(name).Relay.PrivateStatus().Stuck != api.NoReceipts {
			t.Fatal("the head is not stuck, or its relay's operator is not told")
		}
		var symptom error
		if len(w.Status(name).Warnings(time.Now()))+len(w.Status(w.auditors[0]).Warnings(time.Now())) == 0 {
			symptom = errors.New("neither the relay nor the auditor warns anyone")
		}
		knownbug.Expect(t, "K76", symptom)
	})
}
