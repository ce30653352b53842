package check_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/record"
)

func TestOnlyTheLossOfAllThreeHomesExcusesAnOldHead(t *testing.T) {
	// The product's ring gives these homes to the first 256 sizes of the log, among four auditors.
	const size, a, b, c, other = 50, "auditor-4", "auditor-1", "auditor-2", "auditor-3"
	type step func(r *run, head []byte)
	wipe := func(names ...string) step {
		return func(r *run, _ []byte) {
			r.wait(time.Second)
			r.strike(record.DiskLost, time.Second, names...)
		}
	}
	show := func(node string, via record.Via, verdict string) step {
		return func(r *run, head []byte) {
			r.wait(time.Second)
			r.Sighting(record.Sighting{Node: node, At: r.now, Via: via, Verdict: verdict, Refs: []record.Ref{r.Ref(head)}})
		}
	}
	handIn := func(relay string) step {
		return func(r *run, head []byte) {
			r.handIn(relay, head)
			r.visitors(relay, 49)
		}
	}
	stagger := func(r *run, _ []byte) {
		for _, name := range []string{a, b, c} {
			r.wait(time.Second)
			r.Fault(record.Fault{Node: name, Kind: record.DiskLost, From: r.now, To: r.now.Add(3 * time.Second)})
		}
	}
	crash := func(r *run, _ []byte) {
		r.wait(time.Second)
		r.Fault(record.Fault{Node: c, Kind: record.Down, From: r.now, To: r.now.Add(time.Minute)})
	}
	fork := func(r *run, head []byte) { r.Fork(record.Fork{Name: "victim", Victim: r.Ref(head), Common: 10}) }
	rival := func(r *run, _ []byte) { fork(r, r.log.Fork("victim", 10).Sign(size).Note) }
	tag := func(r *run, head []byte) { r.Tag(head, record.TagBackdated) }
	probe := func(r *run, head []byte) { r.Tag(head, record.TagPrivate) }
	alone := func(r *run, head []byte) { r.handIn("relay-1", head) }
	crowd := func(r *run, _ []byte) {
		r.wait(2 * time.Second)
		r.visitors("relay-1", 49)
	}
	linger := func(r *run, _ []byte) { r.wait(10 * time.Second) }
	outage := func(r *run, _ []byte) { r.strike(record.Paused, 20*time.Second, other) }
	pollen := func(size int64) step {
		return func(r *run, _ []byte) { r.see("relay-7", record.ViaPollen, r.log.Sign(size).Note) }
	}
	ticket := func(state string) step {
		return func(r *run, head []byte) {
			r.Fate(record.Fate{Relay: "relay-1", Head: r.Ref(head), At: r.now, State: state})
		}
	}
	restart := func(r *run, _ []byte) { r.strike(record.Down, time.Second, "relay-1") }
	proof := ticket("consistent")
	handed, kept, all := handIn("relay-1"), show(a, record.ViaHeads, "consistent"), wipe(a, b, c)
	unjudged := show(other, record.ViaFeed, "unresolved")

	for _, s := range []struct {
		name    string
		excused bool
		steps   []step
	}{
		{"all three at once", true, []step{handed, kept, all}},
		{"before any look-up, with a proof for its client", true, []step{handed, all, proof}},
		{"before anyone showed it consistent", false, []step{handed, all}},
		{"only held, says its ticket", false, []step{handed, ticket("held"), all}},
		{"still waiting long after", false, []step{handed, all, linger, ticket("waiting")}},
		{"its client gave up before", true, []step{handed, ticket("waiting"), all}},
		{"its ticket was lost in a crash", true, []step{handed, all, restart, ticket("")}},
		{"its ticket was lost for no reason", false, []step{handed, all, ticket("")}},
		{"at overlapping times", true, []step{handed, kept, stagger}},
		{"unresolved, then proven", true, []step{handed, unjudged, kept, all}},
		{"proven, and still unresolved elsewhere", true, []step{handed, kept, unjudged, all}},
		{"found through an auditor on another branch", true, []step{handed, show(other, record.ViaHeads, "unresolved"), all, proof}},
		{"the rig's probe", true, []step{probe, handed, kept, all}},
		{"seen long before", true, []step{handed, kept, linger, all}},
		{"older than the first pollen", true, []step{pollen(size + 1), handed, kept, all}},
		{"signed since the first pollen", false, []step{pollen(size - 1), pollen(size + 1), handed, kept, all}},
		{"still waiting for its crowd", false, []step{alone, all, crowd, proof}},
		{"long overdue at its homes", false, []step{handed, linger, all, proof}},
		{"held up by a fault", true, []step{handed, outage, all, proof}},
		{"overdue before a fault", false, []step{handed, linger, linger, outage, all, proof}},
		{"overdue after a fault", false, []step{handed, outage, linger, all, proof}},
		{"long without a crowd", true, []step{alone, linger, crowd, all, proof}},
		{"first shown after the loss", false, []step{handed, all, show(other, record.ViaHeads, "unresolved"), proof}},
		{"one home is spared", false, []step{handed, kept, wipe(a, b, other)}},
		{"one home only crashes", false, []step{handed, kept, crash, wipe(a, b)}},
		{"one after another", false, []step{handed, kept, wipe(a, b), wipe(c)}},
		{"before the hand-in", false, []step{all, handed, kept}},
		{"found after the loss", false, []step{handed, all, kept}},
		{"handed in again", false, []step{handed, kept, all, handIn("relay-2")}},
		{"a fork", false, []step{fork, handed, all, proof}},
		{"a fork's rival", false, []step{rival, handed, kept, all}},
		{"a tag", false, []step{tag, handed, kept, all}},
		{"unresolved", false, []step{handed, unjudged, all}},
		{"on an auditor's feed", false, []step{handed, show(a, record.ViaFeed, "consistent"), all}},
		{"published as conflicting", false, []step{handed, kept, show(other, record.ViaFeed, "conflicting"), all}},
		{"on a relay's feed", false, []step{handed, kept, show("relay-7", record.ViaFeed, ""), all}},
	} {
		t.Run(s.name, func(t *testing.T) {
			r := newRun(t)
			for rank := 1; rank <= 4; rank++ {
				r.Node(record.Node{Name: fmt.Sprint("auditor-", rank), Role: record.Auditor, Rank: rank})
			}
			head := r.log.Sign(size).Note
			for _, step := range s.steps {
				step(r, head)
			}
			r.wait(pastDeadline)
			r.Lookup(record.Lookup{Node: other, Head: r.Ref(head), Asked: r.now})
			for _, auditor := range []string{a, b, c, other} {
				r.Sighting(record.Sighting{Node: auditor, At: r.now, Via: record.ViaHeads, Final: true, Refs: []record.Ref{r.Ref(r.log.Head().Note)}})
			}

			report := r.check()
			durable := report.Promises[0]
			counted := strings.Contains(durable.String(), "1 not judged: honest old head whose three homes")
			if counted != s.excused || (durable.State == check.Violated) == s.excused {
				t.Errorf("want excused to be %v:\n%v", s.excused, durable)
			}
			for _, v := range report.Rules {
				if s.excused && v.State == check.Violated && strings.HasPrefix(v.Name, "an acknowledged head is found") {
					t.Error(v)
				}
			}
		})
	}
}
