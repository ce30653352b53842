package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestDemo(t *testing.T) {
	temporary := t.TempDir()
	command := exec.CommandContext(t.Context(), must.Get(os.Executable()), "demo")
	command.Dir, command.Env = t.TempDir(), append(os.Environ(), "TMPDIR="+temporary)
	output, err := command.CombinedOutput()
	if err != nil || strings.Count(string(output), "proves the fork") != 3 || !strings.Contains(string(output), "Exposure time") {
		t.Fatalf("%v\n%s", err, output)
	}
	if left := must.Get(filepath.Glob(filepath.Join(temporary, "*"))); len(left) > 0 {
		t.Errorf("the demo left %v", left)
	}
}

func TestForksOfEverySizeAreProven(t *testing.T) {
	w := newWorld(t, 7, 3)
	quietRelay := w.Relays[6]
	w.traffic(w.Relays[:6]...)
	size := w.log.Grow(500).Size
	w.awaitMirrors()

	same := w.log.Fork("same", size-1).Sign(size)
	smaller := w.log.Fork("smaller", size-200).Sign(size - 150)
	larger := w.log.Fork("larger", size-1).Sign(size + 40)
	old := w.log.Fork("old", 1<<29-3).Sign(1 << 29)
	alone := w.log.Fork("alone", size-2).Sign(size - 1)
	for i, h := range []simlog.Head{same, smaller, larger, old} {
		w.acknowledged(w.newClient(), w.Relays[i], h)
	}
	w.acknowledged(w.newClient(), quietRelay, alone)
	for _, h := range []simlog.Head{same, smaller, old, alone} {
		w.awaitProof(h)
	}
	w.awaitVerdict(larger, api.Unresolved)
	w.log.Grow(100)
	w.awaitProof(larger)
}

// No mirror has the forks' sizes, so only the log can show that they are forks.
func TestOldForksAreProvenBehindAFloodOfOldHeadsAndARestart(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.traffic(w.Relays...)
	origin, common := w.Relays[0], w.log.Size()/2
	size := common
	nextSize := func() int64 {
		size += 1001
		return size
	}
	for _, relay := range w.Relays {
		var replays [][]byte
		for range api.MaxHeads {
			replays = append(replays, w.log.Sign(nextSize()).Note)
		}
		w.await(relay.Name+" takes the replays", func() bool {
			_, err := w.As(w.newClient(), relay).Submit(t.Context(), replays)
			return err == nil
		})
	}
	origin.Kill()
	w.restart(origin)
	var forks []simlog.Head
	for range 6 {
		forks = append(forks, w.log.Fork("victim", common).Sign(nextSize()))
		w.acknowledged(w.newClient(), origin, forks[len(forks)-1])
	}
	w.awaitProofs(forks)
}

func TestForkIsProvenAfterItsLogGoesDark(t *testing.T) {
	w := newWorld(t, 4, 2)
	size := w.log.Grow(500).Size
	w.awaitMirrors()
	w.traffic(w.Relays...)
	w.log.Set(simlog.Dark)
	victim := w.log.Fork("victim", size-200).Sign(size - 150)
	w.acknowledged(w.newClient(), w.Relays[0], victim)
	w.awaitProof(victim)

	// An auditor that returns with an empty disk knows the fork before it answers.
	auditor := w.Auditors[0]
	auditor.Kill()
	wipe(auditor)
	w.restart(auditor)
	if _, err := auditor.EvidenceAgainst(t.Context(), w.Directory.Logs(), w.open(victim)); err != nil {
		t.Error(err)
	}
}

func TestClientLetsGoOfHonestHeadsOnly(t *testing.T) {
	w := newWorld(t, 4, 3)
	w.traffic(w.Relays...)
	honest, forked := w.open(w.log.Grow(10)), w.open(w.log.Fork("victim", w.log.Size()-5).Sign(w.log.Size()))
	w.log.Grow(10)
	config := client.Config{
		Logs: w.Directory.Logs(), Relays: w.As(w.newClient(), w.Relays...), Auditors: w.Quorum, StateFile: filepath.Join(w.dir, "state"),
	}
	c := must.Get(client.Open(config))
	must.Do(c.Add(honest))
	must.Do(c.Add(forked))
	w.await("the client lets the honest head go", func() bool {
		_, _ = c.Pollinate(t.Context())
		return len(c.Held()) < 2
	})
	for range 2 * len(w.Relays) {
		_, _ = c.Pollinate(t.Context())
		time.Sleep(timing.Tick)
	}
	must.Do(c.Close())
	c = must.Get(client.Open(config))
	defer c.Close()
	if held := c.Held(); len(held) != 1 || held[0].Head.ID() != forked.ID() {
		t.Errorf("the client holds %v, want the forked head alone", held)
	}
}
