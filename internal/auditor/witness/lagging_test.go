package witness_test

import (
	"encoding/base64"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// cosignedAt reads the time of a note's last cosignature.
func cosignedAt(note []byte) time.Time {
	words := strings.Fields(string(note))
	return time.Unix(int64(binary.BigEndian.Uint64(must.Get(base64.StdEncoding.DecodeString(words[len(words)-1]))[4:])), 0)
}

func TestPollenFollowsAURLThatLagsBehindWitnessCalls(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1000})
				n := sim.New(t, 4, 1, sim.Log{Log: log, HeadsPerHour: 3600})
				n.BootAll()
				time.Sleep(10 * time.Second)
				const step, lead = 50, 127
				witnessedAt := map[int64]time.Time{}
				for range 30 {
					witnessed := log.Size() + lead
					expectCosigned(t, n, log.Branch, witnessed)
					witnessedAt[witnessed] = time.Now()
					time.Sleep(3 * time.Second)
					log.Grow(step)
					time.Sleep(7 * time.Second)
					grain := n.Node("relay-0").Relay.Pollen().Grains[0]
					for size, at := range witnessedAt {
						if size > grain.Head.Size() && cosignedAt(grain.Note).After(at) {
							t.Fatalf("size %d is cosigned as the largest after size %d", grain.Head.Size(), size)
						}
					}
					if latest := latestCosigned(n, log).Size(); latest != witnessed {
						t.Fatalf("the latest cosigned size is %d after size %d", latest, witnessed)
					}
				}
				if size := pollenSize(n); size < log.Size()-10*step {
					t.Errorf("the pollen has size %d of %d", size, log.Size())
				}
			})
		})
	}
}

func TestPollenFollowsALaggingURLThoughTheCallsPassTheTipBy(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1000})
				n := sim.New(t, 4, 1, sim.Log{Log: log, HeadsPerHour: 36_000})
				n.BootAll()
				const step, lead = 7, 59
				for second := range 120 {
					log.Grow(step)
					if time.Sleep(time.Second); second > 15 {
						expectCosigned(t, n, log.Branch, log.Size()+lead)
					}
				}
				if tip := n.Status(subject).Logs[0].Size; tip > log.Size() {
					t.Fatalf("the calls have moved the tip to %d", tip)
				}
				if size := pollenSize(n); size < log.Size()-30*step {
					t.Errorf("the pollen has size %d of %d", size, log.Size())
				}
			})
		})
	}
}

// The served sizes are round, so that the proofs of the calls give their roots.
func TestARestartBackdatesNoCosignature(t *testing.T) {
	for name, c := range map[string]struct {
		calls, served int64
		isPledged     bool
	}{
		"passed by a middle call":        {3, 1152, true},
		"passed by the last call":        {3, 1280, true},
		"more calls than a pledge names": {30, 3584, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
				n := sim.New(t, 3, 1, sim.Log{Log: log, HeadsPerHour: 3600})
				n.BootAll()
				n.Within(time.Minute, "there is pollen", func() bool { return pollenSize(n) == 1000 })
				calledAt, last := map[int64]time.Time{}, 1000+100*c.calls
				for size := int64(1100); size <= last; size += 100 {
					calledAt[size] = time.Now().Truncate(time.Second)
					expectCosigned(t, n, log.Branch, size)
					time.Sleep(4 * time.Second)
				}
				n.Boot(subject)
				log.Grow(c.served - log.Size())
				if time.Sleep(time.Minute); pollenSize(n) == c.served {
					at, passed := cosignedAt(n.Node("relay-0").Relay.Pollen().Grains[0].Note), calledAt[c.served/100*100+100]
					if at.Sub(passed).Abs() > time.Second {
						t.Errorf("it is cosigned as the largest at %v, and was passed at %v", at, passed)
					}
				} else if c.isPledged {
					t.Errorf("the pollen has size %d", pollenSize(n))
				}
				log.Grow(last - log.Size())
				n.Within(time.Minute, "the pollen goes on", func() bool { return pollenSize(n) == last })
			})
		})
	}
}
