package sim_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/canary"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// A manner is how a relay's door treats hand-ins.
type manner int

const (
	openDoor manner = iota
	shutDoor
	swallows
	swallowsWithTickets
)

// doors stands in for the relays' HTTP. Each request comes from a new address.
type doors struct {
	*world
	manners sync.Map
	running sync.WaitGroup
	stop    map[string]context.CancelFunc
}

// sendCanaries runs each auditor's lookout.
func (w *world) sendCanaries() *doors {
	d := &doors{world: w, stop: map[string]context.CancelFunc{}}
	w.t.Cleanup(d.running.Wait)
	for _, name := range w.auditors {
		d.start(name)
	}
	return d
}

func (d *doors) start(auditor string) {
	ctx, stop := context.WithCancel(d.t.Context())
	d.stop[auditor] = stop
	lookout := d.Node(auditor).Auditor.Lookout
	d.running.Go(func() { lookout.Run(ctx, &http.Client{Transport: d}) })
}

func (d *doors) RoundTrip(r *http.Request) (*http.Response, error) {
	name, body, out := strings.TrimSuffix(r.Host, ".test"), must.Get(io.ReadAll(r.Body)), httptest.NewRecorder()
	relay := d.Node(name).Relay
	var answer any
	switch how, _ := d.manners.Load(name); {
	case how == shutDoor:
		return nil, errors.New("connection refused")
	case r.URL.Path == api.CollectPath:
		heads, known := relay.Collect(string(body))
		if answer = (api.Collection{Heads: heads}); !known {
			out.WriteHeader(http.StatusNotFound)
		}
	case how == swallows:
		answer = api.Answer{Heads: []api.Result{{Status: api.Durable}}}
	case how == swallowsWithTickets:
		answer = api.Answer{Heads: []api.Result{{Status: api.Durable}}, Ticket: "invented"}
	default:
		in := intake.HandIn{Client: d.NewClient(), Heads: []head.Head{must.Get(relay.Logs().Open(body))}}
		if r.URL.Query().Has("pollen") {
			in.Pollen = new(intake.Pollen)
		}
		results, ticket := relay.Admit(r.Context(), in)
		answer = api.Answer{Heads: results, Ticket: ticket}
	}
	must.Do(json.NewEncoder(out).Encode(answer))
	return out.Result(), nil
}

// allSee reports whether every auditor gives these relays that outlook.
func (w *world) allSee(state api.Outlook, relays ...string) func() bool {
	return func() bool {
		return !slices.ContainsFunc(w.auditors, func(auditor string) bool {
			return !slices.Equal(slices.Sorted(slices.Values(w.Status(auditor).Relays(state))), slices.Sorted(slices.Values(relays)))
		})
	}
}

func (w *world) wantNoBlameFor(d time.Duration, when string) {
	w.t.Helper()
	for start := time.Now(); time.Since(start) < d; time.Sleep(time.Second) {
		for _, auditor := range w.auditors {
			if blamed := w.Status(auditor).Relays(api.Dropping); blamed != nil {
				w.t.Fatalf("%s, %s blames %q", when, auditor, blamed)
			}
		}
	}
}

func (w *world) counted(node, metric string) (count float64) {
	for _, family := range must.Get(w.Node(node).Env.Metrics.(prometheus.Gatherer).Gather()) {
		if family.GetName() == metric {
			count += family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return count
}

func (w *world) canaryFor(relay string, number int64) head.Head {
	signed := canary.Canary{Auditor: w.auditors[0], Relay: relay, Number: number}.Sign(w.Node(w.auditors[0]).Env.Key)
	return must.Get(w.Directory().Carried().Open(signed))
}

func TestCanariesNameARelayThatDropsWithinTwoMinutes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 5, 3, simlog.Tiles)
		w.BootAll()
		w.Traffic(w.relays, 3)
		d, liar := w.sendCanaries(), w.relays[1]
		if got := w.Status(w.auditors[0]).Exposure; got.State != api.Unknown {
			t.Errorf("before any canary: %v", got)
		}
		w.Within(2*time.Minute, "all relays are timed", w.allSee(api.OnTime, w.relays...))
		time.Sleep(time.Minute)
		for _, name := range w.all {
			status := w.Status(name)
			if got := status.Exposure; got.State != api.OnTime || got.Seconds <= 0 || got.Seconds > 20 || !status.LastFromClients.IsZero() {
				t.Errorf("with a round every 17 s, %s says %+v", name, status)
			}
			for _, target := range []string{"/", "/v1/status", "/v1/forks", "/v1/feed", "/v1/logs"} {
				if strings.Contains(w.Request(name, http.MethodGet, target, nil).Body.String(), ".invalid") {
					t.Errorf("%s shows a canary's log at %s", name, target)
				}
			}
		}
		for _, auditor := range w.auditors {
			w.Node(auditor).Env.Store.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
				if bytes.Contains(value, []byte(".invalid")) {
					t.Errorf("%s has stored a canary under %q", auditor, key)
				}
				return true
			})
		}

		d.manners.Store(liar, swallows)
		t.Log("named after", w.Within(2*time.Minute, "the liar alone is named", w.allSee(api.Dropping, liar)))
		status, page := w.Status(w.auditors[0]), w.Request(w.auditors[0], http.MethodGet, "/", nil).Body.String()
		for _, node := range status.Nodes {
			if (node.Problem != "") != (node.Name == liar) {
				t.Errorf("the roll has %+v", node)
			}
		}
		if status.Exposure.State != api.Dropping || !strings.Contains(page, liar+" would not come out") || !strings.Contains(page, `href="http://`+liar+`.test"`) {
			t.Errorf("the answer is %v, and the page:\n%s", status.Exposure, page)
		}
		d.manners.Store(liar, openDoor)
		w.Within(time.Minute, "the mended relay is cleared", w.allSee(api.OnTime, w.relays...))

		d.stop[w.auditors[1]]()
		w.Crash(w.auditors[1])
		w.auditors = slices.Delete(slices.Clone(w.auditors), 1, 2)
		d.manners.Store(liar, swallowsWithTickets)
		w.Within(5*time.Minute, "another auditor has taken over, and seen through the tickets", w.allSee(api.Dropping, liar))
	})
}

