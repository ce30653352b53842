package pollen

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/auditor/witness"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

var signer, history = headtest.NewSigner("example.com/log"), headtest.NewHistory(20)

// A garden is one relay's gatherer, and eight auditors that cosign what they are told. The quorum is three.
type garden struct {
	*hosttest.Cluster
	*Gatherer
	t        *testing.T
	auditors []string // in the order in which the relay asks them

	mu       sync.Mutex
	settled  []head.Head
	cosigned map[string][]witness.Cosignature
	forked   []string
}

func inGarden(t *testing.T, test func(*garden)) { inGardenOf(t, 8, test) }

func inGardenOf(t *testing.T, auditors int, test func(*garden), otherLogs ...head.LogConfig) {
	bubble.Test(t, func(t *testing.T) {
		g := &garden{Cluster: hosttest.New(t, 3, auditors, append(otherLogs, signer.Config())...), t: t, cosigned: map[string][]witness.Cosignature{}}
		g.auditors = feed.AuditorsFor(g.Directory(), "relay-0")
		for _, auditor := range g.auditors {
			g.Start(auditor, func(env host.Env) func(context.Context) {
				witness.Cosignatures.Handle(env.Mux, func(_ context.Context, _ string, wanted witness.Wanted) (witness.Batch, error) {
					g.mu.Lock()
					defer g.mu.Unlock()
					return witness.Batch{Items: g.cosigned[env.Self][wanted.After:], Next: int64(len(g.cosigned[env.Self]))}, nil
				})
				return nil
			})
		}
		g.boot()
		test(g)
	})
}

func (g *garden) boot() {
	g.Start("relay-0", func(env host.Env) func(context.Context) {
		noRival := func(feed.Key) (head.Head, bool) { return head.Head{}, false }
		g.Gatherer = New(env, Public{Common: g.common, Rival: noRival, MayBeRival: func(head.Head) bool { return false }, Largest: g.largest, Proofs: func(head.Head) intake.Proofs { return nil }, Forked: func() []string {
			g.mu.Lock()
			defer g.mu.Unlock()
			return g.forked
		}})
		return g.Run
	})
}

func (g *garden) common(key feed.Key) (head.Head, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.IndexFunc(g.settled, func(h head.Head) bool { return entry.HeadKey(h) == key }); i >= 0 {
		return g.settled[i], true
	}
	return head.Head{}, false
}

func (g *garden) largest(head.LogID) (size int64, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, h := range g.settled {
		size = max(size, h.Size())
	}
	return size, size > 0
}

func (g *garden) settle(size int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.settled = append(g.settled, signer.Head(history.Tree(size)))
}

// serve has an auditor serve the line of a cosigner, who need not be itself.
func (g *garden) serve(auditor, cosigner string, size int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	h := signer.Head(history.Tree(size))
	line := head.NewCosigner(cosigner, hosttest.Key(cosigner)).Cosign(h, time.Now())
	g.cosigned[auditor] = append(g.cosigned[auditor], witness.Cosignature{Key: entry.HeadKey(h), Line: line})
}

func (g *garden) cosign(size int64, auditors ...string) {
	for _, name := range auditors {
		g.serve(name, name, size)
	}
}

// wantAfter waits, and then wants pollen of that size, or none for 0.
func (g *garden) wantAfter(wait time.Duration, size int64, why string) {
	g.t.Helper()
	time.Sleep(wait)
	grain, ok := g.Pollen().Of(signer.Head(history.Tree(1)).LogID())
	if grain.Head.Size() != size || ok && !must.Get(g.Directory().Cosigners()).Met(grain.Head, grain.Note) {
		g.t.Errorf("%s: after %v the pollen is %q, want size %d", why, wait, grain.Note, size)
	}
}

