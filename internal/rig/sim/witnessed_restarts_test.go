package sim_test

import (
	"net/http"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/kv"
)

func TestNeitherReplaysNorAHeadFarAheadStopThePollenOfAWitnessedLog(t *testing.T) {
	for name, sizes := range map[string][2]int64{"replays": {100, 300}, "far ahead": {90_000, 90_001}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := unpolledWorldAtRest(t)
				w.Traffic(w.relays, 60)
				w.becomesPollen(log, 500)
				for _, auditor := range w.auditors {
					w.Boot(auditor)
					time.Sleep(10 * time.Second)
				}
				for size := sizes[0]; size < sizes[1]; size++ {
					w.Node(w.auditors[0]).Auditor.Judge.Publish(w.Open(log.Sign(size).Note))
				}
				time.Sleep(5 * time.Second)
				w.becomesPollen(log, 600)
			})
		})
	}
}

func TestRefusedHeadsReachEveryAuditorThoughTheirsStopsAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		called, fork := w.auditors[0], log.Fork("fork", 400)
		w.mustCosign(called, log.Branch, 500)
		time.Sleep(10 * time.Second)
		for size := int64(601); size <= 604; size++ {
			if code, _ := w.call(called, fork, 0, size); code != http.StatusConflict {
				t.Fatalf("the call gets %d", code)
			}
			time.Sleep(20 * time.Millisecond)
		}
		w.Disk(called).WriteSync(&kv.Batch{})
		w.Boot(called)
		for size := int64(601); size <= 604; size++ {
			w.held(time.Minute, fork.Sign(size))
		}
	})
}

func TestARefusedProofReachesEveryAuditorThoughItsOwnStopsAtOnce(t *testing.T) {
	showsFork := func(stopAfter time.Duration) (shown bool) {
		t.Run(stopAfter.String(), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, log := unpolledWorldAtRest(t)
				called, other, fork := w.auditors[0], w.auditors[1], log.Fork("fork", 510)
				w.mustCosign(called, log.Branch, 500)
				w.mustCosign(other, log.Branch, 500)
				time.Sleep(10 * time.Second)
				w.call(called, fork, 0, 900)
				time.Sleep(20 * time.Millisecond)
				w.call(called, fork, 450, 900)
				time.Sleep(stopAfter)
				w.Boot(called)
				time.Sleep(30 * time.Second)
				w.Crash(called)
				w.mustCosign(other, log.Branch, 700)
				time.Sleep(time.Minute)
				shown = len(w.Forks(other)) > 0
			})
		})
		return shown
	}
	if !showsFork(time.Second) {
		t.Fatal("two proofs gave two roots of size 512, and no fork is reported")
	}
	if !showsFork(0) {
		t.Error("the refused proof has stayed with the auditor that stopped")
	}
}
