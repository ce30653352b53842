package mirror

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	origin = "example.com/log"
	logURL = "http://log.test/"
	poll   = 2 * time.Second
)

// world is one simulated log, three relays and three auditors, none running yet.
type world struct {
	*hosttest.Cluster
	t   testing.TB
	log *simlog.Log
	// front, for nodes that start later, may answer a request with a status in the log's place.
	front func(*http.Request) int
	// server, if set, stands in for the log.
	server http.RoundTripper
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func (w *world) transport(name string) http.RoundTripper {
	front, log := w.front, w.server
	if log == nil {
		log = w.log.Transport(name)
	}
	return roundTripper(func(r *http.Request) (*http.Response, error) {
		if front != nil {
			if status := front(r); status != 0 {
				return &http.Response{StatusCode: status, Body: http.NoBody, Request: r}, nil
			}
		}
		return log.RoundTrip(r)
	})
}

func (*world) upstream() (auditors, relays []string) { return []string{"auditor-0", "auditor-1"}, nil }

// isHome makes every auditor the home of every other million entries.
func isHome(_ head.LogID, size int64) bool { return size/1e6%2 == 0 }

func newWorld(t testing.TB, url string, config simlog.Config) *world {
	config.Origin = origin
	log := simlog.New(config)
	return &world{hosttest.New(t, 3, 3, head.LogConfig{Origin: origin, Key: log.Key(), URL: url, API: log.API()}), t, log, nil, nil}
}

func inWorld(t *testing.T, url string, config simlog.Config, test func(t *testing.T, w *world)) {
	bubble.Test(t, func(t *testing.T) { test(t, newWorld(t, url, config)) })
}

func (w *world) pollEvery(d time.Duration) {
	w.Amend(func(spec *directory.Spec) { spec.Timing.Poll = d })
}

// member is a running node's mirror, with a record of its callbacks.
type member struct {
	*Mirror
	w   *world
	env host.Env

	record sync.Mutex
	polls  []head.Head
	grown  []span
}

func (w *world) start(name string) *member { return w.startBelow(name, w.upstream) }

func (w *world) startBelow(name string, upstream func() (auditors, relays []string)) *member {
	n := &member{w: w}
	w.Logs = w.transport(name)
	n.env = w.Start(name, func(env host.Env) func(context.Context) {
		set := NewSet(env, Options{Auditor: strings.HasPrefix(name, "auditor"), OnPoll: n.onPoll, OnGrow: n.onGrow, Upstream: upstream, Home: isHome})
		n.Mirror = set.Of(env.Directory.Get().Logs().All()[0].ID())
		return set.Run
	})
	synctest.Wait()
	return n
}

func (n *member) onPoll(_ *Mirror, polled head.Head) {
	n.record.Lock()
	defer n.record.Unlock()
	n.polls = append(n.polls, polled)
}

func (n *member) onGrow(_ *Mirror, from, to int64) {
	n.record.Lock()
	defer n.record.Unlock()
	n.grown = append(n.grown, span{from, to + 1})
}

func (n *member) lastPolled() head.Head {
	n.record.Lock()
	defer n.record.Unlock()
	return n.polls[len(n.polls)-1]
}

func (n *member) announced(size int64) bool {
	n.record.Lock()
	defer n.record.Unlock()
	return slices.ContainsFunc(n.grown, func(s span) bool { return s.Lo <= size && size < s.Hi })
}

func (n *member) size() int64 {
	tip, ok := n.Tip()
	if !ok {
		return -1
	}
	return tip.Size()
}

func (n *member) knows(size int64) bool {
	_, ok := n.RootAt(size)
	return ok
}

func (n *member) wantTip(size int64) {
	n.w.t.Helper()
	if got := n.size(); got != size {
		n.w.t.Fatalf("the tip has size %d, want %d (health: %+v)", got, size, n.Health())
	}
	n.wantProvable(size)
}

// wantProvable checks the root at each size, and the proof from it to the tip.
func (n *member) wantProvable(sizes ...int64) {
	n.w.t.Helper()
	tip := n.size()
	for _, size := range sizes {
		if root, ok := n.RootAt(size); !ok || root != n.w.log.Root(size) {
			n.w.t.Fatalf("RootAt(%d) with tip %d: known %v, or wrong", size, tip, ok)
		}
		if proof, ok := n.Prove(size, tip); !ok || !slices.Equal(proof, n.w.log.Proof(size, tip)) {
			n.w.t.Fatalf("Prove(%d, %d): known %v, or wrong", size, tip, ok)
		}
	}
}

// wantDense checks a size in every tile between two sizes, or in 150 of them.
func (n *member) wantDense(from, to int64) {
	n.w.t.Helper()
	for size := from; size < to; size += max(211, (to-from)/150|1) {
		n.wantProvable(size)
	}
	n.wantProvable(to)
}

func (w *world) open(signed simlog.Head) head.Head {
	w.t.Helper()
	h, err := w.Directory().Logs().Open(signed.Note)
	if err != nil {
		w.t.Fatal(err)
	}
	return h
}

func (w *world) link(branch *simlog.Branch, from, to int64) Link {
	return Link{From: branch.Tree(from), To: w.open(branch.Sign(to)), Proof: branch.Proof(from, to)}
}

func (*world) bridge(branch *simlog.Branch, from, to int64) Bridge {
	return Bridge{From: branch.Tree(from), To: branch.Tree(to), Proof: branch.Proof(from, to)}
}

func (w *world) requests(requester string) (list []simlog.Request) {
	for _, r := range w.log.Requests() {
		if r.Requester == requester {
			r.Requester = ""
			list = append(list, r)
		}
	}
	// Requests of one instant run in parallel.
	slices.SortStableFunc(list, func(a, b simlog.Request) int {
		if !a.Time.Equal(b.Time) {
			return a.Time.Compare(b.Time)
		}
		return strings.Compare(a.URI, b.URI)
	})
	return list
}

// wait lets d pass, and then a little more, so that a poll at its end shows.
func wait(d time.Duration) {
	time.Sleep(d + 250*time.Millisecond)
	synctest.Wait()
}
