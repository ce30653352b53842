package mix

import (
	"maps"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/fair"
)

// youngBytes is what a young head takes beside its own bytes.
const youngBytes = 256

// young has the heads in the backlog that are ahead of the mirror. One that the mirror then refutes must pass the line.
type young struct {
	mu    sync.Mutex
	room  *fair.Bound[youngAccount]
	heads map[head.ID]youngHead
}

type youngAccount struct {
	log    head.LogID
	client uint64
}

type youngHead struct {
	head.Head
	at fair.Place[youngAccount]
}

func newYoung(memory int) *young {
	return &young{room: fair.NewBound[youngAccount](memory), heads: map[head.ID]youngHead{}}
}

func (y *young) add(client uint64, h head.Head) {
	y.mu.Lock()
	defer y.mu.Unlock()
	at := fair.Place[youngAccount]{Sender: youngAccount{h.LogID(), client}}
	if _, known := y.heads[h.ID()]; !known && y.room.Take(at, len(h.Bytes())+youngBytes) {
		y.heads[h.ID()] = youngHead{h, at}
	}
}

// remove reports whether the head was there.
func (y *young) remove(id head.ID) bool {
	y.mu.Lock()
	defer y.mu.Unlock()
	h, known := y.heads[id]
	if known {
		delete(y.heads, id)
		y.room.Give(h.at, len(h.Bytes())+youngBytes)
	}
	return known
}

func (y *young) all() map[head.ID]youngHead {
	y.mu.Lock()
	defer y.mu.Unlock()
	return maps.Clone(y.heads)
}

// hurryRefuted adds an urgent copy of each young head that the mirror now refutes.
// With no line to pass, that would only show the head to another carrier.
func (m *Mix) hurryRefuted(hasLine bool) {
	for id, h := range m.young.all() {
		if !m.hooks.Nearing(h.Head) && m.young.remove(id) && hasLine && m.conflicts(h.Head) {
			m.Add([]head.Head{h.Head})
		}
	}
}
