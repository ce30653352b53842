package witness_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/check/reference"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func quorumOf(t *testing.T, n *sim.Network, need int) *head.Quorum {
	t.Helper()
	var keys []string
	for _, auditor := range n.Directory().Auditors() {
		keys = append(keys, head.CosignerKey(auditor.Name, auditor.Key))
	}
	quorum, err := head.NewQuorum(keys, need)
	if err != nil {
		t.Fatal(err)
	}
	return quorum
}

func addCheckpoint(n *sim.Network, old int64, proof head.Proof, note []byte) (int, string) {
	var body strings.Builder
	fmt.Fprintf(&body, "old %d\n", old)
	for _, hash := range proof {
		fmt.Fprintln(&body, hash)
	}
	answer := n.Request("auditor-0", http.MethodPost, "/add-checkpoint", fmt.Appendf(nil, "%s\n%s", body.String(), note))
	return answer.Code, answer.Body.String()
}

func TestAddCheckpointFollowsTheSpecification(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		stranger := simlog.New(simlog.Config{Origin: "example.com/other"})
		impostor := simlog.New(simlog.Config{Origin: "example.com/log", Seed: 1})
		fork := log.Fork("fork", 105)
		n := sim.New(t, 3, 2, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		for _, step := range []struct {
			what  string
			old   int64
			proof head.Proof
			note  []byte
			code  int
			body  string
		}{
			{"an unknown log", 0, nil, stranger.Sign(5).Note, 404, ""},
			{"an unknown key", 0, nil, impostor.Sign(5).Note, 403, ""},
			{"no checkpoint", 0, nil, []byte("nonsense"), 400, ""},
			{"size 0 with a root", 0, nil, log.SignRoot(0, head.Hash{1}, time.Now()).Note, 422, ""},
			{"a proof from size 0", 0, log.Proof(3, 100), log.Sign(100).Note, 422, ""},
			{"the first head", 0, nil, log.Sign(100).Note, 200, ""},
			{"the same again", 100, nil, log.Sign(100).Note, 200, ""},
			{"a forgotten old size", 0, nil, log.Sign(110).Note, 409, "100\n"},
			{"an old size past the new", 120, nil, log.Sign(110).Note, 400, ""},
			{"a wrong proof", 100, log.Proof(99, 110), log.Sign(110).Note, 422, ""},
			{"a larger head", 100, log.Proof(100, 110), log.Sign(110).Note, 200, ""},
			{"a fork of that size", 110, nil, fork.Sign(110).Note, 422, ""},
			{"a larger fork", 110, fork.Proof(110, 130), fork.Sign(130).Note, 422, ""},
		} {
			code, body := addCheckpoint(n, step.old, step.proof, step.note)
			if code != step.code || step.body != "" && body != step.body {
				t.Fatalf("%s: got %d %q, want %d %q", step.what, code, body, step.code, step.body)
			}
			if code == http.StatusOK {
				line, twin, _ := strings.Cut(strings.TrimSuffix(body, "\n"), "\n")
				if name, ok := quorumOf(t, n, 1).Verify(n.Open(step.note), []byte(line)); !ok || name != "auditor-0" || !isTwin(n.Open(step.note), line, twin) {
					t.Fatalf("%s: %q is no cosignature of auditor-0", step.what, body)
				}
			}
		}
		n.Within(5*time.Second, "the other auditor proves both forks", func() bool {
			return n.Proves("auditor-1", n.Open(fork.Sign(110).Note)) && n.Proves("auditor-1", n.Open(fork.Sign(130).Note))
		})
		if got := latestCosigned(n, log); got.Tree() != log.Tree(110) {
			t.Errorf("the monitoring route gives size %d", got.Size())
		}
	})
}

