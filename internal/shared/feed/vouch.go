package feed

import (
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// copies is how many auditors' disks have whatever got a receipt.
const copies = 3

// standing is this node's word on its own knowledge.
func (f *Feed) standing() Standing {
	s := Standing{Blank: f.isBlank(), Ready: f.ready.isDone()}
	if s.Blank && !f.options.Auditor && !f.Lags() {
		s.NewDisk = f.ready.diskName
	}
	if s.Current = s.Ready && !s.Blank && f.options.Auditor; !s.Current {
		return s
	}
	f.ready.mu.Lock()
	s.Age = time.Since(f.ready.confirmed)
	f.ready.mu.Unlock()
	// Being level with enough others to make a majority is as good as an inquiry.
	ages, majority := []time.Duration{0}, len(f.env.Directory.Get().Auditors())/2+1
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.links {
		if l.level {
			ages = append(ages, clock.Now().Sub(l.LastHeard))
		}
	}
	if slices.Sort(ages); len(ages) >= majority {
		s.Age = min(s.Age, ages[majority-1])
	}
	return s
}

// isLevel reports whether a polled auditor is ready and has nothing more to give. The poll may
// bring only its own blocks, so the evidence that it has from others is compared too.
func (f *Feed) isLevel(name string, page Page) bool {
	ours := f.evidenceDigest()
	f.mu.Lock()
	last := f.compared[name]
	f.mu.Unlock()
	if page.Evidence != ours && (last.theirs != page.Evidence || last.theirs == last.ours) {
		return false
	}
	if !f.HasVitals() { // The visits may all be busy with a snapshot.
		f.ready.hear(f.ready.vitals, name, page)
	}
	return !page.More && page.Standing.Ready && !page.Standing.Blank && !f.shelf.lacksAny(page.Gone)
}

// mustVouch reports whether another auditor is starting, and no majority is ready to speak for it.
func (f *Feed) mustVouch() bool {
	ready, starting := 1, 0
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.links {
		count(&ready, l.Connected && l.ready)
		count(&starting, l.Connected && !l.ready)
	}
	return starting > 0 && 2*ready <= len(f.env.Directory.Get().Auditors())
}

// tally counts a group of peers by what is known of them.
type tally struct{ all, heard, withDisk, withKnownDisk, ready, current, foreign, pending int }

func count(n *int, yes bool) {
	if yes {
		*n++
	}
}

func (f *Feed) tally(group []string, heard map[string]Standing, patient bool) (t tally) {
	foreign := peer.Foreign(f.env.Net)
	f.ready.mu.Lock()
	heard, tried := maps.Clone(heard), maps.Clone(f.ready.tried)
	f.ready.mu.Unlock()
	for _, name := range group {
		standing, isHeard := heard[name]
		answers, isTried := tried[name]
		t.all++
		count(&t.heard, isHeard)
		count(&t.withDisk, isHeard && !standing.Blank)
		count(&t.withKnownDisk, standing.Blank && f.knowsDisk(name, standing))
		count(&t.ready, standing.Ready && (!standing.Blank || !f.isAuditor(name)))
		count(&t.current, standing.Current)
		count(&t.foreign, slices.Contains(foreign, name))
		// An auditor that answers is waited for. A relay may be stalling on purpose.
		count(&t.pending, !isHeard && (answers && f.isAuditor(name) || patient && (answers || !isTried)))
	}
	return t
}

// auditorCaughtUp decides from the other auditors and a sample of relays whether no fork can be missing.
// The auditors alone cannot tell: all their disks may be backups. Nor can empty disks, which look like a new
// network unless this auditor's key has been used.
func auditorCaughtUp(auditors, relays tally, blank, keyIsNew bool) bool {
	all, heard := auditors.all+1, auditors.heard+1
	switch {
	case auditors.foreign > 0:
		return false
	case auditors.current > 0:
		return true
	case auditors.pending > 0:
		return false
	case relays.pending > 0 || relays.foreign > 0 && (all < copies || 2*relays.foreign > relays.all):
		return false
	case all-heard >= copies && 2*heard <= all:
		return false
	case keyIsNew && 2*(relays.heard-relays.withDisk) > relays.all: // The network is new.
		return true
	case blank && auditors.withDisk+relays.withDisk == 0:
		return heard == all && relays.heard == relays.all
	default:
		return relaysVouch(relays)
	}
}

// relaysVouch reports whether a fork that most relays had was at one that is heard, or is nowhere.
// Any half meets any majority, but an empty relay is no part of one.
func relaysVouch(relays tally) bool {
	return 2*(relays.withDisk+relays.withKnownDisk) >= relays.all || relays.heard == relays.all
}

// relayCaughtUp asks less, since a relay must take hand-ins while no auditor can be reached.
func relayCaughtUp(auditors, relays tally, liars int) bool {
	return auditors.ready > 0 || auditors.pending == 0 && relays.pending == 0 && (relays.ready > liars || 2*relays.heard >= relays.all)
}
