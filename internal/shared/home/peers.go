package home

import (
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	// lostAfter is how long a holder may be silent before it gets a stand-in.
	lostAfter = 15 * time.Second
	// shunTime is how long a relay that has failed a push is asked last.
	shunTime = 30 * time.Second
	// A stand-in offers its records to the holders once it has got none for calmTime, or else after longestLinger.
	calmTime, longestLinger = 30 * time.Second, 10 * time.Minute
	// clearingTime lets the proofs of resolved heads reach the relays.
	clearingTime = 2*postPause + time.Second
)

// peers is what this node has seen of the others.
type peers struct {
	table *peer.Table

	mu    sync.Mutex
	known map[string]*acquaintance
	// upsets counts the auditors that were found gone or were seen to have started.
	upsets uint64
	// doubts counts the events after which any holder may have what this node lacks.
	doubts uint64
	// stoodIn is when this node last took a record of others' shards, with no calm since standsSince.
	stoodIn, standsSince time.Time
	// stirred is raised when the node may need other links.
	stirred clock.Signal
}

type acquaintance struct {
	name                    string
	shunnedUntil, greetedAt time.Time
	// failed has it greeted until it answers, and mourned is set once that has counted as an upset.
	failed, mourned bool
	// reported is set if another node has lost it, until it answers here.
	reported bool
	// owed counts the pushes that it has missed.
	owed uint64
	// standsInFor is what its greetings say.
	standsInFor []string
	// last is its latest answer to a greeting, and before the one before.
	last, before welcome
	answered     time.Time
	// levelAt is when this node last had no cause to compare with it.
	levelAt time.Time
	// settledDoubts counts the doubts that came before the last comparison with it.
	settledDoubts uint64
	// greeted is the state in its last greeting. called wakes its link, and offered does so for the records that it hands back.
	greeted         uint64
	called, offered clock.Signal
}

func (p *peers) with(name string, use func(a *acquaintance)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.known[name] == nil {
		p.known[name] = &acquaintance{name: name, called: clock.NewSignal(), offered: clock.NewSignal()}
	}
	use(p.known[name])
}

func (p *peers) all(match func(a *acquaintance) bool) (names []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, a := range p.known {
		if match(a) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (p *peers) standIn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.stoodIn) >= calmTime {
		p.standsSince = time.Now()
		p.stirred.Raise()
	}
	p.stoodIn = time.Now()
}

// lingers keeps the holders that were too slow for a push from having to compare as well.
func (p *peers) lingers() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.stoodIn) < calmTime && time.Since(p.standsSince) < longestLinger
}

// lost leaves out those that still greet this node: they are only slow, and have their disks.
func (p *peers) lost() []string {
	return p.all(func(a *acquaintance) bool {
		return a.failed && (p.table.Silence(a.name) >= lostAfter || p.isConfirmedLost(a)) && time.Since(a.greetedAt) >= lostAfter
	})
}

// isConfirmedLost reports whether another node has lost a peer that is gone for this one too.
func (p *peers) isConfirmedLost(a *acquaintance) bool {
	return a.reported && a.failed && p.table.State(a.name) == peer.Gone
}

func (p *peers) isPrompt(name string) (prompt bool) {
	p.with(name, func(a *acquaintance) {
		prompt = p.table.State(name) == peer.Well && (a.shunnedUntil.IsZero() || time.Now().After(a.shunnedUntil))
	})
	return prompt
}

func (p *peers) isSure(name string) (sure bool) {
	p.with(name, func(a *acquaintance) {
		sure = !a.failed && a.last.Unsure == 0 && time.Since(a.answered) < 2*lostAfter
	})
	return sure
}

func (p *peers) owe(name string) { p.with(name, func(a *acquaintance) { a.owed++ }) }

func (p *peers) report(name string) {
	p.with(name, func(a *acquaintance) {
		if !a.reported && time.Since(a.answered) > lostAfter {
			a.reported = true
			a.called.Raise()
			p.stirred.Raise()
		}
	})
}

// fail has the peer greeted, which shows whether it is slow or gone.
func (p *peers) fail(name string, isRelay bool) {
	p.table.Late(name)
	p.with(name, func(a *acquaintance) {
		if !a.failed {
			a.failed = true
			a.called.Raise()
			p.stirred.Raise()
			if isRelay {
				a.shunnedUntil = time.Now().Add(shunTime)
			}
		}
		if !isRelay && !a.mourned && p.table.State(name) == peer.Gone {
			a.mourned = true
			p.upsets++
		}
	})
}

func (p *peers) hear(name string, isAuditor bool, w welcome) {
	p.with(name, func(a *acquaintance) {
		if isAuditor && w.Life != a.last.Life {
			if p.upsets++; a.last.Life != 0 { // It may have pushed some heads to only some holders.
				p.doubts++
			}
		}
		if a.failed || a.reported {
			p.stirred.Raise()
		}
		a.failed, a.mourned, a.reported = false, false, false
		a.before, a.last, a.answered = a.last, w, time.Now()
	})
}

// Upsets changes whenever an auditor may have lost its disk.
func (k *Holder) Upsets() uint64 {
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	return k.peers.upsets
}

// Up reports whether the last call to a node worked, or there was none.
func (k *Holder) Up(name string) bool { return k.env.Peers.State(name) == peer.Well }

// DownFor is for how long a node that fails its calls has been silent, or zero.
func (k *Holder) DownFor(name string) time.Duration { return k.env.Peers.Silence(name) }

// Failed notes that a call to an auditor did not work. It is passed by until it answers again.
func (k *Holder) Failed(name string) { k.peers.fail(name, false) }

// Unresolved is how many heads of a log the auditors have no verdict on. When it falls, relays have room again.
// Every relay is told, whatever it holds.
func (k *Holder) Unresolved(log head.LogID) int64 {
	count := 0
	k.peers.mu.Lock()
	defer k.peers.mu.Unlock()
	for _, a := range k.peers.known {
		if age := time.Since(a.answered); age < clearingTime {
			count = max(count, a.last.Unresolved[log], a.before.Unresolved[log])
		} else if age < time.Minute {
			count = max(count, a.last.Unresolved[log])
		}
	}
	return int64(count)
}
