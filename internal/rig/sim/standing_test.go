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

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (w *world) answersReady(name string) bool {
	return w.Request(name, http.MethodGet, "/readyz", nil).Code == http.StatusOK || w.Status(name).Ready
}

func TestAWipedAuditorGivesNoAllClearOnTheWordOfAPeerThatMissedTheFork(t *testing.T) {
	for _, role := range []directory.Role{directory.Relay, directory.Auditor} {
		t.Run(string(role), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 5, 4, simlog.Tiles)
				w.startBusy()
				wiped, sleeper := w.auditors[0], w.Names(role)[3]
				w.Crash(sleeper)
				w.auditors = without(w.auditors, sleeper)
				fork := log.Fork("victim", firstSize-1).Sign(firstSize)
				w.mustGive(w.relays[0], fork)
				w.exposed(20*time.Second, fork)

				apart := func(name string) bool { return name == wiped || name == sleeper }
				w.Net.Partition(func(from, to string) bool { return apart(from) != apart(to) })
				w.Boot(sleeper)
				w.wipe(wiped)
				for range 1200 {
					if code := w.Request(wiped, http.MethodGet, "/v1/forks", nil).Code; code == http.StatusOK || w.answersReady(wiped) {
						t.Fatalf("the auditor is ready: %v; /v1/forks answers %d", w.answersReady(wiped), code)
					}
					time.Sleep(time.Second / 4)
				}
				w.Net.Partition(nil)
				if w.Within(time.Minute, "the auditor is ready", func() bool { return w.answersReady(wiped) }); !w.Proves(wiped, w.Open(fork.Note)) {
					t.Error("the auditor is ready without the fork")
				}
			})
		})
	}
}

func TestARemovedNodeIsNotReady(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 5, 4, simlog.Tiles)
		w.BootAll()
		removed := []string{w.relays[0], w.auditors[0]}
		next := w.Amend(func(spec *directory.Spec) {
			spec.Nodes = slices.DeleteFunc(spec.Nodes, func(node directory.Node) bool { return slices.Contains(removed, node.Name) })
		})
		must.Do(w.Node(w.auditors[1]).Env.Directory.Offer(next.Bytes()))
		w.Within(2*time.Minute, "the removed nodes say so", sim.Every(removed, func(name string) bool {
			return !w.answersReady(name) && w.Status(name).Problem != "" && w.Status(name).Role != ""
		}))
		w.Within(10*time.Second, "the others are ready", sim.Every(without(w.all, removed...), w.answersReady))
		for _, name := range removed {
			for _, path := range []string{"/v1/forks", "/v1/feed", "/v1/directory?" + next.QueryForNewer().Encode()} {
				if code := w.Request(name, http.MethodGet, path, nil).Code; code != http.StatusServiceUnavailable {
					t.Errorf("%s answers %s with %d", name, path, code)
				}
			}
		}
		if size := w.pollenOfFirstLog(removed[0]).Size(); size > 0 {
			t.Errorf("the removed relay gives pollen of size %d", size)
		}
	})
}

func TestARelayThatNoPeerCanReachIsNotReady(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 4, 2, simlog.Tiles)
		// Its own calls get through, as from behind a firewall.
		hidden := w.relays[0]
		var open atomic.Bool
		w.Prepare = func(env *host.Env) {
			env.Net = walled{env.Net, func(to, _ string) bool { return to == hidden && !open.Load() }}
		}
		for _, name := range w.all {
			w.Boot(name)
		}
		w.Within(2*time.Minute, "the relay says so", func() bool { return !w.answersReady(hidden) && w.Status(hidden).Problem != "" })
		open.Store(true)
		w.Within(2*time.Minute, "the relay is ready", func() bool { return w.answersReady(hidden) })
	})
}

type walled struct {
	peer.Network
	blocks func(to, method string) bool
}

func (n walled) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if n.blocks(to, method) {
		return nil, errors.New("no route")
	}
	return n.Network.Call(ctx, to, method, request)
}

// Open ends a stream once the wall is in its way.
func (n walled) Open(ctx context.Context, to, name string, accept peer.Accept) (*peer.Stream, error) {
	if n.blocks(to, name) {
		return nil, errors.New("no route")
	}
	return n.Network.Open(ctx, to, name, func(s *peer.Stream) (peer.Receive, error) {
		s.Filter(func(message []byte) []byte {
			if n.blocks(to, name) {
				s.Close(errors.New("no route"))
				return nil
			}
			return message
		})
		return accept(s)
	})
}

func (w *world) firstSeen(name string) (at time.Time) {
	var page struct {
		Forks []struct {
			FirstSeen time.Time `json:"first_seen"`
		}
	}
	if w.Get(name, "/v1/forks", &page); len(page.Forks) > 0 {
		at = page.Forks[0].FirstSeen
	}
	return at
}

func TestFirstSeenOutlivesALostDisk(t *testing.T) {
	for _, auditors := range []int{1, 3} {
		t.Run(fmt.Sprint(auditors, " auditors"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 3, auditors, simlog.Tiles)
				w.startBusy()
				fork, given := log.Fork("victim", firstSize-1).Sign(firstSize), time.Now().Truncate(time.Second)
				w.mustGive(w.relays[0], fork)
				w.exposed(10*time.Second, fork)
				want := w.firstSeen(w.auditors[0])
				if want.Before(given) || want.After(time.Now()) {
					t.Errorf("a fork of %v was first seen at %v", given, want)
				}
				time.Sleep(time.Minute)
				w.wipe(w.auditors[0])
				w.exposed(time.Minute, fork)
				if got := w.firstSeen(w.auditors[0]); got.Sub(want).Abs() > time.Second {
					t.Errorf("first seen at %v, and after the loss at %v", want, got)
				}
			})
		})
	}
}

func TestEvidenceFromAnyoneSpreadsWithoutACrowdAndOnlyIfItVerifies(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.BootAll()
		log.Set(simlog.Dark)
		honest, fork := w.Open(signOld(log.Branch, 5001).Note), w.Open(oldFork(log, 5001).Note)
		_, e := evidence.Judge(fork, honest, evidence.Link{})
		body := must.Get(e.MarshalJSON())
		for what, bad := range map[string][]byte{
			"nothing":           nil,
			"half":              body[:len(body)/2],
			"one root for both": bytes.ReplaceAll(body, []byte(fork.Root().String()), []byte(honest.Root().String())),
			"too much":          make([]byte, 8<<20),
		} {
			if got := w.Request(w.auditors[0], http.MethodPost, "/v1/evidence", bad); got.Code/100 != 4 || !strings.Contains(got.Body.String(), `"error"`) {
				t.Errorf("%s was answered %d: %s", what, got.Code, got.Body)
			}
		}
		if len(w.Forks(w.auditors[0])) > 0 {
			t.Fatal("bad evidence was kept")
		}
		for range 2 {
			if got := w.Request(w.auditors[0], http.MethodPost, "/v1/evidence", body); got.Code != http.StatusOK {
				t.Fatalf("the evidence was answered %d: %s", got.Code, got.Body)
			}
			w.Boot(w.auditors[0]) // The answer means that it is on the disk.
			w.Within(10*time.Second, "every node has the one piece", sim.Every(w.all, func(name string) bool {
				return w.Proves(name, fork) && len(w.Forks(name)) == 1
			}))
		}
		w.held(10*time.Second, simlog.Head{Note: fork.Bytes()})
	})
}
