package sim_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (w *world) remove(at, name string) {
	w.Crash(name)
	w.relays, w.auditors, w.all = without(w.relays, name), without(w.auditors, name), without(w.all, name)
	w.amend(at, func(spec *directory.Spec) {
		spec.Nodes = slices.DeleteFunc(spec.Nodes, func(node directory.Node) bool { return node.Name == name })
	})
}

func TestAnAuditorThatCaughtUpWhileALogWasUnlistedGetsItsForkAndHeads(t *testing.T) {
	t.Run("with its key named as former", func(t *testing.T) { catchUpWhileUnlisted(t, removeLogs) })
	t.Run("without", func(t *testing.T) { catchUpWhileUnlisted(t, forgetLogs) })
}

func catchUpWhileUnlisted(t *testing.T, remove func(*directory.Spec)) {
	for _, auditors := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(auditors, " auditors"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 3, auditors, simlog.Tiles)
				w.startBusy()
				fork, polled, old := oldFork(log, 234_567), log.Sign(firstSize), signOld(log.Branch, 123_457)
				for _, h := range []simlog.Head{fork, polled, old} {
					w.mustGive(w.relays[0], h)
				}
				w.exposed(time.Minute, fork)
				w.held(time.Minute, old)
				log.Set(simlog.Dark)
				logs, wiped := w.Directory().Spec().Logs, w.auditors[0]
				w.amend(wiped, remove)
				time.Sleep(20 * time.Second)
				w.wipeInTurn([]string{wiped})
				time.Sleep(time.Minute)

				w.amend(wiped, func(spec *directory.Spec) { spec.Logs = logs })
				for began := time.Now(); w.Request(wiped, http.MethodGet, "/v1/forks", nil).Code != http.StatusOK; time.Sleep(time.Millisecond) {
					if time.Since(began) > time.Minute {
						t.Fatal("the auditor does not catch up")
					}
				}
				if !w.Proves(wiped, w.Open(fork.Note)) || !w.lists(wiped, polled) {
					t.Errorf("the auditor answers without the fork or the head; it lists the head: %v", w.lists(wiped, polled))
				}
				w.Within(time.Minute, "its copy is back", func() bool { return w.copies(w.Open(old.Note)) >= min(auditors, 3) })
				w.Within(time.Minute, "every node is ready", sim.Every(w.all, w.answersReady))
			})
		})
	}
}

func TestAForkOutlivesItsRelayWhileTheAuditorsAreDown(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 5, 2, simlog.Tiles)
		w.startBusy()
		for _, name := range w.auditors {
			w.Crash(name)
		}
		fork := oldFork(log, 234_567)
		w.mustGive(w.relays[0], fork)
		time.Sleep(time.Minute)
		w.remove(w.relays[1], w.relays[0])
		time.Sleep(3 * time.Minute)
		for _, name := range w.auditors {
			w.Boot(name)
		}
		w.exposed(10*time.Minute, fork)
	})
}

func TestAuditorsThatAllLoseTheirDisksGetTheSettledHeadsBackFromRelays(t *testing.T) {
	for _, how := range []string{"hours later", "from a backup", "under new names"} {
		for _, auditors := range []int{1, 3} {
			t.Run(fmt.Sprint(how, " ", auditors), func(t *testing.T) {
				simulate(t, func(t *testing.T) { loseAllAuditors(t, auditors, how) })
			})
		}
	}
}

func loseAllAuditors(t *testing.T, auditors int, how string) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
	w := newWorld(t, 3, auditors, directory.Timing{Poll: time.Minute}, sim.Log{Log: log})
	w.BootAll()
	backup := w.Disk(w.auditors[0]).CrashImage()
	log.Grow(10)
	settled := log.Sign(1010)
	w.Within(5*time.Minute, "the head is settled", func() bool { return w.Node(w.relays[0]).Relay.Settled(w.Open(settled.Note)) })
	w.mustGive(w.relays[0], settled)
	log.Grow(10)
	for _, name := range w.auditors {
		w.SetDisk(name, kv.NewMemory())
	}
	switch how {
	case "under new names":
		w.amend(w.relays[0], func(spec *directory.Spec) {
			for i, node := range spec.Nodes {
				if node.Role == directory.Auditor {
					spec.Nodes[i] = hosttest.Node("new-"+node.Name, node.Role)
				}
			}
		})
		w.auditors = w.Names(directory.Auditor)
	case "from a backup":
		w.SetDisk(w.auditors[0], backup)
		fallthrough
	default:
		for _, name := range w.relays {
			w.Crash(name)
		}
		time.Sleep(3 * time.Hour) // The blocks expire.
		for _, name := range w.relays {
			w.Boot(name)
		}
	}
	time.Sleep(time.Minute)
	for _, name := range w.auditors {
		w.Boot(name)
	}
	w.Within(time.Minute, "the auditors are ready", sim.Every(w.auditors, w.answersReady))
	for _, name := range w.auditors {
		if w.Verdict(name, w.Open(settled.Note)) == "" {
			t.Errorf("%s is ready without the head", name)
		}
	}
}

// noting counts the log lines that have a text.
type noting struct {
	text  string
	lines atomic.Int32
}

