package mirror

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/simlog"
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
					relay := w.start("relay-0")
					relay.wantTip(size)
					if n := len(w.requests("relay-0")); n > 2+levels {
						t.Errorf("starting took %d requests", n)
					}
					for _, growth := range []int64{1, 2, 253, 256, 1000} {
						w.log.Grow(growth)
						wait(poll)
						relay.wantTip(w.log.Size())
						if !relay.announced(w.log.Size()) || relay.lastPolled().Size() != w.log.Size() {
							t.Fatal("a callback is missing")
						}
					}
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
				relay := w.start("relay-0")
				w.log.Set(quirks...)
				wait(3 * time.Minute)
				if want := w.log.SizeAt(time.Now().Add(-time.Minute)); relay.size() < want {
					t.Fatalf("the tip is at %d, more than a minute behind %d: %+v", relay.size(), want, relay.Health())
				}
				relay.wantDense(1e9, relay.size())
				if since := relay.Health().StalledSince; !since.IsZero() && time.Since(since) > time.Minute {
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
				wait(poll)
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
			relay := w.start("relay-0")
			w.log.Set(quirk)
			w.log.Grow(30000)
			wait(time.Minute)
			if health := relay.Health(); health.Err == "" || !health.StalledSince.IsZero() {
				t.Errorf("%s: health = %+v", quirk, health)
			}
			w.log.Set()
			wait(20 * time.Second)
			relay.wantDense(1000, 31000)
		})
	}
}

func TestPolledForkLeavesTheBranch(t *testing.T) {
	for _, lead := range []int64{-3, 0, 5, 100000} {
		inWorld(t, logURL, simlog.Config{Size: 1e6}, func(t *testing.T, w *world) {
			relay := w.start("relay-0")
			fork := w.log.Rewrite("fork", 12).Lead(lead)
			w.log.Show(fork)
			wait(3 * poll)
			relay.wantTip(1e6)
			if got := relay.lastPolled().Tree(); got != fork.Tree(1e6+lead) {
				t.Errorf("lead %d: OnPoll got %v, not the forked head", lead, got)
			}
			if !relay.Health().StalledSince.IsZero() {
				t.Errorf("lead %d: a fork counts as a stall", lead)
			}
			w.log.Show(w.log.Branch)
			w.log.Grow(2000)
			wait(poll)
			relay.wantDense(1e6, 1e6+2000)
		})
	}
}

func TestHugeJumpLeavesAGap(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 5000, KeepRequests: 1e5}, func(t *testing.T, w *world) {
		relay := w.start("relay-0")
		w.log.Grow(1e12)
		wait(time.Minute)
		relay.wantTip(1e12 + 5000)
		relay.wantProvable(4999, 5000, 1e12-400000)
		if relay.knows(5e11 + 1) {
			t.Error("the relay knows a size in the middle of the jump")
		}
		if n := len(w.requests("relay-0")); n > minBurst+60*intakeRate+200 {
			t.Errorf("the jump cost %d requests", n)
		}
	})
}

func TestAuditorFillsAGapFromTheLog(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 5000}, func(_ *testing.T, w *world) {
		auditor := w.start("auditor-0")
		w.log.Grow((minBurst + 200) * tileWidth)
		wait(poll)
		auditor.wantTip(w.log.Size())
		if auditor.knows(6001) {
			t.Error("intake is not capped")
		}
		wait(200 / intakeRate * time.Second)
		auditor.wantDense(5000, w.log.Size())
	})
}

func TestRequestsIgnoreWhatTheRelayIsTold(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e6, Rate: 300}, func(t *testing.T, w *world) {
		w.log.Set(simlog.Dark)
		w.start("relay-0")
		told := w.start("relay-1")
		if !told.Adopt(w.open(w.log.Sign(999000))) {
			t.Fatal("a relay with a dark log did not adopt a head")
		}
		wait(poll)
		w.log.Set()
		for i := range int64(60) {
			wait(time.Second)
			tip := told.size()
			told.Learn(w.link(w.log.Branch, tip, tip+1000))
			told.Learn(w.link(w.log.Branch, 1000*i+7, tip))
			told.Keep(tip - i)
			if _, err := told.Ask(t.Context(), w.open(w.log.Sign(77))); err == nil {
				t.Fatal("a relay asked the log")
			}
		}
		told.wantProvable(59007)
		if plain, other := w.requests("relay-0"), w.requests("relay-1"); len(plain) < 60 || !slices.Equal(plain, other) {
			t.Errorf("the requests differ:\n%v\n%v", plain, other)
		}
	})
}

