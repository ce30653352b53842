package feed

import (
	"math/big"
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
	lacksPages             bool
}

// Sighting is a Presence as it travels. It has an age, since clocks differ.
type Sighting struct {
	Name       string        `cbor:"n"`
	Version    string        `cbor:"v"`
	Problem    string        `cbor:"p,omitempty"`
	Age        time.Duration `cbor:"a"`
	LacksPages bool          `cbor:"l,omitempty"`
}

type roll struct {
	mu           sync.Mutex
	direct, told map[string]Presence
	own          string
	lackEnds     time.Time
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

// LackPagesUntil sets until when this relay's polls say that others must not count on its pages of the almanac.
func (f *Feed) LackPagesUntil(end time.Time) {
	f.roll.mu.Lock()
	defer f.roll.mu.Unlock()
	f.roll.lackEnds = end
}

func (r *roll) lacksPages() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Now().Before(r.lackEnds)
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

// absent has a bit for the place of each relay that is unheard, or lacks pages.
func (r *roll) absent(relays []directory.Node) *big.Int {
	r.mu.Lock()
	defer r.mu.Unlock()
	places, now := new(big.Int), clock.Now()
	for place := range relays {
		if p := r.latest(relays[place].Name); p.lacksPages || now.Sub(p.LastHeard) >= unheardAfter {
			places.SetBit(places, place, 1)
		}
	}
	return places
}

// Roll lists, at an auditor, every auditor and relay of the directory.
func (f *Feed) Roll() (all []Presence) {
	f.roll.note(f.env.Self, f.options.Version, f.roll.ownProblem(), false)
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

func presence(name, version, problem string, heard time.Time, lacksPages bool) Presence {
	return Presence{name, printable(version, maxVersionSize), printable(problem, maxProblemSize), heard, lacksPages}
}

func (r *roll) note(name, version, problem string, lacksPages bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.direct[name] = presence(name, version, problem, clock.Now(), lacksPages)
}

func (r *roll) firstHand(skip func(string) bool) (sightings []Sighting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, p := range r.direct {
		if age := clock.Now().Sub(p.LastHeard); age < 3*rollEvery && !skip(name) {
			sightings = append(sightings, Sighting{Name: name, Version: p.Version, Problem: p.Problem, Age: age, LacksPages: p.lacksPages})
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
			r.told[s.Name] = presence(s.Name, s.Version, s.Problem, heard, s.LacksPages)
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
