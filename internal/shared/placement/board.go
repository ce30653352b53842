package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// nobody leaves a set that grows, and enters one that shrinks.
	nobody = -1
	// heavy is the load, in even shares, above which a member sheds shards. Closer to 1, more would move, in more sets.
	heavy = 1.25
)

// A board is a table in the making. Members are known by their rank on the ring.
type board struct {
	members []Member
	byName  map[string]int
	copies  int
	share   float64 // shards for each member, if all had the same
	ceiling int
	random  *rand.Rand

	sets [Shards][]int // each in ascending order
	load []int
}

// A swap replaces one holder in shards that have the same set.
type swap struct {
	shards  []int
	out, in int
}

func newBoard(members []Member, copies int, ceiling float64, random *rand.Rand) *board {
	b := &board{members: members, byName: map[string]int{}, copies: copies, random: random, load: make([]int, len(members))}
	b.share = float64(Shards*copies) / float64(len(members))
	b.ceiling = int(math.Ceil(ceiling * b.share))
	for m, member := range members {
		b.byName[member.Name] = m
	}
	return b
}

func (b *board) after(s swap) []int {
	set := append(slices.Clone(b.sets[s.shards[0]]), s.in)
	set = slices.DeleteFunc(set, func(m int) bool { return m == s.out || m == nobody })
	slices.Sort(set)
	return set
}

func (b *board) apply(s swap) {
	set := b.after(s)
	for _, shard := range s.shards {
		b.sets[shard] = set
	}
	if s.out != nobody {
		b.load[s.out] -= len(s.shards)
	}
	if s.in != nobody {
		b.load[s.in] += len(s.shards)
	}
}

// crowding grows steeply as one zone or operator gets more than a third of a set.
func (b *board) crowding(set []int) (cost int) {
	allowed := (b.copies + 2) / 3
	for _, k := range kinds {
		for i, m := range set {
			excess := 1 - allowed
			for _, earlier := range set[:i] {
				if k.joins(b.members[m], b.members[earlier]) {
					excess++
				}
			}
			cost += max(excess, 0) * excess
		}
	}
	return cost
}

// arc is how many shards each set has in a new table.
func (b *board) arc() float64 { return max(1, b.share/float64(b.copies)) }

// piece is the shards that move together with one. A set is split only when it has grown large, so sets stay few.
func (b *board) piece(shard int) (piece []int) {
	for i := range Shards {
		if other := (shard + i) % Shards; slices.Equal(b.sets[other], b.sets[shard]) {
			piece = append(piece, other)
		}
	}
	if float64(len(piece)) > 1.5*b.arc() {
		return piece[:int(math.Round(b.arc()))]
	}
	return piece
}

// relief is by how much the member that leaves is busier than the one that enters.
func (b *board) relief(s swap) (shards int) {
	if shards = Shards; s.out != nobody {
		shards = b.load[s.out]
	}
	if s.in != nobody {
		shards -= b.load[s.in]
	}
	return shards
}

// best finds the swap that leaves a set least crowded, and then the loads most even.
func (b *board) best(piece, outs, ins []int) (best swap, found bool) {
	least := math.MaxInt
	for _, out := range outs {
		for _, in := range ins {
			s := swap{piece, out, in}
			if cost := b.crowding(b.after(s)); cost < least || cost == least && b.relief(s) > b.relief(best) {
				best, least, found = s, cost, true
			}
		}
	}
	return best, found
}

// outsiders lists, in a drawn order, the members that lack a shard.
func (b *board) outsiders(shard int) []int {
	return slices.DeleteFunc(b.random.Perm(len(b.members)), func(m int) bool { return slices.Contains(b.sets[shard], m) })
}

// admit gives a joiner its share. The shards are drawn, and not those that need it most, which anyone could work out.
func (b *board) admit(joiner int) (moved int) {
	for float64(b.load[joiner])+b.arc()/2 < b.share {
		var offers []swap
		for len(offers) < draws {
			shard := b.random.IntN(Shards)
			outs := b.sets[shard]
			if slices.Contains(outs, joiner) {
				continue
			}
			if len(outs) < b.copies {
				outs = []int{nobody}
			}
			offer, _ := b.best(b.piece(shard), outs, []int{joiner})
			offers = append(offers, offer)
		}
		b.apply(slices.MaxFunc(offers, func(x, y swap) int { return cmp.Compare(b.relief(x), b.relief(y)) }))
	}
	return b.load[joiner]
}

// resize gives every shard its number of holders.
func (b *board) resize() {
	for _, shard := range b.random.Perm(Shards) {
		for len(b.sets[shard]) != b.copies {
			b.apply(b.resizing(shard))
		}
	}
}

func (b *board) resizing(shard int) swap {
	if len(b.sets[shard]) > b.copies {
		s, _ := b.best(b.piece(shard), b.sets[shard], []int{nobody})
		return s
	}
	s, found := b.bestWithRoom(shard, []int{nobody})
	if !found {
		s, _ = b.best(b.piece(shard), []int{nobody}, b.outsiders(shard))
	}
	return s
}

// bestWithRoom is the best swap that puts nobody over the ceiling.
func (b *board) bestWithRoom(shard int, outs []int) (swap, bool) {
	ins := slices.DeleteFunc(b.outsiders(shard), func(m int) bool { return b.load[m] >= b.ceiling })
	s, found := b.best(b.piece(shard), outs, ins)
	if found {
		s.shards = s.shards[:min(len(s.shards), b.ceiling-b.load[s.in])]
	}
	return s, found
}

// improve moves up to so many copies. Each round gives each shard one turn, the most crowded first, so
// that a few members with rare labels do not all end up in one set.
func (b *board) improve(moves int) {
	for moved := true; moved; {
		moved = false
		order := b.random.Perm(Shards)
		slices.SortStableFunc(order, func(x, y int) int { return cmp.Compare(b.crowding(b.sets[y]), b.crowding(b.sets[x])) })
		before := b.sets
		for _, shard := range order {
			if moves <= 0 || !slices.Equal(before[shard], b.sets[shard]) {
				continue
			}
			if s, found := b.improvement(shard); found {
				s.shards = s.shards[:min(len(s.shards), moves)]
				b.apply(s)
				moved, moves = true, moves-len(s.shards)
			}
		}
	}
}

// improvement lessens the load above the ceiling, or else crowding, or else unevenness. None undoes an earlier one, so they end.
func (b *board) improvement(shard int) (swap, bool) {
	set := b.sets[shard]
	above := func(load int) []int {
		return slices.DeleteFunc(slices.Clone(set), func(m int) bool { return b.load[m] <= load })
	}
	if outs := above(b.ceiling); len(outs) > 0 {
		return b.bestWithRoom(shard, outs)
	}
	crowding := b.crowding(set)
	if crowding > 0 {
		if s, found := b.bestWithRoom(shard, set); found && b.crowding(b.after(s)) < crowding {
			return s, true
		}
	}
	if outs := above(int(math.Ceil(heavy * b.share))); len(outs) > 0 {
		s, found := b.bestWithRoom(shard, outs)
		return s, found && b.crowding(b.after(s)) <= crowding && b.relief(s) > len(s.shards)
	}
	return swap{}, false
}
