package home

import (
	"maps"
	"slices"
	"sync"

	"keelstone.example/treepollen/internal/shared/feed"
)

// maxStrays bounds the keys in all debts. Past it, a holder is owed its whole arc again.
const maxStrays = 1 << 18

// debts says what this node has yet to offer to each holder of each arc. A holder that is not
// listed is owed all of the arc, which takes as long as there are copies. So a holder that was
// only out of reach stays listed, and gets just the strays that came meanwhile.
type debts struct {
	mu   sync.Mutex
	arcs []map[string]*debt
	size int
}

type debt struct {
	life   uint64
	strays []feed.Key
}

// reset owes everybody everything.
func (d *debts) reset(arcs int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.arcs, d.size = make([]map[string]*debt, arcs), 0
	for arc := range d.arcs {
		d.arcs[arc] = map[string]*debt{}
	}
}

// add owes a copy, which must be stored already, to the holders of its arc.
func (d *debts) add(key feed.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.arcs) == 0 {
		return
	}
	arc := arcOf(spotOfKey(key), len(d.arcs))
	for _, owed := range d.arcs[arc] {
		owed.strays, d.size = append(owed.strays, key), d.size+1
	}
	if d.size > maxStrays {
		d.unlist(arc, anyone)
	}
}

// take returns what some holders are owed, or all, and counts it as given.
func (d *debts) take(arc int, holders []string, lives map[string]uint64) (strays []feed.Key, all bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	keys := map[feed.Key]bool{}
	for _, name := range holders {
		owed := d.arcs[arc][name]
		if all = all || owed == nil || owed.life != lives[name]; owed != nil {
			for _, key := range owed.strays {
				keys[key] = true
			}
			d.size -= len(owed.strays)
		}
		d.arcs[arc][name] = &debt{life: lives[name]}
	}
	return slices.Collect(maps.Keys(keys)), all
}

// oweAll owes some holders all of an arc.
func (d *debts) oweAll(arc int, names []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unlist(arc, func(name string) bool { return slices.Contains(names, name) })
}

// keepOnly unlists the others: a stand-in misses copies while it is none, and they are no strays.
func (d *debts) keepOnly(arc int, names []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unlist(arc, func(name string) bool { return !slices.Contains(names, name) })
}

func (d *debts) unlist(arc int, matches func(name string) bool) {
	for name, owed := range d.arcs[arc] {
		if matches(name) {
			d.size -= len(owed.strays)
			delete(d.arcs[arc], name)
		}
	}
}
