package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
)

const (
	// tourTime is how long a node takes to visit all others.
	tourTime = 190 * time.Second
	// Visits start together at each step, and so share their wake-ups.
	stepTime = 2 * time.Second
	// lateSteps is how long a node waits for a peer's visit before it makes its own.
	lateSteps = 2
	// A tick is this late only if the machine has no core for the node. For starvedTicks
	// after that, the tour takes one step in starvedPace.
	starvedDelay = 25 * time.Millisecond
	starvedTicks = 8
	starvedPace  = 4
	// With a tour's steps as the most that is owed, no tour takes over twice its time.
	stepsPerRest = 2
)

// A tour says when each other node is due for a visit. It counts steps, not time, so that a
// node which was paused does not visit all at once.
type tour struct {
	self string

	mu        sync.Mutex
	directory *directory.Directory
	stops     []stop
	places    map[string]int
	// starved counts ticks down, and rested counts them since the last step.
	starved, rested int
	// owed is the steps that must make up for rests.
	owed int
}

// A stop is a peer, and the steps until its visit.
type stop struct {
	name string
	wait int
}

// length is in steps. A small network is toured sooner.
func (t *tour) length() int { return min(int(tourTime/stepTime), len(t.stops)) }

// rests reports whether to leave out the step of a tick that came so late. On a node that lacks CPU,
// visits would take the time that the streams need, and cost more the further those fall behind.
// A small network has too few visits for that.
func (t *tour) rests(delay time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.starved = max(t.starved-1, 0); delay > starvedDelay && len(t.stops) > t.length() {
		t.starved = starvedTicks
	}
	if t.starved > 0 && t.rested+1 < starvedPace && t.owed+stepsPerRest <= t.length() {
		t.rested, t.owed = t.rested+1, t.owed+stepsPerRest
		return true
	}
	t.rested, t.owed = 0, max(t.owed-1, 0)
	return false
}

// step returns the peers that are due.
func (t *tour) step(d *directory.Directory) (due []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if d != t.directory {
		t.plan(d)
	}
	for i := range t.stops {
		s := &t.stops[i]
		if s.wait--; s.wait <= 0 {
			due, s.wait = append(due, s.name), t.length()
		}
	}
	return due
}

// plan keeps the waits of known peers, so that no change of the directory can put a visit off.
func (t *tour) plan(d *directory.Directory) {
	stops, places := t.stops, t.places
	t.directory, t.stops, t.places = d, nil, map[string]int{}
	for _, role := range []directory.Role{directory.Relay, directory.Auditor} {
		for _, node := range d.After(t.self, role) {
			t.places[node.Name], t.stops = len(t.stops), append(t.stops, stop{name: node.Name})
		}
	}
	for i, s := range t.stops {
		if place, known := places[s.name]; known {
			t.stops[i] = stops[place]
		} else {
			t.stops[i].wait = t.firstWait(s.name)
		}
	}
}

// firstWait is drawn from both names, so that the two nodes agree on a time of day and on who goes
// first. If each drew its own, the earlier would count, and visits would crowd at the start of every tour.
func (t *tour) firstWait(name string) int {
	hash := sha256.Sum256([]byte(min(t.self, name) + "\n" + max(t.self, name)))
	place := binary.BigEndian.Uint64(hash[:])>>1 - uint64(clock.Now().UnixNano()/int64(stepTime))
	wait := 1 + int(place%uint64(t.length()))
	if (t.self < name) == (hash[8]%2 == 0) {
		wait += lateSteps
	}
	return wait
}

// putOff lets a peer that has just made the visit make the next one too.
func (t *tour) putOff(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if place, known := t.places[name]; known {
		t.stops[place].wait = t.length() + lateSteps + 1 // Part of this step has passed.
	}
}