func TestPollsOnSharedBoundaries(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 10}, func(t *testing.T, w *world) {
		wait(time.Second)
		w.start("relay-0")
		started := len(w.requests("relay-0"))
		wait(10 * poll)
		later := w.requests("relay-0")[started:]
		for _, r := range later {
			if r.Time.UnixNano()%int64(poll) != 0 || r.URI != "/checkpoint" {
				t.Errorf("request %+v is off the boundary, or needless", r)
			}
		}
		if len(later) != 10 {
			t.Errorf("%d polls in ten intervals", len(later))
		}
	})
}

func TestRelayLeavesLogsWithoutTilesAlone(t *testing.T) {
	inWorld(t, logURL, simlog.Config{API: simlog.RFC6962, Size: 1000, Rate: 10}, func(t *testing.T, w *world) {
		w.start("relay-0")
		auditor := w.start("auditor-0")
		wait(5 * poll)
		if n := len(w.requests("relay-0")); n > 0 {
			t.Errorf("the relay made %d requests", n)
		}
		for _, r := range w.requests("auditor-0") {
			if !strings.HasSuffix(r.URI, "get-sth") {
				t.Errorf("the auditor asked for %s by itself", r.URI)
			}
		}
		auditor.wantTip(1000)
		link, err := auditor.Ask(t.Context(), auditor.lastPolled())
		if err != nil || !auditor.Learn(link) {
			t.Fatalf("the polled head was not learned: %v", err)
		}
		auditor.wantTip(1100)
	})
}

func TestFollowsTheDirectory(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 10}, func(t *testing.T, w *world) {
		added := simlog.New(simlog.Config{Origin: "example.com/added", Size: 77})
		relay := w.start("relay-0")
		relay.env.LogClient.Transport = simlog.Hosts{"log.test": w.log, "added.test": added}.Transport("relay-0")
		next := w.Amend(func(spec *directory.Spec) {
			spec.Logs = []head.LogConfig{{Origin: added.Origin(), Key: added.Key(), URL: "http://added.test"}}
		})
		if err := relay.env.Directory.Offer(next.Bytes()); err != nil {
			t.Fatal(err)
		}
		before := len(w.log.Requests())
		wait(2 * poll)
		if tip, _ := relay.set.Of(next.Logs().All()[0].ID()).Tip(); tip.IsZero() || tip.Size() != 77 {
			t.Error("the added log is not mirrored")
		}
		if relay.set.Of(relay.shelf.log) != nil || len(w.log.Requests()) > before {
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
		auditor := w.start("auditor-0")
		wait(poll)
		auditor.Learn(w.link(w.log.Branch, 1000, 2000))
		auditor.Learn(w.link(w.log.Branch, 2000, 10000))
		if after, before := auditor.Seen(5000); !after.Equal(start) || !before.Equal(back) {
			t.Errorf("Seen = %v, %v; want %v, %v", after, before, start, back)
		}
	})
}

func TestFollowsALogWhoseTilesAlwaysLag(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e6, Rate: 100, Interval: 100 * time.Millisecond}, func(t *testing.T, w *world) {
		w.pollEvery(simlog.TileLag / 3)
		w.log.Set(simlog.LateTiles)
		relay := w.start("relay-0")
		wait(20 * time.Second)
		if want := w.log.SizeAt(time.Now().Add(-3 * simlog.TileLag)); relay.size() < want {
			t.Fatalf("the tip is at %d, want at least %d", relay.size(), want)
		}
		relay.wantDense(1e6, relay.size())
	})
}
