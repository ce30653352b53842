package check_test

import (
	"encoding/base64"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// otherLog declares a second log, and hands in one of its heads with a crowd.
func (r *run) otherLog(l record.Log) (head []byte) {
	log := simlog.New(simlog.Config{Origin: "other.test", Size: logSize})
	l.Origin, l.Keys = "other.test", []string{log.Key()}
	r.Log(l)
	head = log.Sign(50).Note
	r.handIn("relay-1", head)
	r.visitors("relay-1", 49)
	return head
}

func (r *run) judges(auditor string, via record.Via, verdict string, head []byte) {
	r.Sighting(record.Sighting{Node: auditor, At: r.now, Via: via, Verdict: verdict, Refs: []record.Ref{r.Ref(head)}})
}

func TestUnresolvedHeadsMustReachEveryAuditor(t *testing.T) {
	dark := func(oneIn uint32, then func(r *run, head []byte)) func(*run) {
		return func(r *run) {
			head := r.otherLog(record.Log{Withholds: true, FollowOneIn: oneIn})
			r.judges("auditor-1", record.ViaFeed, "unresolved", head)
			then(r, head)
		}
	}
	second := func(via record.Via, verdict string) func(*run, []byte) {
		return func(r *run, head []byte) { r.judges("auditor-2", via, verdict, head) }
	}
	nothing := func(*run, []byte) {}
	tellAll(t, []story{
		{"at both", nil, dark(1, second(record.ViaFeed, "unresolved"))},
		{"at one", []string{spreads}, dark(1, nothing)},
		{"the other only finds it", []string{spreads}, dark(1, second(record.ViaHeads, "unresolved"))},
		{"proven meanwhile", nil, dark(1, second(record.ViaHeads, "consistent"))},
		{"outside the sample", nil, dark(1<<31, nothing)},
	})
}

func TestNoLogsHeadsAreOutsideTheFirstPromise(t *testing.T) {
	leaves := func(after time.Duration) func(*run) {
		return func(r *run) {
			r.otherLog(record.Log{Transient: true})
			r.Log(record.Log{Origin: "other.test", Left: r.now.Add(after)})
		}
	}
	tag := func(size int64) func(*run) {
		return func(r *run) {
			r.flood()
			r.report()
			r.log.Grow(10)
			r.handIn("relay-1", r.log.Sign(size).Note)
			for range 49 {
				r.handIn("relay-1", r.log.Sign(logSize).Note)
			}
		}
	}
	lost := []string{"1."}
	tellAll(t, []story{
		{"over its budget", lost, func(r *run) { r.otherLog(record.Log{SignsPerHour: 1000}) }},
		{"reported, and a public head covers it", nil, tag(50)},
		{"reported, and none does", lost, tag(logSize + 1)},
		{"it joined late", lost, func(r *run) { r.otherLog(record.Log{Transient: true}) }},
		{"it left long after", lost, leaves(time.Minute)},
		{"it left at once", nil, leaves(time.Second)},
		{"folded, they say, but never seen", lost, func(r *run) { r.otherLog(record.Log{Folds: true}) }},
	})
}

func TestARunThatOutlastsTheWindowMustFold(t *testing.T) {
	ends := func(found bool) func(*run) {
		return func(r *run) {
			head := r.otherLog(record.Log{Folds: true})
			r.judges("auditor-1", record.ViaHeads, "consistent", head)
			r.wait(time.Minute)
			r.Lookup(record.Lookup{Node: "auditor-1", Head: r.Ref(head), Asked: r.now, Found: found})
			r.Sighting(record.Sighting{Node: "auditor-1", At: r.now, Via: record.ViaHeads, Final: true, Refs: []record.Ref{r.Ref(r.log.Head().Note)}})
		}
	}
	const folds = "covered heads are dropped"
	tellAll(t, []story{
		{"a covered head", nil, ends(false)},
		{"none", []string{folds}, ends(true)},
	})
}

func TestNoFaultExcusesTheEndOfAReport(t *testing.T) {
	across := func(kind record.FaultKind, before, after record.Status, setUp func(*run)) func(*run) {
		return func(r *run) {
			setUp(r)
			r.wait(time.Second)
			before.Node, before.Origin, before.At = "auditor-1", origin, r.now
			r.Status(before)
			r.wait(time.Minute)
			r.strike(kind, time.Second, "auditor-1")
			r.works("auditor-1")
			after.Node, after.Origin, after.At = "auditor-1", origin, r.now
			r.Status(after)
		}
	}
	tagged := func(r *run) {
		r.flood()
		r.report()
	}
	forked := func(r *run) {
		for size := int64(150); size < 152; size++ {
			victim := r.log.Fork("victim", 120).Sign(size)
			r.Fork(record.Fork{Victim: r.Ref(victim.Note), Common: 120})
			r.handIn("relay-1", victim.Note)
			r.visitors("relay-1", 49)
			for _, auditor := range auditors {
				r.see(auditor, record.ViaForks, r.evidence(victim, r.log.Root(size)))
			}
		}
	}
	takenBack, reported := []string{"a ready auditor never"}, record.Status{OverBudget: true}
	tellAll(t, []story{
		{"a stepped clock", takenBack, across(record.ClockWrong, reported, record.Status{}, tagged)},
		{"a lost disk", takenBack, across(record.DiskLost, reported, record.Status{}, tagged)},
		{"half of the forks", takenBack, across(record.DiskLost, record.Status{Forks: 2}, record.Status{Forks: 1}, forked)},
		{"fewer pieces for the same forks", nil, across(record.DiskLost, record.Status{Forks: 3}, record.Status{Forks: 2}, forked)},
	})
}

func TestOnlyAHeadThatCanHaveBeenFoldedMayBeGone(t *testing.T) {
	const window = 15 * time.Second
	sampled, outside := record.Log{Folds: true, Window: window}, record.Log{Folds: true, Window: window, FollowOneIn: 1 << 31}
	long := record.Log{Folds: true, Window: time.Hour}
	dark := record.Log{Folds: true, Window: window, Withholds: true, Dark: time.Now().Add(-time.Hour)}
	justDark := dark
	justDark.Dark = time.Now().Add(-window)
	gone := func(l record.Log, meanwhile func(r *run, head []byte)) func(*run) {
		return func(r *run) {
			head := r.otherLog(l)
			covered := simlog.New(simlog.Config{Origin: "other.test", Size: logSize}).Sign(60).Note // The run has to fold some head.
			r.judges("auditor-1", record.ViaHeads, "consistent", covered)
			meanwhile(r, head)
			r.wait(time.Minute)
			r.Lookup(record.Lookup{Node: "auditor-1", Head: r.Ref(head), Asked: r.now})
			r.Lookup(record.Lookup{Node: "auditor-1", Head: r.Ref(covered), Asked: r.now})
			for _, auditor := range auditors {
				r.Sighting(record.Sighting{Node: auditor, At: r.now, Via: record.ViaHeads, Final: true, Refs: []record.Ref{r.Ref(r.log.Head().Note)}})
			}
		}
	}
	ticket := func(state string) func(*run, []byte) {
		return func(r *run, head []byte) {
			r.strike(record.Down, time.Second, "relay-1")
			r.works("relay-1")
			r.Fate(record.Fate{Relay: "relay-1", Head: r.Ref(head), At: r.now, State: state})
		}
	}
	unresolved := func(r *run, head []byte) {
		for _, auditor := range auditors {
			r.judges(auditor, record.ViaFeed, "unresolved", head)
		}
	}
	proven := func(r *run, head []byte) {
		unresolved(r, head)
		r.judges("auditor-1", record.ViaHeads, "consistent", head)
	}
	rootStays := func(before func(*run, []byte), spoil func(*record.Root)) func(*run, []byte) {
		return func(r *run, head []byte) {
			before(r, head)
			lines := strings.Split(string(head), "\n")
			root := record.Root{Node: "auditor-2", Origin: lines[0]}
			root.Size, _ = strconv.ParseUint(lines[1], 10, 64)
			root.Hash, _ = base64.StdEncoding.DecodeString(lines[2])
			spoil(&root)
			r.Root(root)
		}
	}
	unwatched := func(d time.Duration) func(*run, []byte) {
		return func(r *run, head []byte) {
			ticket("")(r, head)
			r.Lookup(record.Lookup{Node: "auditor-2", Head: r.Ref(head), Asked: r.now, Unwatched: d})
		}
	}
	intact := func(*record.Root) {}
	const notFound = "an acknowledged head is found"
	lost, dropped := []string{"1."}, []string{"1.", spreads, notFound}
	tellAll(t, []story{
		{"its ticket had a proof", nil, gone(sampled, ticket("consistent"))},
		{"its ticket was lost, and no look-up found it", lost, gone(sampled, ticket(""))},
		{"the same in a dark log", lost, gone(dark, ticket(""))},
		{"the same, but it may have been handed in a window before", nil, gone(outside, ticket(""))},
		{"a dark log never proved it", dropped, gone(dark, unresolved)},
		{"an auditor keeps its root", nil, gone(dark, rootStays(unresolved, intact))},
		{"another root", dropped, gone(dark, rootStays(unresolved, func(r *record.Root) { r.Hash[0]++ }))},
		{"that root at another size", dropped, gone(dark, rootStays(unresolved, func(r *record.Root) { r.Size++ }))},
		{"its root, but the head never came", lost, gone(dark, rootStays(ticket(""), intact))},
		{"its root, and no look-up was answered for a window", nil, gone(sampled, rootStays(unwatched(window), intact))},
		{"its root, but look-ups would have seen it", lost, gone(sampled, rootStays(unwatched(window/2), intact))},
		{"no look-up was answered, and no root is left", lost, gone(sampled, unwatched(window))},
		{"its root, but within the window", []string{"1.", notFound}, gone(long, rootStays(proven, intact))},
		{"the proofs of other heads were still to be folded", nil, gone(justDark, unresolved)},
		{"a dark log had proved it", nil, gone(dark, proven)},
		{"younger than the window", []string{"1.", notFound}, gone(long, proven)},
	})
}

func TestTheEvidenceOfItsRivalShowsThatAHeadWasFolded(t *testing.T) {
	rivalOf := func(size int64, dark time.Time) func(*run) {
		return func(r *run) {
			log := simlog.New(simlog.Config{Origin: "other.test", Size: logSize})
			r.Log(record.Log{Origin: "other.test", Keys: []string{log.Key()}, Folds: true, Window: time.Minute, Dark: dark})
			victim := log.Fork("victim", 120).Sign(150)
			r.Fork(record.Fork{Victim: r.Ref(victim.Note), Common: 120})
			r.handIn("relay-1", log.Sign(size).Note)
			r.handIn("relay-1", victim.Note)
			r.visitors("relay-1", 49)
			for _, auditor := range auditors {
				r.see(auditor, record.ViaForks, toJSON(r.t, map[string]any{
					"origin": "other.test", "heads": []string{string(victim.Note), string(log.Head().Note)}, "size": victim.Size,
					"roots": []simlog.Hash{victim.Root, log.Root(150)}, "proofs": [][]simlog.Hash{{}, log.Proof(150, logSize)},
				}))
			}
		}
	}
	longAgo := time.Unix(1, 0)
	tellAll(t, []story{
		{"of its size", nil, rivalOf(150, longAgo)},
		{"of another", []string{"1."}, rivalOf(149, longAgo)},
		{"of a live log", []string{"1."}, rivalOf(150, time.Time{})},
	})
}
