package feed

import (
	"slices"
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
)

// Presence is when any auditor last heard a node. The version is the node's own word.
type Presence struct {
	Name, Version string
	LastHeard     time.Time // zero if never
}

// Sighting is a Presence as it travels. It has an age, since clocks differ.
type Sighting struct {
	_             struct{} `cbor:",toarray"`
	Name, Version string
	Age           time.Duration
}

type roll struct {
	mu           sync.Mutex
	direct, told map[string]Presence
}

// Roll lists, at an auditor, every auditor and relay of the directory.
func (f *Feed) Roll() (all []Presence) {
	f.roll.note(f.env.Self, f.options.Version)
	d := f.env.Directory.Get()
	f.roll.mu.Lock()
	defer f.roll.mu.Unlock()
	for _, nodes := range [][]directory.Node{d.Auditors(), d.Relays()} {
		for _, name := range slices.Sorted(slices.Values(names(nodes))) {
			p := f.roll.direct[name]
			if told := f.roll.told[name]; told.LastHeard.After(p.LastHeard) {
				p = told
			}
			all = append(all, Presence{name, p.Version, p.LastHeard})
		}
	}
	return all
}

func (r *roll) note(name, version string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.direct[name] = Presence{name, printable(version), clock.Now()}
}

func (r *roll) firstHand(skip func(string) bool) (sightings []Sighting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, p := range r.direct {
		if age := clock.Now().Sub(p.LastHeard); age < 3*rollEvery && !skip(name) {
			sightings = append(sightings, Sighting{Name: name, Version: p.Version, Age: age})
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
			r.told[s.Name] = Presence{s.Name, printable(s.Version), heard}
		}
	}
}

func printable(version string) string {
	return strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, version[:min(len(version), maxVersionSize)])
}