func TestPollenIsTheLargestSettledHeadWithAQuorum(t *testing.T) {
	inGarden(t, func(g *garden) {
		g.settle(5)
		g.cosign(5, g.auditors[:2]...)
		g.serve(g.auditors[2], g.auditors[0], 5)
		g.serve(g.auditors[3], "stranger", 5)
		g.wantAfter(time.Minute, 0, "two auditors, a repeat and a stranger are no quorum")
		g.cosign(5, g.auditors[3])
		g.wantAfter(3*time.Second, 5, "the third has cosigned")
		g.cosign(7, g.auditors...)
		g.wantAfter(time.Minute, 5, "7 is not settled")
		g.settle(7)
		g.wantAfter(1100*time.Millisecond, 7, "7 is settled")
		g.settle(6)
		g.cosign(6, g.auditors...)
		before := g.Pollen()
		if g.wantAfter(time.Minute, 7, "pollen never goes back"); g.Pollen() != before {
			g.t.Error("the pollen was made anew, though nothing changed")
		}
		g.Crash("relay-0")
		g.boot()
		g.wantAfter(100*time.Millisecond, 7, "the relay has just started")
	})
}

func TestPollenComesFromOtherAuditorsWhenTheUsualOnesFail(t *testing.T) {
	for name, fail := range map[string]func(*garden, string){
		"dead":   func(g *garden, auditor string) { g.Crash(auditor) },
		"paused": func(g *garden, auditor string) { g.Endpoint(auditor).Pause() },
		"silent": func(*garden, string) {},
	} {
		inGarden(t, func(g *garden) {
			for _, auditor := range g.auditors[:2] {
				fail(g, auditor)
			}
			g.settle(5)
			g.cosign(5, g.auditors[2:]...)
			g.wantAfter(10*time.Second, 5, fmt.Sprint("two auditors are ", name))
		})
	}
}

func TestNewsOfAForkComesWithThePollen(t *testing.T) {
	inGarden(t, func(g *garden) {
		time.Sleep(time.Minute)
		g.mu.Lock()
		g.forked = []string{"example.com/log"}
		g.mu.Unlock()
		if time.Sleep(1100 * time.Millisecond); !slices.Equal(g.Pollen().Forked, g.forked) {
			t.Errorf("the forked logs are %q", g.Pollen().Forked)
		}
	})
}

// A client may trust only some of the auditors, or want more of them than the directory does.
func TestPollenServesAClientsOwnChoiceOfAuditors(t *testing.T) {
	for _, auditors := range []int{3, 5, 8, 80} {
		inGardenOf(t, auditors, func(g *garden) {
			g.settle(5)
			g.cosign(5, g.auditors[:auditors-1]...)
			g.wantAfter(time.Minute, 5, "a quorum has cosigned")
			last := g.auditors[auditors-1]
			g.cosign(5, last)
			g.wantAfter(time.Minute, 5, "all have cosigned")
			var keys []string
			for _, name := range g.auditors {
				keys = append(keys, head.CosignerKey(name, hosttest.Key(name).Public().(ed25519.PublicKey)))
			}
			all, pollen := must.Get(head.NewQuorum(keys, auditors)), g.Pollen()
			if auditors > 5 {
				g.settle(7)
				g.cosign(7, g.auditors[:3]...)
				g.wantAfter(time.Duration(auditors+1)*pausePerAuditor, 7, "a quorum has gone ahead")
				pollen = g.Pollen().Full()
			}
			grain, _ := pollen.Of(signer.Head(history.Tree(1)).LogID())
			if h, err := headtest.Logs(signer).Open(grain.Note); err != nil || !all.Met(h, grain.Note) {
				g.t.Errorf("of %d auditors, some are not in %q: %v", auditors, grain.Note, err)
			}
		})
	}
}

func TestLogsTakeTurnsInAFullPollenThatHasNoRoomForAll(t *testing.T) {
	const auditors = 64
	var others []head.LogConfig
	for i := range maxFullLines / auditors {
		others = append(others, headtest.NewSigner(fmt.Sprint("example.com/other", i)).Config())
	}
	inGardenOf(t, auditors, func(g *garden) {
		g.settle(5)
		g.cosign(5, g.auditors...)
		if fit := len(logsThatFit(g.Directory())); fit*auditors > maxFullLines {
			g.t.Errorf("%d logs are drawn", fit)
		}
		for range 6 { // Each draw leaves out one log of 65.
			time.Sleep((auditors + 1) * pausePerAuditor)
			if full := g.Pollen().Full(); bytes.Count(full.Grains[0].Note, []byte("— auditor-")) == auditors {
				return
			}
		}
		g.t.Error("the log never has the lines of all auditors")
	}, others...)
}
