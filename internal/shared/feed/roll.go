package feed

import (
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// rollEvery is how often auditors tell each other which relays they hear.
	rollEvery      = 10 * time.Second
	maxVersionSize = 64
	maxProblemSize = 300
)

// Presence is when any auditor last heard a node. The version and the problem are the node's own word.
type Presence struct {
	Name, Version, Problem string
	LastHeard              time.Time // zero if never
}

// Sighting is a Presence as it travels. It has an age, since clocks differ.
type Sighting struct {
	Name    string        `cbor:"n"`
	Version string        `cbor:"v"`
	Problem string        `cbor:"p,omitempty"`
	Age     time.Duration `cbor:"a"`
}

type roll struct {
	mu           sync.Mutex
	direct, told map[string]Presence
	own          string
}

// TellProblem sets what this node's polls say is wrong with it. Empty means nothing.
func (f *Feed) TellProblem(problem string) {
	f.roll.mu.Lock()
	defer f.roll.mu.Unlock()
	f.roll.own = printable(problem, maxProblemSize)
}

func (r *roll) ownProblem() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.own
}

// latest needs r.mu.
func (r *roll) latest(name string) Presence {
	p := r.direct[name]
	if told := r.told[name]; told.LastHeard.After(p.LastHeard) {
		p = told
	}
	p.Name = name
	return p
}

// Roll lists, at an auditor, every auditor and relay of the directory.
func (f *Feed) Roll() (all []Presence) {
	f.roll.note(f.env.Self, f.options.Version, f.roll.ownProblem())
	d := f.env.Directory.Get()
	f.roll.mu.Lock()
	for _, name := range d.Everyone() {
		all = append(all, f.roll.latest(name))
	}
	f.roll.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, p := range all {
		// A node that some peer can call does not know that others cannot.
		if l := f.links[p.Name]; l != nil && !l.Connected && p.Problem == "" && p.LastHeard.Sub(l.failing) > uncalledLimit {
			all[i].Problem = "it calls out, but " + f.env.Self + " cannot call it"
		}
	}
	return all
}

func presence(name, version, problem string, heard time.Time) Presence {
	return Presence{name, printable(version, maxVersionSize), printable(problem, maxProblemSize), heard}
}

func (r *roll) note(name, version, problem string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.direct[name] = presence(name, version, problem, clock.Now())
}

func (r *roll) firstHand(skip func(string) bool) (sightings []Sighting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, p := range r.direct {
		if age := clock.Now().Sub(p.LastHeard); age < 3*rollEvery && !skip(name) {
			sightings = append(sightings, Sighting{Name: name, Version: p.Version, Problem: p.Problem, Age: age})
		}
	}
	return sightings
}

func (r *roll) merge(sightings []Sighting, d *directory.Directory) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range sightings {
		heard := clock.Now().Add(-max(s.Age, 0))
		if _, listed := d.Node(s.Name); listed && heard.After(r.told[s.Name].LastHeard) {
			r.told[s.Name] = presence(s.Name, s.Version, s.Problem, heard)
		}
	}
}

func printable(text string, limit int) string {
	return strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, text[:min(len(text), limit)])
}
