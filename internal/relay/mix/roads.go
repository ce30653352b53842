package mix

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// MaxColumns bounds a relay's carriers, and so its connections. An exit knows the row that a
	// head came from, so wider rows hide more.
	MaxColumns = 128
	// suspects is how many more relays are probed for each that is found down, or back. In a
	// partition that soon covers all of them, and otherwise it dies out.
	suspects      = 3
	probesPerStep = 8
	// trusted is how long a relay that has answered is not suspected.
	trusted = 10 * time.Second
	// recheck is how often one of the relays that are down is probed anyway.
	recheck = 500 * time.Millisecond
)

// Roads draws the way of each head. The relays stand in a grid, row by row in ring order. A head
// goes along its relay's row to a carrier, and along that column to an exit.
//
// Each head's exit is thus drawn evenly from all relays and apart from every other head's, over
// connections that stay open. An auditor learns nothing from it, even with marked heads of its own.
type Roads struct {
	mu            sync.Mutex
	rand          *rand.Rand
	relays        []string
	self, columns int
	down          map[string]bool
	// checked is when a relay last answered or was probed.
	checked map[string]time.Time
	// carriers has an item for each relay, to draw columns by their size. Nil: to be worked out.
	carriers, exits []string
	// doubts and hopes are the probes owed to relays that count as up, and as down.
	doubts, hopes int
	rechecked     time.Time
}

// NewRoads returns the roads of relays[self], in rows of at most maxColumns. Outside tests, seed
// must be secret and random.
func NewRoads(relays []string, self, maxColumns int, seed [32]byte) *Roads {
	rows := (len(relays) + maxColumns - 1) / maxColumns
	return &Roads{
		rand:   rand.New(rand.NewChaCha8(seed)), //nolint:gosec // ChaCha8 is a cryptographic generator.
		relays: relays, self: self, columns: (len(relays) + rows - 1) / rows,
		down: map[string]bool{}, checked: map[string]time.Time{},
	}
}

// Columns is the length of a row, and so the number of carriers.
func (r *Roads) Columns() int { return r.columns }

// OneRow reports whether each carrier is its own exit, as in a small network.
func (r *Roads) OneRow() bool { return r.columns == len(r.relays) }

// Carrier draws the first hop of one of this relay's heads, if it can another than not. It may
// be the relay itself.
func (r *Roads) Carrier(not string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lay()
	name := not
	for try := 0; name == not && try < 4; try++ {
		name = r.carriers[r.rand.IntN(len(r.carriers))]
	}
	return name
}

// Exit draws the next hop of a head that this relay carries. It may be the relay itself.
func (r *Roads) Exit() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lay()
	return r.exits[r.rand.IntN(len(r.exits))]
}

// lay works out the tables. For a carrier that is down, the next of its column stands in.
func (r *Roads) lay() {
	if r.carriers != nil {
		return
	}
	r.exits = nil
	for column := range r.columns {
		var up []string
		size := (len(r.relays) - column + r.columns - 1) / r.columns
		for i := range size {
			if name := r.relays[column+(r.self/r.columns+i)%size*r.columns]; !r.down[name] {
				up = append(up, name)
			}
		}
		for i := 0; i < size && len(up) > 0; i++ {
			r.carriers = append(r.carriers, up[0])
		}
		if column == r.self%r.columns {
			r.exits = up
		}
	}
}

// Heard notes whether a relay answered a call.
func (r *Roads) Heard(name string, answered bool, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checked[name] = now
	if r.down[name] != answered || name == r.relays[r.self] {
		return
	}
	r.carriers = nil
	if answered {
		delete(r.down, name)
		r.hopes += suspects
	} else {
		r.down[name] = true
		r.doubts += suspects
	}
}

// Probes returns the relays to call in this step, with no head, to see whether they answer.
func (r *Roads) Probes(now time.Time) (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.down) > 0 && now.Sub(r.rechecked) >= recheck {
		r.rechecked, r.hopes = now, max(r.hopes, 1)
	}
	if r.doubts+r.hopes == 0 {
		return nil
	}
	r.lay()
	pick := func(owed *int, from []string, down bool, rest time.Duration) {
		for _, i := range r.rand.Perm(len(from)) {
			if *owed == 0 || len(names) == probesPerStep {
				return
			}
			if name := from[i]; r.down[name] == down && name != r.relays[r.self] && now.Sub(r.checked[name]) >= rest {
				r.checked[name], names = now, append(names, name)
				*owed--
			}
		}
		*owed = 0
	}
	pick(&r.hopes, r.relays, true, recheck)
	pick(&r.doubts, append(r.exits[:len(r.exits):len(r.exits)], r.carriers...), false, trusted)
	return names
}
