package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestFollowsFromAnySize(t *testing.T) {
	for api, sizes := range map[simlog.API][]int64{
		simlog.Tiles:    {0, 1, 255, 256, 65535, 65536, 1<<24 - 3, 1e9, 1<<32 - 700, 1<<40 - 2000},
		simlog.SumDB:    {0, 1e9},
		simlog.StaticCT: {0, 1e9},
	} {
		for _, size := range sizes {
			t.Run(fmt.Sprint(api, "/", size), func(t *testing.T) {
				inWorld(t, logURL, simlog.Config{API: api, Size: size}, func(t *testing.T, w *world) {
					auditor, relay := w.start("auditor-0"), w.start("relay-0")
					wait(0)
					auditor.wantTip(size)
					relay.wantTip(size)
					if n := len(w.requests("auditor-0")); n > 2+levels {
						t.Errorf("starting took %d requests", n)
					}
					for _, growth := range []int64{1, 2, 253, 256, 1000} {
						w.log.Grow(growth)
						wait(poll)
						auditor.wantTip(w.log.Size())
						relay.wantTip(w.log.Size())
						if !auditor.announced(w.log.Size()) || !relay.announced(w.log.Size()) || auditor.lastPolled().Size() != w.log.Size() {
							t.Fatal("a callback is missing")
						}
					}
					auditor.wantDense(size-size%tileWidth, w.log.Size())
					relay.wantDense(size-size%tileWidth, w.log.Size())
				})
			})
		}
	}
}

func TestSurvivesHonestQuirks(t *testing.T) {
	cases := map[string][]simlog.Quirk{"all but frozen": slices.DeleteFunc(simlog.HonestQuirks(), func(q simlog.Quirk) bool { return q == simlog.Frozen })}
	for _, quirk := range simlog.HonestQuirks() {
		cases[string(quirk)] = []simlog.Quirk{quirk}
	}
	for name, quirks := range cases {
		t.Run(name, func(t *testing.T) {
			inWorld(t, logURL, simlog.Config{Size: 1e9, Rate: 115}, func(t *testing.T, w *world) {
				auditor := w.start("auditor-0")
				w.log.Set(quirks...)
				wait(3 * time.Minute)
				if want := w.log.SizeAt(time.Now().Add(-time.Minute)); auditor.size() < want {
					t.Fatalf("the tip is at %d, more than a minute behind %d: %+v", auditor.size(), want, auditor.Health())
				}
				owed := w.log.SizeAt(time.Now().Add(-time.Minute))
				if len(quirks) > 1 && auditor.lacks(span{1e9, owed}) { // Together, the quirks spoil 70% of the answers.
					knownbug.Allow(t, "K225", errors.New("some hashes are not there a minute after the log signed them"))
					wait(time.Minute)
				}
				auditor.wantDense(1e9, owed)
				auditor.wantProvable(auditor.size())
				if since := auditor.Health().StalledSince; !since.IsZero() && time.Since(since) > time.Minute {
					t.Errorf("an honest log counts as stalled since %v", since)
				}
			})
		})
	}
}

func TestHiddenTilesAreAStall(t *testing.T) {
	for _, quirk := range []simlog.Quirk{simlog.Withhold, simlog.FrozenTiles, simlog.CorruptTiles} {
		t.Run(string(quirk), func(t *testing.T) {
			inWorld(t, logURL, simlog.Config{Size: 70000, Rate: 100}, func(t *testing.T, w *world) {
				auditor := w.start("auditor-0")
				w.log.Set(quirk, simlog.StaleFrontEnd)
				wait(2 * time.Minute)
				auditor.wantTip(70000)
				if health := auditor.Health(); time.Since(health.StalledSince) < 100*time.Second || health.StalledSince.IsZero() {
					t.Errorf("health = %+v, want a long stall", health)
				}
				if auditor.lastPolled().Size() <= 70000 {
					t.Error("OnPoll did not get the heads without tiles")
				}
				w.log.Set()
				wait(2*time.Minute/4 + 2*poll) // the back-off
				auditor.wantDense(70000, w.log.Size())
				if health := auditor.Health(); !health.StalledSince.IsZero() || health.Err != "" {
					t.Errorf("health = %+v after the log recovered", health)
				}
			})
		})
	}
}

