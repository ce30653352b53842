package lookout

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/canary"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	acknowledged = `{"heads": [{"status": "durable"}], "ticket": "t"}`
	waiting      = `{"heads": [{"state": "waiting"}]}`
)

type inMemory http.HandlerFunc

func (serve inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	out := httptest.NewRecorder()
	serve(out, r)
	return out.Result(), nil
}

func allHeard(d *directory.Directory) (roll []api.NodeStatus) {
	for _, node := range slices.Concat(d.Auditors(), d.Relays()) {
		roll = append(roll, api.NodeStatus{Name: node.Name, Role: string(node.Role), URL: node.URL, LastHeard: clock.Now()})
	}
	return roll
}

// The fates of a canary, beside the time that it takes.
const (
	dropped time.Duration = -1 - iota
	turnedAway
)

// lookOut runs the auditors' lookouts, with regular rounds and relays that give each canary its fate.
// It returns a function that lists, for each auditor, the relays that it blames.
func lookOut(t *testing.T, relays, auditors int, roundsApart time.Duration, fate func(relay string) time.Duration) (blamed func() []string) {
	cluster, start := hosttest.New(t, relays, auditors), time.Now()
	d := cluster.Directory()
	var lookouts []*Lookout
	for _, auditor := range d.Auditors() {
		cluster.Start(auditor.Name, func(env host.Env) func(context.Context) {
			l := New(env, Hooks{Roll: allHeard, RoundWithin: func(age time.Duration) bool { return time.Since(start)%roundsApart <= age }})
			lookouts = append(lookouts, l)
			doors := inMemory(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == api.CollectPath {
					fmt.Fprint(w, waiting)
					return
				}
				c, _ := canary.Of(d, must.Get(d.Carried().Open(must.Get(io.ReadAll(r.Body)))))
				if takes := fate(c.Relay); takes == turnedAway {
					w.WriteHeader(http.StatusServiceUnavailable)
				} else if takes != dropped {
					time.AfterFunc(takes, func() { l.Arrived(c) })
				}
				fmt.Fprint(w, acknowledged)
			})
			return func(ctx context.Context) { l.Run(ctx, &http.Client{Transport: doors}) }
		})
	}
	return func() (all []string) {
		for _, l := range lookouts {
			status := api.Status{Nodes: allHeard(d)}
			l.Describe(status.Nodes)
			all = append(all, strings.Join(status.Relays(api.Dropping), " "))
		}
		return slices.Compact(all)
	}
}

func TestAHundredAuditorsNameADropperWithinTwoMinutes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns := time.Now().Add(30 * time.Second)
		blamed := lookOut(t, 200, 100, 20*time.Second, func(relay string) time.Duration {
			if relay == "relay-7" && time.Now().After(turns) {
				return dropped
			}
			return 19 * time.Second
		})
		time.Sleep(time.Until(turns) + 2*time.Minute)
		if got := blamed(); !slices.Equal(got, []string{"relay-7"}) {
			t.Errorf("the auditors blame %q", got)
		}
	})
}

// One relay turns every few seconds of a minute, and each has a phase of its own.
func TestWithRoundsAMinuteApartAllAuditorsNameADropperWheneverItTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const droppers, apart = 20, 3 * time.Second
		start, turns := time.Now(), map[string]time.Time{}
		for i := range droppers {
			turns[fmt.Sprint("relay-", i)] = start.Add(2*time.Minute + time.Duration(i)*apart)
		}
		blamed := lookOut(t, 40, 40, time.Minute, func(relay string) time.Duration {
			if at, drops := turns[relay]; drops && time.Now().After(at) {
				return dropped
			}
			return time.Minute - time.Since(start)%time.Minute + time.Second
		})
		for i := range droppers {
			due := fmt.Sprint("relay-", i)
			time.Sleep(time.Until(turns[due]) + 2*time.Minute)
			for _, list := range blamed() {
				if got := strings.Fields(list); !slices.Contains(got, due) || slices.ContainsFunc(got, func(relay string) bool { return turns[relay].IsZero() }) {
					t.Fatalf("two minutes after %s turned, an auditor blames %q", due, got)
				}
			}
		}
	})
}

func TestBlameReachesAllAuditorsAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		blamed := lookOut(t, 8, 25, 20*time.Second, func(relay string) time.Duration {
			return map[string]time.Duration{"relay-7": dropped}[relay]
		})
		for start := time.Now(); slices.Equal(blamed(), []string{""}) && time.Since(start) < 3*time.Minute; {
			time.Sleep(time.Second)
		}
		time.Sleep(time.Second)
		if got := blamed(); !slices.Equal(got, []string{"relay-7"}) {
			t.Errorf("a second after the first, the auditors blame %q", got)
		}
	})
}

func TestAFloodGetsNoRelayBlamed(t *testing.T) {
	floods := map[string]func(relay string, since time.Duration) time.Duration{
		"at the relay, which has said retry": func(relay string, since time.Duration) time.Duration {
			if relay != "relay-0" {
				return time.Second
			} else if since < time.Minute {
				return turnedAway
			}
			return 3 * time.Minute
		},
		"at others, which fills the road": func(relay string, _ time.Duration) time.Duration {
			return map[string]time.Duration{"relay-0": 3 * time.Minute, "relay-1": turnedAway, "relay-2": turnedAway}[relay]
		},
	}
	for name, fate := range floods {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				start := time.Now()
				blamed := lookOut(t, 8, 2, 20*time.Second, func(relay string) time.Duration { return fate(relay, time.Since(start)) })
				for ; time.Since(start) < 5*time.Minute; time.Sleep(time.Second) {
					if got := blamed(); !slices.Equal(got, []string{""}) {
						t.Fatalf("after %v the auditors blame %q", time.Since(start), got)
					}
				}
			})
		})
	}
}

func TestOnlyAnAcknowledgementCounts(t *testing.T) {
	answers := map[string]http.HandlerFunc{
		"a redirect": func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != api.PollinatePath {
				t.Error("a redirect was followed")
			}
			http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
		},
	}
	for name, body := range map[string]string{
		"nothing": "", "a page": "<html>", "no heads": `{"heads": []}`, "retry": `{"heads": [{"status": "retry"}]}`,
		"too much": strings.Repeat(" ", maxAnswer) + acknowledged,
	} {
		answers[name] = func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) }
	}
	for name, answer := range answers {
		if _, err := (door{&http.Client{Transport: inMemory(answer)}, "http://relay.test/"}).handIn(t.Context(), nil, true); err == nil {
			t.Errorf("%s passes", name)
		}
	}
}

// Each auditor has one read to answer and one to take in every two seconds.
func BenchmarkReadOf900Findings(b *testing.B) {
	cluster := hosttest.New(b, 900, 100)
	board := newBoard(host.Env{Directory: directory.NewLive(cluster.Directory(), nil), Mux: new(peer.Mux)})
	for _, relay := range cluster.Directory().Relays() {
		board.post(relay.Name, finding{Exposure: api.Timed(3*time.Second, 0, time.Minute), made: time.Now(), lastOut: time.Now().Add(-time.Minute)})
	}
	var encoded []byte
	for b.Loop() {
		encoded = peer.Encode(board.rows(time.Now()))
		board.merge(must.Get(peer.Decode[[]row](encoded)), time.Now())
	}
	b.ReportMetric(float64(len(encoded)), "bytes")
}