func (n *noting) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(n.text)) {
		n.lines.Add(1)
	}
	return len(line), nil
}

func TestAnAuditorThatCannotTakeADirectoryStillHearsForksAndSaysSo(t *testing.T) {
	for _, cause := range []string{"a full disk", "another keeper"} {
		for _, auditors := range []int{1, 3} {
			t.Run(fmt.Sprint(cause, " ", auditors), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					w, log := oldWorld(t, 3, auditors, simlog.Tiles)
					stuck, warnings := w.auditors[0], &noting{text: "cannot take"}
					var full atomic.Bool
					full.Store(true)
					w.Prepare = func(env *host.Env) {
						if env.Self != stuck {
							return
						}
						d, save := env.Directory.Get(), func([]byte) error {
							if full.Load() {
								return errors.New("no space left on device")
							}
							return nil
						}
						if cause == "another keeper" {
							d = must.Get(directory.Sign(d.Spec(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
						}
						env.Directory, env.Log = directory.NewLive(d, save), slog.New(slog.NewTextHandler(warnings, nil))
					}
					w.startBusy()
					w.amend(w.relays[0], func(*directory.Spec) {})
					w.Within(time.Minute, "the others have the directory", sim.Every(without(w.all, stuck), func(name string) bool {
						return w.Status(name).Directory == w.Directory().Serial()
					}))
					w.Within(time.Minute, "the auditor logs it", func() bool { return warnings.lines.Load() > 0 })
					fork := oldFork(log, 234_567)
					w.mustGive(w.relays[1], fork)
					w.exposed(time.Minute, fork)
					if cause == "a full disk" {
						if w.answersReady(stuck) || w.Status(stuck).Problem == "" {
							t.Error("the auditor says that all is well")
						}
						full.Store(false)
						w.Within(time.Minute, "the auditor is ready", func() bool { return w.answersReady(stuck) })
					} else if auditors > 1 {
						added := simlog.New(simlog.Config{Origin: "example.com/added", Size: 100})
						w.amend(w.auditors[1], func(spec *directory.Spec) {
							spec.Logs = append(spec.Logs, head.LogConfig{Origin: added.Origin(), Key: added.Key()})
						})
						w.Node(w.auditors[1]).Auditor.Judge.Publish(w.Open(added.Sign(100).Note))
						w.Within(time.Minute, "the auditor says that it misses a log", func() bool { return !w.answersReady(stuck) })
					}
				})
			})
		}
	}
}

func TestANodeThatIsCutOffFromAllIsNotReady(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 5, 3, simlog.Tiles)
		w.BootAll()
		alone := []string{w.relays[0], w.auditors[0]}
		w.Net.Partition(func(from, to string) bool { return slices.Contains(alone, from) || slices.Contains(alone, to) })
		w.Within(5*time.Minute, "they say so", sim.Every(alone, func(name string) bool { return !w.answersReady(name) && w.Status(name).Problem != "" }))
		w.Within(0, "the others are ready", sim.Every(without(w.all, alone...), w.answersReady))
		w.Net.Partition(nil)
		w.Within(30*time.Second, "they are ready", sim.Every(alone, w.answersReady))
		time.Sleep(time.Minute) // Pledges that were sent into the cut outlive their node.
	})
}

func TestAForkThatOnlyARemovedAuditorSawIsProven(t *testing.T) {
	for _, others := range []string{"down", "cut off"} {
		t.Run(others, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
				w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
				misled, rest := w.auditors[0], w.auditors[1:]
				w.Net.Partition(func(from, to string) bool { return slices.Contains(rest, from) != slices.Contains(rest, to) })
				view := log.Fork("view", 1000)
				log.Show(view, misled)
				log.Grow(100)
				victim := view.Sign(1100)
				w.Within(time.Minute, "the head is settled", func() bool { return w.Node(w.relays[0]).Relay.Settled(w.Open(victim.Note)) })
				w.mustGive(w.relays[0], victim)
				w.remove(w.relays[0], misled)
				time.Sleep(time.Minute)
				if w.Net.Partition(nil); others == "down" {
					for _, name := range rest {
						w.Crash(name)
					}
					for _, name := range rest {
						w.Boot(name)
					}
				}
				w.exposed(5*time.Minute, victim)
			})
		})
	}
}

func TestTwoReportsThatBeginWithOneHeadAreBothKept(t *testing.T) {
	for _, noURL := range []bool{false, true} {
		t.Run(fmt.Sprint("no url ", noURL), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log, NoURL: noURL})
				w.BootAll()
				for _, size := range []int64{1100, 1200, 1300} {
					branch := log.Fork(fmt.Sprint("victim", size), 990)
					victim := branch.Sign(size)
					_, e := evidence.Judge(w.Open(log.Sign(1000).Note), w.Open(victim.Note), evidence.Link{Root: branch.Root(1000), Proof: branch.Proof(1000, size)})
					w.Request(w.auditors[0], http.MethodPost, "/v1/evidence", must.Get(e.MarshalJSON()))
					w.exposed(10*time.Second, victim)
				}
			})
		})
	}
}