func TestOutageIsNoStall(t *testing.T) {
	for _, quirk := range []simlog.Quirk{simlog.Dark, simlog.Hang} {
		inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
			auditor := w.start("auditor-0")
			w.log.Set(quirk)
			w.log.Grow(30000)
			wait(time.Minute)
			if health := auditor.Health(); health.Err == "" || !health.StalledSince.IsZero() {
				t.Errorf("%s: health = %+v", quirk, health)
			}
			w.log.Set()
			wait(20 * time.Second)
			auditor.wantDense(1000, 31000)
		})
	}
}

func TestPolledForkLeavesTheBranch(t *testing.T) {
	for _, lead := range []int64{-3, 0, 5, 100000} {
		inWorld(t, logURL, simlog.Config{Size: 1e6}, func(t *testing.T, w *world) {
			auditor := w.start("auditor-0")
			fork := w.log.Rewrite("fork", 12).Lead(lead)
			w.log.Show(fork)
			wait(3 * poll)
			auditor.wantTip(1e6)
			if got := auditor.lastPolled().Tree(); got != fork.Tree(1e6+lead) {
				t.Errorf("lead %d: OnPoll got %v, not the forked head", lead, got)
			}
			if !auditor.Health().StalledSince.IsZero() {
				t.Errorf("lead %d: a fork counts as a stall", lead)
			}
			w.log.Show(w.log.Branch)
			w.log.Grow(2000)
			wait(poll)
			auditor.wantDense(1e6, 1e6+2000)
		})
	}
}

func TestHugeJumpLeavesAGap(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 5000, KeepRequests: 1e5}, func(t *testing.T, w *world) {
		w.start("auditor-0")
		relay := w.start("relay-0")
		wait(poll)
		w.log.Grow(1e12)
		wait(time.Minute)
		relay.wantTip(1e12 + 5000)
		relay.wantProvable(4999, 5000, 1e12-400000)
		if relay.knows(5e11 + 1) {
			t.Error("the relay knows a size in the middle of the jump")
		}
		if n := len(w.requests("auditor-0")); n > (intakeBurst+60*intakeRate)/tileWidth+200 {
			t.Errorf("the jump cost %d requests", n)
		}
	})
}

func TestAuditorFillsAGapFromTheLog(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 5000}, func(_ *testing.T, w *world) {
		auditor := w.start("auditor-0")
		w.log.Grow(intakeBurst + 200*tileWidth)
		wait(poll)
		auditor.wantTip(w.log.Size())
		if auditor.knows(6001) {
			t.Error("intake is not capped")
		}
		wait(200*tileWidth/intakeRate*time.Second + poll)
		auditor.wantDense(5000, w.log.Size())
	})
}

func (w *world) configure(change func(*head.LogConfig)) {
	w.Amend(func(spec *directory.Spec) { change(&spec.Logs[0]) })
}

func TestAuditorsPollInTurnAtTheLogsInterval(t *testing.T) {
	const interval = 30 * time.Second
	inWorld(t, logURL, simlog.Config{Size: 10}, func(t *testing.T, w *world) {
		w.configure(func(log *head.LogConfig) { log.Poll = interval.String() })
		wait(poll)
		for i := range 3 {
			w.start(fmt.Sprint("auditor-", i))
		}
		started := len(w.log.Requests())
		wait(10 * interval)
		later := w.log.Requests()[started:]
		for i, r := range later {
			if r.URI != "/checkpoint" || r.Time.Sub(later[0].Time) != time.Duration(i/3)*interval+time.Duration(i%3)*(poll/3) {
				t.Errorf("request %+v is out of turn, or needless", r)
			}
		}
		if len(later) != 30 {
			t.Errorf("%d polls in ten intervals", len(later))
		}
	})
}

func TestHurryAtMostDoublesThePolls(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 10}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		w.log.Grow(5)
		auditor.Hurry()
		wait(poll / 4)
		auditor.wantTip(15)
		before := len(w.log.Requests())
		for range 200 {
			auditor.Hurry()
			time.Sleep(poll / 20)
		}
		if n := len(w.log.Requests()) - before; n > 20 {
			t.Errorf("%d polls in ten intervals", n)
		}
	})
}

