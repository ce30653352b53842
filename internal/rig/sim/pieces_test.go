package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// pairAt has an auditor set two heads of one size against each other.
func (w *world) pairAt(name string, first, second head.Head) {
	_, e := evidence.Judge(first, second, evidence.Link{})
	w.Node(name).Auditor.Judge.Report(e)
}

func TestANewDiskThatPairsRivalsAnotherWayIsReadyOnlyWithAsMuchEvidence(t *testing.T) {
	for what, c := range map[string]struct{ shown, remade []string }{
		"one piece takes a key and turns another round":   {[]string{"ba", "ac"}, []string{"ab"}},
		"the new pieces link the heads of an old one":     {[]string{"ab", "ca", "bd"}, []string{"ab", "bc"}},
		"a new piece leaves the first head by key out":    {[]string{"ab", "cd"}, []string{"ab", "ca"}},
		"two new pieces have the heads of three old ones": {[]string{"dc", "ac", "bd"}, []string{"db", "ac"}},
	} {
		t.Run(what, func(t *testing.T) {
			simulate(t, func(t *testing.T) { pairAnotherWay(t, c.shown, c.remade) })
		})
	}
}

// pairAnotherWay takes pieces as two letters, each for a head.
func pairAnotherWay(t *testing.T, shown, remade []string) {
	w, log := oldWorld(t, 3, 3, simlog.Tiles)
	w.startBusy()
	log.Set(simlog.Dark)
	name, heads := w.auditors[0], map[byte]head.Head{}
	for _, pair := range shown {
		for _, victim := range []byte(pair) {
			heads[victim] = w.Open(signOld(log.Fork(string(victim), 993), 1000).Note)
		}
		// An auditor that got the heads before the piece would pair them its own way.
		w.Net.Partition(func(string, string) bool { return true })
		for _, auditor := range w.auditors {
			w.pairAt(auditor, heads[pair[0]], heads[pair[1]])
		}
		w.Net.Partition(nil)
		time.Sleep(20 * time.Second)
	}
	before := w.logStatus(name).Forks
	w.Net.Partition(func(from, to string) bool { return from == name || to == name })
	w.wipe(name)
	for _, pair := range remade {
		w.pairAt(name, heads[pair[0]], heads[pair[1]])
	}
	w.Net.Partition(nil)
	for began, ready := time.Now(), false; !ready; {
		time.Sleep(time.Millisecond)
		if ready = w.answersReady(name); time.Since(began) > time.Minute {
			t.Fatalf("it is not ready: %q", w.Status(name).Problem)
		}
		if w.Node(name).Auditor.Judge.CaughtUp() && w.logStatus(name).Forks < before {
			t.Fatalf("it counted %d forks, and now %d", before, w.logStatus(name).Forks)
		}
	}
	for victim, h := range heads {
		if !w.Proves(name, h) {
			t.Errorf("no piece has the head %c", victim)
		}
	}
}
