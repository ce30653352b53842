package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// Shards is how many parts the stored records fall into. It never changes.
const Shards = 256

// Holders names the nodes of one role that have a shard.
type Holders struct {
	Present []string
	// Previous held it before, the latest first, and are still listed. They may have what the present ones lack.
	Previous []string
}

// Table has the holders of every shard, for one role.
type Table [Shards]Holders

// Deal is what the table of one role and edition follows from.
type Deal struct {
	Ring   []Member // as Seat returned it
	Copies int      // holders of a shard, if there are so many members
	// Ceiling is the most that a member holds for the sake of spread, in even shares. It is what a rare label can gain.
	Ceiling float64
	Last    *Table   // nil if there is none
	Seated  Places   // the members of the last edition; with none, all shards are dealt anew
	Leaving []string // hold nothing, but stay among the previous holders
	Lot     Lot
	Serial  uint64
}

// Table keeps what it can of the last table. An edition that only adds members moves at most twice their even share.
func (d Deal) Table() *Table {
	if len(d.Ring) == 0 {
		return new(Table)
	}
	b := newBoard(d.Ring, min(d.Copies, len(d.Ring)), d.Ceiling, rand.New(rand.NewChaCha8(d.Lot.sum(fmt.Sprint("shards ", d.Serial)))))
	joiners := slices.DeleteFunc(b.random.Perm(len(d.Ring)), func(m int) bool {
		_, seated := d.Seated[d.Ring[m].Name]
		return seated
	})
	moves := math.MaxInt
	if d.Last == nil || len(joiners) == len(d.Ring) {
		b.dealArcs()
	} else {
		b.keep(d.Last)
		if len(joiners) > 0 {
			moves = int(2 * b.share * float64(len(joiners)))
		}
		for _, m := range joiners {
			moves -= b.admit(m)
		}
		b.resize()
	}
	b.improve(moves)
	return b.table(d.Last, d.Leaving)
}

// dealArcs gives equal runs of shards to neighbours on the ring, which makes no more sets than there are members.
func (b *board) dealArcs() {
	for shard := range Shards {
		first := (2*shard + 1) * len(b.members) / (2 * Shards)
		for i := range b.copies {
			b.apply(swap{[]int{shard}, nobody, (first + i) % len(b.members)})
		}
	}
}

func (b *board) keep(last *Table) {
	for shard, holders := range last {
		for _, name := range holders.Present {
			if m, listed := b.byName[name]; listed {
				b.apply(swap{[]int{shard}, nobody, m})
			}
		}
	}
}

func (b *board) table(last *Table, leaving []string) *Table {
	var table Table
	leads := b.leads()
	for shard, set := range b.sets {
		holders := &table[shard]
		for _, m := range slices.Concat(set[leads[shard]:], set[:leads[shard]]) {
			holders.Present = append(holders.Present, b.members[m].Name)
		}
		if last == nil {
			continue
		}
		for _, name := range slices.Concat(last[shard].Present, last[shard].Previous) {
			m, isMember := b.byName[name]
			if (isMember && !slices.Contains(set, m) || slices.Contains(leaving, name)) && len(holders.Previous) < 2*b.copies {
				holders.Previous = append(holders.Previous, name)
			}
		}
	}
	return &table
}

// leads picks the place in each set of the holder that is named first, and so does most of the work.
// Members lead equally often, and runs of shards with one set, so that their batches stay large.
func (b *board) leads() (leads [Shards]int) {
	led := make([]int, len(b.members))
	for shard, set := range b.sets {
		if shard > 0 && slices.Equal(set, b.sets[shard-1]) && led[set[leads[shard-1]]]*len(b.members) < Shards {
			leads[shard] = leads[shard-1]
		} else {
			leads[shard] = slices.Index(set, slices.MinFunc(set, func(x, y int) int { return led[x] - led[y] }))
		}
		led[set[leads[shard]]]++
	}
	return leads
}