func TestLastingFailuresSlowThePolls(t *testing.T) {
	stranger := simlog.New(simlog.Config{Origin: origin, Seed: 9, Size: 2000})
	for name, status := range map[string]int{"404": 404, "bare 503": 503, "empty page": 200, "unknown key": 0} {
		inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
			var requests atomic.Int64
			w.front = func(*http.Request) int { requests.Add(1); return status }
			honest := w.log
			w.log = stranger
			auditor := w.start("auditor-0")
			w.log = honest
			wait(time.Hour)
			if n := requests.Load(); n > 60 || auditor.Health().Err == "" {
				t.Errorf("%s: %d requests in an hour; %+v", name, n, auditor.Health())
			}
		})
	}
}

func TestPollsLinkALogWithoutTiles(t *testing.T) {
	inWorld(t, logURL, simlog.Config{API: simlog.RFC6962, Size: 1000, Rate: 10}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		wait(5 * poll)
		auditor.wantTip(1100)
		auditor.wantProvable(1000, 1020, 1080)
		if n := len(w.requests("auditor-0")); n != 6+5 {
			t.Errorf("six polls took %d requests", n)
		}
		w.log.Set(simlog.Withhold)
		wait(5 * poll)
		if auditor.wantTip(1100); auditor.Health().StalledSince.IsZero() {
			t.Error("missing proofs are no stall")
		}
	})
}

// refuse answers the requests for some paths with a status.
func refuse(status int, part string) func(*http.Request) int {
	return func(r *http.Request) int {
		if strings.Contains(r.URL.Path, part) {
			return status
		}
		return 0
	}
}

func TestATileThatNoProofNeedsHoldsNothingUp(t *testing.T) {
	for _, start := range []int64{1000, 5 * tileWidth} {
		inWorld(t, logURL, simlog.Config{Size: start}, func(t *testing.T, w *world) {
			var asked atomic.Int64
			w.front = func(r *http.Request) int {
				status := refuse(404, "tile/0/005")(r)
				asked.Add(int64(status / 404))
				return status
			}
			auditor, relay := w.start("auditor-0"), w.start("relay-0")
			w.log.Grow(2000 - start)
			wait(poll)
			auditor.wantTip(2000)
			w.log.Grow(20000)
			wait(time.Hour)
			for _, n := range []*member{auditor, relay} {
				n.wantDense(start, 5*tileWidth)
				n.wantDense(6*tileWidth, 22000)
			}
			if health := auditor.Health(); !health.StalledSince.IsZero() || asked.Load() > 60 {
				t.Errorf("%d requests for the tile; %+v", asked.Load(), health)
			}
		})
	}
}

func TestWithholdingSurvivesARestart(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		limit := w.Directory().Timing().Withholding
		stalled := func(n *member) time.Duration {
			if since := n.Health().StalledSince; !since.IsZero() {
				return time.Since(since)
			}
			return 0
		}
		w.start("auditor-0")
		w.log.Set(simlog.Withhold)
		w.log.Grow(1000)
		wait(limit / 2)
		w.Crash("auditor-0")
		wait(24 * time.Hour)
		auditor := w.start("auditor-0")
		if stalled(auditor) == 0 || stalled(auditor) > limit/2 {
			t.Errorf("after a day away, the stall has lasted %v", stalled(auditor))
		}
		for stalled(auditor) < limit {
			wait(poll)
		}
		w.log.Set(simlog.Dark)
		if auditor = w.start("auditor-0"); stalled(auditor) < limit {
			t.Errorf("after a restart, the stall has lasted %v", stalled(auditor))
		}
		w.log.Set()
		wait(5 * poll)
		w.log.Set(simlog.Dark)
		if auditor = w.start("auditor-0"); stalled(auditor) > 0 {
			t.Error("a stall that ended is back")
		}
	})
}

func TestThrottlingIsOurProblemButNotForEver(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		limit := w.Directory().Timing().Withholding
		w.start("auditor-0")
		w.front = refuse(http.StatusTooManyRequests, "tile/")
		w.log.Grow(1000)
		auditor := w.start("auditor-0")
		wait(2 * limit)
		if health := auditor.Health(); !health.Throttled || !health.StalledSince.IsZero() {
			t.Errorf("at first, health = %+v", health)
		}
		auditor = w.start("auditor-0")
		wait((throttlePatience - 1) * limit)
		if health := auditor.Health(); health.StalledSince.IsZero() || time.Since(health.StalledSince) < limit {
			t.Errorf("in the end, health = %+v", health)
		}
	})
}

