package statuspage_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// Anyone may ask for the page, so its cost matters most when it is fullest.
func BenchmarkOverviewInAStorm(b *testing.B) {
	var logs []sim.Log
	for i := range 14 {
		logs = append(logs, sim.Log{Log: simlog.New(simlog.Config{Origin: fmt.Sprint("example.com/", i), Size: 1000})})
	}
	n := sim.New(b, 3, 1, logs...)
	n.BootAll()
	for _, relay := range []string{"relay-0", "relay-1", "relay-2"} {
		n.Crash(relay)
	}
	load := func(b *testing.B) {
		for b.Loop() {
			n.Request(auditor, http.MethodGet, "/", nil)
		}
	}
	b.Run("calm", load)
	var storms sync.WaitGroup
	for _, log := range logs[:2] {
		storms.Go(func() {
			for i := range ledger.MaxEvidence {
				forked := log.SignRoot(1000, head.Hash{byte(i), byte(i >> 8)}, time.Now())
				n.Node(auditor).Auditor.Judge.Publish(n.Open(forked.Note))
			}
		})
	}
	storms.Wait()
	if forks := n.Status(auditor).Logs[0].Forks; forks != ledger.MaxEvidence {
		b.Fatalf("the storm left %d forks", forks)
	}
	b.Run("two logs full", load)
}
