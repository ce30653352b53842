package check_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// BenchmarkFullSize checks 400 relays and 80 auditors that all list 5,000
// heads, of which 100 are forks.
func BenchmarkFullSize(b *testing.B) {
	log := simlog.New(simlog.Config{Origin: origin})
	r := &record.Record{End: time.Now(), Blobs: map[record.Ref][]byte{}, Logs: []record.Log{{Origin: origin, Keys: []string{log.Key()}}}}
	var refs []record.Ref
	for size := int64(1); size <= 5000; size++ {
		note := log.Sign(size).Note
		if size%50 == 1 {
			note = log.Fork(fmt.Sprint(size), size-1).Sign(size).Note
			r.Forks = append(r.Forks, record.Fork{Victim: record.RefOf(note), Common: size - 1, Unprovable: true})
		}
		ref := record.RefOf(note)
		r.Blobs[ref], refs = note, append(refs, ref)
		r.Outcomes = append(r.Outcomes, record.Outcome{Relay: "100", Head: ref, Sent: r.End, Status: record.Durable})
	}
	r.Visits = []record.Visits{{Relay: "100", From: r.End, To: r.End, Busy: true}}
	for i := range 480 {
		node := record.Node{Name: fmt.Sprint(i), Role: record.Relay}
		if i < 80 {
			node.Role = record.Auditor
		}
		r.Nodes = append(r.Nodes, node)
		r.Sightings = append(r.Sightings, record.Sighting{Node: node.Name, At: r.End, Via: record.ViaFeed, Refs: refs})
	}
	for b.Loop() {
		if report := check.Run(r, check.Options{}); !report.OK() || len(report.Forks) != 100 {
			b.Fatal(report)
		}
	}
}