func TestRetiredAndPrunedLogsAreNotBlamed(t *testing.T) {
	for name, change := range map[string]func(*head.LogConfig){
		"retired": func(log *head.LogConfig) { log.Retired = true },
		"pruned":  func(log *head.LogConfig) { log.MinIndex = 2048 },
	} {
		inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
			w.start("auditor-0")
			w.front = refuse(404, "tile/0/003")
			w.log.Grow(2000)
			auditor := w.start("auditor-0")
			wait(time.Hour)
			if auditor.Health().StalledSince.IsZero() {
				t.Fatal("no stall to begin with")
			}
			w.configure(change)
			auditor = w.start("auditor-0")
			before := len(w.log.Requests())
			wait(time.Hour)
			if !auditor.Health().StalledSince.IsZero() || name == "retired" && len(w.log.Requests()) > before {
				t.Errorf("%s: %d requests; %+v", name, len(w.log.Requests())-before, auditor.Health())
			}
		})
	}
}

// sameLeaves serves the largest tree that a head may have. Its entries are all alike.
func sameLeaves(w *world, requests *atomic.Int64) (rootAt func(size int64) head.Hash) {
	byHeight := make([]head.Hash, 62)
	for height := 1; height < len(byHeight); height++ {
		byHeight[height] = tlog.NodeHash(byHeight[height-1], byHeight[height-1])
	}
	rootAt = func(size int64) head.Hash {
		root, _ := subtreeHash(span{0, size}, tail{}, func(at place, n node) (head.Hash, bool) {
			return byHeight[at.level*tileHeight+n.height()], true
		})
		return root
	}
	began := time.Now()
	w.server = roundTripper(func(r *http.Request) (*http.Response, error) {
		requests.Add(1)
		size := int64(1000)
		if time.Since(began) > time.Second {
			size = head.MaxTreeSize
		}
		body := w.log.SignRoot(size, rootAt(size), began).Note
		if at, err := tlog.ParseTilePath(strings.Replace(r.URL.Path, "/tile/", "tile/8/", 1)); err == nil {
			body = bytes.Repeat(byHeight[at.L*tileHeight][:], at.W)
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, nil
	})
	return rootAt
}

func TestTheLargestTreeCostsLittle(t *testing.T) {
	inWorld(t, logURL, simlog.Config{}, func(t *testing.T, w *world) {
		var requests atomic.Int64
		rootAt := sameLeaves(w, &requests)
		auditor, relay := w.start("auditor-0"), w.start("relay-0")
		wait(10 * time.Second)
		late := w.start("auditor-1")
		wait(time.Minute)
		for _, n := range []*member{auditor, relay, late} {
			n.Keep(1 << 62)
			n.Seen(1 << 62)
			if root, _ := n.RootAt(head.MaxTreeSize - 9999); n.size() != head.MaxTreeSize || root != rootAt(head.MaxTreeSize-9999) || n.knows(1<<62) {
				t.Errorf("%s is at %d: %+v", n.env.Self, n.size(), n.Health())
			}
		}
		if err := auditor.Fetch(t.Context(), head.Tree{N: 1<<61 + 1}); err != nil {
			t.Fatal(err)
		}
		b, _ := auditor.BridgeFrom(1<<61 + 1)
		if _, ok := relay.ProveVia(b, head.MaxTreeSize); !ok || requests.Load() > 2*intakeBurst/tileWidth {
			t.Errorf("a proof: %v, after %d requests", ok, requests.Load())
		}
	})
}

func TestFollowsTheDirectory(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 10}, func(t *testing.T, w *world) {
		added := simlog.New(simlog.Config{Origin: "example.com/added", Size: 77})
		auditor := w.start("auditor-0")
		auditor.env.LogClient.Transport = simlog.Hosts{"log.test": w.log, "added.test": added}.Transport("auditor-0")
		next := w.Amend(func(spec *directory.Spec) {
			spec.Logs = []head.LogConfig{{Origin: added.Origin(), Key: added.Key(), URL: "http://added.test"}}
		})
		if err := auditor.env.Directory.Offer(next.Bytes()); err != nil {
			t.Fatal(err)
		}
		before := len(w.log.Requests())
		wait(2 * poll)
		if tip, _ := auditor.set.Of(next.Logs().All()[0].ID()).Tip(); tip.IsZero() || tip.Size() != 77 {
			t.Error("the added log is not mirrored")
		}
		if auditor.set.Of(auditor.shelf.log) != nil || len(w.log.Requests()) > before {
			t.Error("the removed log is still mirrored")
		}
	})
}