func latestCosigned(n *sim.Network, log *simlog.Log) head.Head {
	answer := n.Request("auditor-0", http.MethodGet, fmt.Sprintf("/%x/checkpoint", sha256.Sum256([]byte(log.Origin()))), nil)
	if answer.Code != http.StatusOK {
		return head.Head{}
	}
	return n.Open(answer.Body.Bytes())
}

func TestNoConflictingCosignatureAfterLosingTheDisk(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
				n := sim.New(t, 4, 1, sim.Log{Log: log})
				n.BootAll()
				time.Sleep(5 * time.Second)
				backup := map[string]*kv.Memory{"empty": kv.NewMemory(), "old": n.Disk("auditor-0").CrashImage()}[disk]
				log.Grow(20)
				n.Within(10*time.Second, "size 120 is cosigned", func() bool { return latestCosigned(n, log).Size() == 120 })

				n.SetDisk("auditor-0", backup)
				n.SetDisk("relay-0", kv.NewMemory())
				fork := log.Fork("fork", 110).Lead(10)
				log.Show(fork, "auditor-0")
				n.Boot("relay-0")
				n.Boot("auditor-0")
				for range 100 {
					for _, old := range []int64{0, 100, 120} {
						if code, _ := addCheckpoint(n, old, fork.Proof(old, 130), fork.Sign(130).Note); code == http.StatusOK {
							t.Fatalf("cosigned the fork from size %d", old)
						}
					}
					if h := latestCosigned(n, log); !h.IsZero() && h.Tree() != log.Tree(h.Size()) {
						t.Fatalf("cosigned the fork at size %d unasked", h.Size())
					}
					time.Sleep(300 * time.Millisecond)
				}
				if len(n.Forks("auditor-0")) == 0 {
					t.Error("the auditor did not prove the fork that it was shown")
				}
			})
		})
	}
}

func TestNoCosignatureWithoutHolders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 3, 1, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		n.Crash("relay-0")
		n.Crash("relay-1")
		if code, _ := addCheckpoint(n, 0, nil, log.Sign(100).Note); code != http.StatusServiceUnavailable {
			t.Errorf("got %d with one holder of three", code)
		}
	})
}

func TestACallWaitsForHoldersThatAreStarting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 3, 1, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		n.Crash("relay-0")
		n.Crash("relay-1")
		time.Sleep(2 * time.Minute)
		time.AfterFunc(time.Second, func() { n.Boot("relay-0") })
		if code, body := addCheckpoint(n, 0, nil, log.Sign(100).Note); code != http.StatusOK {
			t.Errorf("got %d %q", code, body)
		}
	})
}

func TestPollenCarriesAQuorumAndKeepsUp(t *testing.T) {
	for name, quirks := range map[string][]simlog.Quirk{"growing": nil, "signed anew for each poll": {simlog.Frozen, simlog.ResignTimestamp}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000, Rate: 5, Timestamped: true})
				log.Set(quirks...)
				n := sim.New(t, 4, 7, sim.Log{Log: log, HeadsPerHour: 3600})
				n.BootAll()
				n.Crash("auditor-3")
				time.Sleep(30 * time.Second)
				for _, name := range n.Names(directory.Relay) {
					grains := n.Node(name).Relay.Pollen().Grains
					if len(grains) != 1 || !quorumOf(t, n, 3).Met(grains[0].Head, grains[0].Note) {
						t.Fatalf("%s has no cosigned pollen: %v", name, grains)
					}
					if size := grains[0].Head.Size(); size < log.Size()-5*8 {
						t.Errorf("%s hands out size %d of %d", name, size, log.Size())
					}
				}
			})
		})
	}
}

func isTwin(h head.Head, line, twin string) bool {
	tree := reference.Tree{Origin: h.Origin(), Size: uint64(h.Size()), Root: [32]byte(h.Tree().Hash)}
	return reference.Head{Tree: tree}.IsMLDSATwin(line, twin, []string{head.NewCosigner("auditor-0", hosttest.Key("auditor-0")).MLDSAKey()})
}