func TestCanariesWaitForACrowdAndBlameNobody(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.Tiles)
		w.BootAll()
		w.sendCanaries()
		relay, secret := w.relays[0], w.oldHeads(log, 1000, 1000, 1)[0]
		w.Crowd(relay, 48)
		w.HandIn(relay, w.NewClient(), secret)
		w.wantNoBlameFor(6*time.Minute, "with 49 clients")
		for _, name := range w.all {
			if got := w.Status(name).Exposure; got.State != api.Late || !got.AtLeast || got.Seconds < 300 {
				t.Errorf("%s says %v", name, got)
			}
		}
		if got := w.Status(w.auditors[0]).Exposure; !w.allSee(api.Late, w.relays...)() || !strings.Contains(got.Detail, "crowd") {
			t.Errorf("not all are late for want of a crowd: %v", got)
		}
		if w.Verdict(w.auditors[0], secret) != "" {
			t.Error("a canary has filled the crowd")
		}
		w.Traffic(w.relays, 10)
		time.Sleep(4 * time.Second)
		if got := w.Status(w.auditors[0]).Exposure; got.AtLeast || got.Seconds < 300 {
			t.Errorf("after the first round: %v", got)
		}
		w.Within(time.Minute, "all are on time again", w.allSee(api.OnTime, w.relays...))
	})
}

func TestAClosedRoadGetsNoRelayBlamed(t *testing.T) {
	// Each says whether the road to a node is closed. The first auditor sends the first relay's canaries.
	faults := map[string]func(w *world, to string) bool{
		"a closed road":         func(*world, string) bool { return true },
		"a sender off the road": func(w *world, to string) bool { return to == w.auditors[0] },
	}
	for name, closed := range faults {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, _ := oldWorld(t, 4, 2, simlog.Tiles)
				w.BootAll()
				w.Prepare = func(env *host.Env) {
					env.Net = walled{env.Net, func(to, method string) bool { return method == runner.StreamName && closed(w, to) }}
				}
				for _, name := range w.all {
					w.Boot(name)
				}
				w.Traffic(w.relays, 10)
				w.sendCanaries()
				w.wantNoBlameFor(3*time.Minute, name)
				if status := w.Status(w.auditors[0]); !slices.Contains(status.Relays(api.Unknown), w.relays[0]) {
					t.Errorf("the auditor claims to know: %+v", status.Nodes)
				}
			})
		})
	}
}

func TestARelayWithNoCrowdBehindAPartitionIsNotBlamed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 6, 1, simlog.Tiles)
		w.BootAll()
		w.Traffic(w.relays[3:], 10)
		w.sendCanaries()
		w.Within(time.Minute, "all relays are timed", w.allSee(api.OnTime, w.relays...))
		far := w.relays[:3]
		w.Net.Partition(func(from, to string) bool { return slices.Contains(far, from) != slices.Contains(far, to) })
		w.wantNoBlameFor(3*time.Minute, "in a partition")
		if !w.allSee(api.Unknown, far...)() {
			t.Errorf("the auditor claims to know: %+v", w.Status(w.auditors[0]).Nodes)
		}
	})
}

func TestARestartGetsNoRelayBlamed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 3, 1, simlog.Tiles)
		w.BootAll()
		d := w.sendCanaries()
		time.Sleep(90 * time.Second)
		w.Boot(w.relays[0])
		d.manners.Store(w.relays[1], shutDoor)
		time.Sleep(10 * time.Second)
		w.Crowd(w.relays[2], 60)
		w.wantNoBlameFor(2*time.Minute, "after a restart that lost three canaries")
		if !w.allSee(api.Unknown, w.relays[:2]...)() || !strings.Contains(w.Status(w.auditors[0]).Answer(), "At 2 of 3 relays that is not known") {
			t.Errorf("the auditor claims to know: %+v", w.Status(w.auditors[0]).Nodes)
		}
	})
}