func TestSeen(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000, Rate: 5}, func(t *testing.T, w *world) {
		start := time.Now()
		w.start("auditor-0")
		wait(200 * poll)
		auditor := w.start("auditor-0")
		at := func(polls int64) time.Time {
			if polls < 0 || polls > 200 {
				return time.Time{}
			}
			return start.Add(time.Duration(polls) * poll)
		}
		for size := int64(995); size <= 3005; size += 5 {
			// The tip after n polls has 1000+10n entries.
			wantAfter, wantBefore := at((size-991)/10-1), at((size-990)/10)
			if after, before := auditor.Seen(size); !after.Equal(wantAfter) || !before.Equal(wantBefore) {
				t.Fatalf("Seen(%d) = %v, %v; want %v, %v", size, after, before, wantAfter, wantBefore)
			}
		}
	})
}

// Otherwise old heads could be replayed into the present hour of an honest log.
func TestSeenIgnoresTipsFromOtherNodes(t *testing.T) {
	inWorld(t, logURL, simlog.Config{API: simlog.RFC6962, Size: 1000}, func(t *testing.T, w *world) {
		start := time.Now()
		w.start("auditor-0")
		w.Crash("auditor-0")
		w.log.Grow(9000)
		time.Sleep(24 * time.Hour)
		back := time.Now()
		w.log.Set(simlog.Withhold)
		auditor := w.start("auditor-0")
		wait(poll)
		auditor.Learn(w.link(w.log.Branch, 1000, 2000))
		auditor.Learn(w.link(w.log.Branch, 2000, 10000))
		if after, before := auditor.Seen(5000); !after.Equal(start) || !before.Equal(back) {
			t.Errorf("Seen = %v, %v; want %v, %v", after, before, start, back)
		}
	})
}

// Whenever each auditor polls, a size must have been signed between the two times.
func TestSeenBracketsTheSigningAtEveryPhase(t *testing.T) {
	const signing = 300 * time.Millisecond
	inWorld(t, logURL, simlog.Config{Size: 1000, Rate: 10, Interval: signing}, func(t *testing.T, w *world) {
		start := time.Now()
		auditors := []*member{w.start("auditor-0"), w.start("auditor-1"), w.start("auditor-2")}
		wait(time.Minute)
		for at := start.Add(signing); at.Before(start.Add(50 * time.Second)); at = at.Add(signing) {
			for _, auditor := range auditors {
				if after, before := auditor.Seen(w.log.SizeAt(at)); after.After(at) || before.Before(at) || before.Sub(after) > 2*poll {
					t.Fatalf("a size of %v is dated %v to %v", at, after, before)
				}
			}
		}
	})
}

func TestAPollThatWasHeldUpDatesNothing(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000, Rate: 10}, func(t *testing.T, w *world) {
		var paused atomic.Bool
		log := w.log.Transport("auditor-0")
		w.server = roundTripper(func(r *http.Request) (*http.Response, error) {
			response, err := log.RoundTrip(r)
			if paused.Swap(false) {
				time.Sleep(time.Hour) // as if the process had been stopped
			}
			return response, err
		})
		auditor := w.start("auditor-0")
		paused.Store(true)
		signed := time.Now().Add(time.Minute)
		wait(time.Hour + time.Minute)
		if after, before := auditor.Seen(w.log.SizeAt(signed)); after.After(signed) || before.Before(signed) {
			t.Errorf("a size of %v is dated %v to %v", signed, after, before)
		}
	})
}

func TestFollowsALogWhoseTilesAlwaysLag(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e6, Rate: 100, Interval: 100 * time.Millisecond}, func(t *testing.T, w *world) {
		w.pollEvery(simlog.TileLag / 3)
		w.log.Set(simlog.LateTiles)
		auditor := w.start("auditor-0")
		wait(20 * time.Second)
		if want := w.log.SizeAt(time.Now().Add(-3 * simlog.TileLag)); auditor.size() < want {
			t.Fatalf("the tip is at %d, want at least %d", auditor.size(), want)
		}
		auditor.wantDense(1e6, auditor.size())
	})
}

