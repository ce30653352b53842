package custody

import (
	"context"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestThreeRelaysAreReplacedAsSoonAsTheyAreReadyWithNoAuditorsHelp(t *testing.T) {
	simulate(t, 3, func(w *world) {
		heads, ring := w.acknowledged(first, 3), w.ring(first)
		replace := func(gone, added []string, auditors ...directory.Node) {
			d := w.Amend(func(spec *directory.Spec) {
				spec.Nodes = slices.DeleteFunc(slices.Clone(spec.Nodes), func(n directory.Node) bool { return slices.Contains(gone, n.Name) })
				for _, name := range added {
					spec.Nodes = append(spec.Nodes, hosttest.Node(name, directory.Relay))
				}
				spec.Nodes = append(spec.Nodes, auditors...)
			})
			w.crash(gone...)
			for _, auditor := range auditors {
				w.Start(auditor.Name, func(env host.Env) func(context.Context) { AnswerProbes(env); return nil })
			}
			w.offer(d, namesOf(d.Relays())...)
			w.start(added...)
			for limit := time.Now().Add(5 * lease); slices.ContainsFunc(namesOf(d.Relays()), func(name string) bool { return w.problem(name) != "" }); {
				if time.Sleep(time.Second); time.Now().After(limit) {
					w.t.Fatal("a relay stays unready")
				}
			}
		}
		w.crash("auditor-0")
		replace([]string{first, ring[0]}, []string{"relay-3", "relay-4"}, hosttest.Node("auditor-1", directory.Auditor))
		replace(ring[1:], []string{"relay-5"})
		time.Sleep(3 * lease)
		w.checkNotLost(heads)
	})
}

func TestTheLastCopyAmongThreeRelaysIsOpenedThoughAuditorsReachItsWipedOwner(t *testing.T) {
	simulate(t, 3, func(w *world) {
		ring, heads := w.ring(first), w.acknowledged(first, 1)
		w.wipe(first, ring[0])
		w.Net.Partition(func(from, to string) bool { return from == first && to == ring[1] || from == ring[1] && to == first })
		w.start(first)
		time.Sleep(3 * lease)
		w.checkNotLost(heads)
	})
}
