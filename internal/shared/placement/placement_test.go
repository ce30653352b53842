package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// network is one role of a directory, from edition to edition.
type network struct {
	Deal
	members []Member
}

func inZones(count, zones int) (members []Member) {
	for i := range count {
		members = append(members, Member{Name: fmt.Sprint("node-", i)})
		if zones > 0 {
			members[i].Zone = fmt.Sprint("zone-", i%zones)
		}
	}
	return members
}

func newNetwork(seed, copies int, ceiling float64, members []Member) *network {
	n := &network{Deal: Deal{Copies: copies, Ceiling: ceiling, Lot: Lot(fmt.Sprint("seed ", seed))}}
	n.sign(members)
	return n
}

// sign returns how many copies the edition has to make.
func (n *network) sign(members []Member) (moved int) {
	ring, places := Seat(members, n.Seated, n.Lot)
	n.Ring, n.members = ring, slices.Clip(members)
	n.Serial++
	table := n.Table()
	for shard, holders := range table {
		for _, name := range holders.Present {
			if n.Last != nil && !slices.Contains(n.Last[shard].Present, name) {
				moved++
			}
		}
	}
	n.Last, n.Seated = table, places
	return moved
}

func (n *network) share() float64 {
	return float64(Shards*min(n.Copies, len(n.members))) / float64(len(n.members))
}