func TestWithRareCrowdsNoFaultGetsARelayBlamed(t *testing.T) {
	faults := map[string]func(w *world){
		"a restart": func(w *world) { w.Boot(w.relays[0]) },
		"a short cut": func(w *world) {
			w.Net.Partition(func(from, to string) bool { return (from == w.relays[0]) != (to == w.relays[0]) })
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, _ := oldWorld(t, 4, 1, simlog.Tiles)
				w.BootAll()
				w.sendCanaries()
				for range 8 {
					time.Sleep(100 * time.Second)
					fault(w)
					time.Sleep(5 * time.Second)
					for _, relay := range w.relays[1:] {
						w.Crowd(relay, 60)
					}
					time.Sleep(5 * time.Second)
					w.Net.Partition(func(_, _ string) bool { return false })
					w.wantNoBlameFor(time.Minute, "after "+name+" at each crowd")
				}
			})
		})
	}
}

func TestARestartBeforeEachRoundGetsNoRelayBlamed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 3, 1, simlog.Tiles)
		w.BootAll()
		w.sendCanaries()
		for range 6 {
			w.wantNoBlameFor(55*time.Second, "with rounds a minute apart")
			w.Boot(w.relays[0])
			time.Sleep(time.Second)
			w.Crowd(w.relays[1], 60)
		}
	})
}

func TestWithRoundsAMinuteApartADropperIsNamedWithinTwoMinutes(t *testing.T) {
	for _, beforeRound := range []time.Duration{5 * time.Second, 15 * time.Second, 30 * time.Second} {
		t.Run(beforeRound.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, _ := oldWorld(t, 3, 1, simlog.Tiles)
				w.BootAll()
				d, liar := w.sendCanaries(), w.relays[0]
				isNamedAfter := func(rounds int) bool {
					for range rounds {
						time.Sleep(beforeRound)
						w.Crowd(w.relays[1], 60)
						time.Sleep(time.Minute - beforeRound)
					}
					return w.allSee(api.Dropping, liar)()
				}
				time.Sleep(11 * time.Second) // The liar then turns just after a canary.
				if isNamedAfter(2) {
					t.Fatal("an honest relay is named")
				}
				d.manners.Store(liar, swallows)
				if !isNamedAfter(2) {
					t.Error("the liar is not named after two minutes")
				}
				for round := 3; round <= 5; round++ {
					if !isNamedAfter(1) {
						t.Errorf("the liar is not named after round %d", round)
					}
				}
			})
		})
	}
}

func TestARelayThatDropsStaysNamedWhenItsSenderRestarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 4, 3, simlog.Tiles)
		w.BootAll()
		w.Traffic(w.relays, 4)
		d, liar, sender := w.sendCanaries(), w.relays[0], w.auditors[0]
		d.manners.Store(liar, swallows)
		w.Within(3*time.Minute, "the liar is named", w.allSee(api.Dropping, liar))
		d.stop[sender]()
		w.Boot(sender)
		d.start(sender)
		for start := time.Now(); time.Since(start) < 2*time.Minute; time.Sleep(time.Second) {
			if status := w.Status(w.auditors[1]); !slices.Equal(status.Relays(api.Dropping), []string{liar}) {
				t.Fatalf("after %v: %+v", time.Since(start), status.Nodes)
			}
		}
		d.manners.Store(liar, openDoor)
		w.Within(time.Minute, "the mended relay is cleared", w.allSee(api.Dropping))
	})
}

func TestARelayTakesEachCanaryOnceAndKeepsFew(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.Tiles)
		w.BootAll()
		relay, old := w.relays[0], w.oldHeads(log, 1000, 1000, 1)[0]
		for number := range int64(60) {
			if got := w.HandIn(relay, w.NewClient(), w.canaryFor(relay, number)); got.Status != api.Durable {
				t.Fatalf("canary %d: %+v", number, got)
			}
			for _, h := range []head.Head{w.canaryFor(relay, number), w.canaryFor(relay, 0), w.canaryFor(w.relays[1], 100)} {
				if got := w.HandIn(relay, w.NewClient(), h); got.Status != api.Refused {
					t.Fatalf("%q after number %d: %+v", h.Text(), number, got)
				}
			}
		}
		if got := w.HandInAll(relay, w.NewClient(), w.canaryFor(relay, 100), old); got[0].Status != api.Refused || got[1].Status != api.Durable {
			t.Errorf("a canary beside a head: %+v", got)
		}
		time.Sleep(20 * time.Second)
		if w.Verdict(w.auditors[0], old) != "" {
			t.Error("canaries have made a crowd")
		}
		w.Crowd(relay, 50)
		time.Sleep(20 * time.Second)
		if got := w.counted(relay, "treepollen_mix_receipts_total"); got != canary.Kept+1 {
			t.Errorf("%v heads went up", got)
		}
	})
}