func TestAnswersBelowTheTipThatAStartFoundDateNothing(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 2500}, func(t *testing.T, w *world) {
		w.log.Set(simlog.Dark)
		auditor := w.start("auditor-0")
		w.log.Grow(2500)
		auditor.Adopt(w.open(w.log.Head()))
		w.log.Show(w.log.Rewrite("behind", 0).Lead(-2500))
		w.log.Set()
		wait(5 * poll)
		if got := auditor.lastPolled().Size(); got != 2500 {
			t.Fatalf("the log served size %d", got)
		}
		w.log.Show(w.log.Branch)
		wait(5 * poll)
		if after, _ := auditor.Seen(4000); !after.IsZero() {
			t.Errorf("an old size is dated after %v", after)
		}
		w.log.Grow(10)
		wait(poll)
		if after, _ := auditor.Seen(5005); after.IsZero() {
			t.Error("a new size is not dated")
		}
	})
}

// Nothing links the old tip to the log's head any more, and an auditor takes no step unproven.
func TestALogThatIsPrunedPastTheTipIsFollowed(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		w.configure(func(log *head.LogConfig) { log.MinIndex = 2048 })
		w.start("auditor-0")
		w.front = refuse(404, "tile/0/003")
		w.log.Grow(2000)
		auditor := w.start("auditor-0")
		wait(time.Hour)
		var symptom error
		if auditor.size() != 1000 {
			auditor.wantTip(3000)
		} else if health := auditor.Health(); !strings.Contains(health.Err, "pruned") {
			t.Errorf("the tip stands still, and health is %+v", health)
		} else {
			symptom = fmt.Errorf("the tip stands still: %s", health.Err)
		}
		knownbug.Expect(t, "J5", symptom)
	})
}

// A cache may have stuck, so the log's rate is shown as unknown.
func TestACheckpointThatStaysBelowTheTipDatesNothing(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		w.log.Set(simlog.Dark)
		auditor := w.start("auditor-0")
		w.log.Grow(1)
		auditor.Adopt(w.open(w.log.Head()))
		w.log.Show(w.log.Rewrite("behind", 0).Lead(-1))
		w.log.Set()
		wait(staleAge + 5*poll)
		if got := auditor.lastPolled().Size(); got != 1000 || auditor.size() != 1001 {
			t.Fatalf("the log served size %d, and the tip is at %d", got, auditor.size())
		}
		if after, _ := auditor.Seen(1100); !after.IsZero() {
			t.Errorf("size 1100 is dated after %v", after)
		}
	})
}

func TestALogThatCallsEveryHeadOldIsDatedInTheEnd(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000, Rate: 200}, func(t *testing.T, w *world) {
		w.configure(func(log *head.LogConfig) { log.HeadsPerHour = 10 })
		log := w.log.Transport("auditor-0")
		w.server = roundTripper(func(r *http.Request) (*http.Response, error) {
			response, err := log.RoundTrip(r)
			if err == nil {
				response.Header.Set("Age", "120000")
			}
			return response, err
		})
		auditor := w.start("auditor-0")
		early, late := time.Now().Add(time.Minute), time.Now().Add(staleAge+time.Minute)
		wait(staleAge + 2*time.Minute)
		if after, _ := auditor.Seen(w.log.SizeAt(early)); !after.IsZero() {
			t.Errorf("an answer that may be stale dates a size after %v", after)
		}
		if after, _ := auditor.Seen(w.log.SizeAt(late)); late.Sub(after) > time.Minute {
			t.Errorf("a size of %v is dated after %v", late, after)
		}
	})
}

func TestAPollBeforeThePledgesAreReadEndsNoStall(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 70000, Rate: 100}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		w.log.Set(simlog.Withhold)
		wait(2 * time.Minute)
		auditor.set.ExpectPledges() // as after a restart
		wait(time.Minute)
		if health := auditor.Health(); health.StalledSince.IsZero() || time.Since(health.StalledSince) < 100*time.Second {
			t.Errorf("health = %+v, want a long stall", health)
		}
		auditor.Resume()
		auditor.set.NotePledgesRead()
		w.log.Set()
		if wait(time.Minute); !auditor.Health().StalledSince.IsZero() {
			t.Errorf("health = %+v after the log recovered", auditor.Health())
		}
	})
}