func (n *network) shardsOf(name string) (shards []int) {
	for shard, holders := range n.Last {
		if slices.Contains(holders.Present, name) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (n *network) busiest() (load int) {
	for _, m := range n.members {
		load = max(load, len(n.shardsOf(m.Name)))
	}
	return load
}

func (n *network) sets() int {
	distinct := map[string]bool{}
	for _, holders := range n.Last {
		distinct[fmt.Sprint(slices.Sorted(slices.Values(holders.Present)))] = true
	}
	return len(distinct)
}

func mostAlike(members []Member) (most int) {
	for _, k := range kinds {
		counts := map[string]int{}
		for _, m := range members {
			if counts[k.label(m)]++; k.label(m) != "" {
				most = max(most, counts[k.label(m)])
			}
		}
	}
	return most
}

// mostAlikeInASet is the most holders of one shard that fail together.
func (n *network) mostAlikeInASet() (most int) {
	for _, holders := range n.Last {
		set := slices.DeleteFunc(slices.Clone(n.members), func(m Member) bool { return !slices.Contains(holders.Present, m.Name) })
		most = max(most, mostAlike(set))
	}
	return most
}

func mostAlikeInARow(ring []Member, row int) (most int) {
	twice := slices.Concat(ring, ring)
	for i := range ring {
		most = max(most, mostAlike(twice[i:i+row]))
	}
	return most
}

func TestANewNetworkAlternatesItsZones(t *testing.T) {
	for seed := range 10 {
		relays, auditors := newNetwork(seed, 5, 1.25, inZones(60, 3)), newNetwork(seed, 3, 2, inZones(12, 3))
		if mostAlikeInARow(relays.Ring, 27) != 9 || relays.mostAlikeInASet() != 2 || auditors.mostAlikeInASet() != 1 {
			t.Errorf("seed %d: uneven: %v", seed, relays.Ring)
		}
		if relays.sets() != 60 || auditors.sets() != 12 {
			t.Errorf("seed %d: %d and %d sets", seed, relays.sets(), auditors.sets())
		}
	}
}

func TestSetsAreSpreadOverOperatorsAndZonesAtOnce(t *testing.T) {
	members := inZones(24, 3)
	for i := range members {
		members[i].Operator = fmt.Sprint("operator-", i/4)
	}
	for seed := range 10 {
		if n := newNetwork(seed, 3, 2, members); n.mostAlikeInASet() != 1 {
			t.Errorf("seed %d: %d holders of a shard fail together", seed, n.mostAlikeInASet())
		}
	}
}

func TestNamingZonesLaterSpreadsTheShardsAndMovesNoPlace(t *testing.T) {
	for seed := range 10 {
		n := newNetwork(seed, 3, 2, inZones(12, 0))
		before := n.Seated
		if n.sign(inZones(12, 3)); n.mostAlikeInASet() != 1 || !reflect.DeepEqual(before, n.Seated) {
			t.Errorf("seed %d: %d of a set in one zone, at %v", seed, n.mostAlikeInASet(), n.Seated)
		}
	}
}

func TestAJoinerMovesAtMostTwiceItsShareAndSetsStayFew(t *testing.T) {
	for seed, zones := range []int{0, 3, 5} {
		all := inZones(80, zones)
		n, total, worst, busiest := newNetwork(seed, 3, 2, all[:3]), 0.0, 0.0, 0.0
		for count := 4; count <= len(all); count++ {
			moved := float64(n.sign(all[:count])) / n.share()
			if moved > 2 || moved < 0.5 || n.sets() > 2*count || n.mostAlikeInASet() > 2 {
				t.Fatalf("%d zones, joiner %d: %.2f shares moved; %d sets; %d alike", zones, count, moved, n.sets(), n.mostAlikeInASet())
			}
			total, worst, busiest = total+moved, max(worst, moved), max(busiest, float64(n.busiest())/n.share())
		}
		t.Logf("%d zones: a joiner moved %.2f shares, at worst %.2f; the busiest had %.2f; at the end %d sets, %d alike",
			zones, total/77, worst, busiest, n.sets(), n.mostAlikeInASet())
	}
}

func TestRandomEditionsKeepEveryShardHeld(t *testing.T) {
	for seed := range 20 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		all := inZones(30, 0)
		n := newNetwork(seed, 3, 1.25+float64(seed%2), all[:1+seed])
		for range 10 {
			for range 8 {
				m := &all[random.IntN(len(all))]
				m.Zone, m.Operator = fmt.Sprint(random.IntN(1+seed%4)), fmt.Sprint(random.IntN(9))
			}
			last, leaving := n.Last, 2+random.IntN(8)
			n.Copies = 3 + random.IntN(3)
			n.sign(slices.DeleteFunc(slices.Clone(all), func(Member) bool { return random.IntN(leaving) == 0 }))
			if err := n.check(last); err != nil {
				t.Fatalf("seed %d, edition %d: %v", seed, n.Serial, err)
			}
			n.sign(n.members) // It makes up what joiners had no moves left for.
			if last = n.Last; n.sign(n.members) > 0 || !reflect.DeepEqual(last, n.Last) {
				t.Fatalf("seed %d, edition %d: shards move though nothing changes", seed, n.Serial)
			}
		}
	}
}

func (n *network) check(last *Table) error {
	for shard, holders := range n.Last {
		names := slices.Concat(holders.Present, holders.Previous)
		if slices.Sort(names); len(holders.Present) != min(n.Copies, len(n.members)) || len(slices.Compact(names)) != len(names) {
			return fmt.Errorf("shard %d has %v", shard, holders)
		}
		for _, name := range slices.Concat(names, last[shard].Present) {
			if _, listed := n.Seated[name]; listed != slices.Contains(names, name) {
				return fmt.Errorf("shard %d had %v and has %v; %s is listed: %v", shard, last[shard], holders, name, listed)
			}
		}
	}
	return nil
}

func TestARareZoneBuysFewShards(t *testing.T) {
	for seed := range 5 {
		n := newNetwork(seed, 5, 1.25, inZones(57, 1+seed%2))
		n.sign(append(n.members, Member{"a", "moon", ""}, Member{"b", "mars", ""}, Member{"c", "venus", ""}))
		if n.sign(n.members); float64(n.busiest()) > math.Ceil(1.25*n.share()) {
			t.Errorf("seed %d: one has %d shards, and the share is %.1f", seed, n.busiest(), n.share())
		}
	}
}

// The applicant sees the ring, and names the zone that is missing after its victim.
func TestAFalseZoneAtMostDoublesTheChanceOfAPlace(t *testing.T) {
	const count, row, tries = 100, 9, 2000
	members, places := inZones(count, 1), Places{}
	for i, m := range members {
		if places[m.Name] = Place(i) * (math.MaxUint64 / count); i <= row {
			members[i].Zone = "victim's"
		}
	}
	hits := 0
	for seed := range tries {
		ring, _ := Seat(append(members, Member{Name: "liar", Zone: "zone-0"}), places, Lot(fmt.Sprint(seed)))
		if slices.ContainsFunc(ring[1:1+row], func(m Member) bool { return m.Name == "liar" }) {
			hits++
		}
	}
	if gain := float64(hits) / tries * count / row; gain > 2.2 || gain < 1 {
		t.Errorf("the zone multiplies the chance by %.2f", gain)
	}
}

func TestAJoinerMayGetAnyShard(t *testing.T) {
	first, counts := newNetwork(0, 5, 1.25, inZones(40, 3)), make([]int, Shards)
	const tries = 150
	for seed := range tries {
		n := *first
		n.Lot = Lot(fmt.Sprint(seed))
		n.sign(append(n.members[1:], Member{Name: "liar", Zone: n.members[0].Zone})) // It knows who is leaving.
		for _, shard := range n.shardsOf("liar") {
			counts[shard]++
		}
	}
	if even := tries * 5 / 40; slices.Min(counts) == 0 || slices.Max(counts) > 3*even {
		t.Errorf("it got each shard between %d and %d times; even is %d", slices.Min(counts), slices.Max(counts), even)
	}
}

func BenchmarkAJoinAmongAThousand(b *testing.B) {
	for _, zones := range []int{0, 2, 3} {
		first := newNetwork(0, 5, 1.25, inZones(999, zones))
		b.Run(fmt.Sprint(zones, " zones"), func(b *testing.B) {
			for b.Loop() {
				n := *first
				n.sign(inZones(1000, zones))
			}
		})
	}
}

// BenchmarkGrownRing reports how many in a row share one of three zones, when all but three have joined later.
func BenchmarkGrownRing(b *testing.B) {
	for _, count := range []int{60, 400} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			var seed, of9, of27 float64
			for ; b.Loop(); seed++ {
				_, places := Seat(inZones(3, 3), nil, Lot(fmt.Sprint(seed)))
				ring, _ := Seat(inZones(count, 3), places, Lot(fmt.Sprint(seed)))
				of9, of27 = of9+float64(mostAlikeInARow(ring, 9)), of27+float64(mostAlikeInARow(ring, 27))
			}
			b.ReportMetric(of9/seed, "most-of-9")
			b.ReportMetric(of27/seed, "most-of-27")
		})
	}
}
