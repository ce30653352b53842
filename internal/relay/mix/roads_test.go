package mix

import (
	"math"
	"testing"
	"time"
)

func allRoads(relays, columns int) (names []string, roads map[string]*Roads) {
	roads = map[string]*Roads{}
	for i := range relays {
		names = append(names, relayName(i))
	}
	for i, name := range names {
		roads[name] = NewRoads(names, i, columns, [32]byte{byte(i), byte(i >> 8)})
	}
	return names, roads
}

func TestTheExitIsEvenFromEveryRelayOfAnyGrid(t *testing.T) {
	const each = 400
	for _, relays := range []int{3, 5, 6, 11, 17, 23} {
		names, roads := allRoads(relays, 5)
		for _, from := range names {
			first, second := map[string]int{}, map[string]int{}
			for range each * relays {
				carrier := roads[from].Carrier("")
				first[roads[carrier].Exit()]++
				second[roads[roads[from].Carrier(carrier)].Exit()]++
			}
			for _, exit := range names {
				// A second road avoids the first one's column, which favours short columns a little.
				if math.Abs(float64(first[exit]-each)) > each/5 || math.Abs(float64(second[exit]-each)) > each/3 {
					t.Errorf("of %d relays, %s exits at %s %d and %d times, want %d", relays, from, exit, first[exit], second[exit], each)
				}
			}
		}
	}
}

// probeUntil answers probes, those of relays that are down after their time limit.
func probeUntil(r *Roads, now *time.Time, up func(string) bool, done func() bool) (took time.Duration, probes int) {
	const step = 250 * time.Millisecond
	late := map[time.Duration][]string{}
	for ; !done() && took < 10*time.Minute; took, *now = took+step, now.Add(step) {
		for _, name := range late[took] {
			r.Heard(name, false, *now)
		}
		for _, name := range r.Probes(*now) {
			if probes++; up(name) {
				r.Heard(name, true, *now)
			} else {
				late[took+probeLimit] = append(late[took+probeLimit], name)
			}
		}
	}
	return took, probes
}

func TestProbesFindTheOneRelayInReachAndAllAfterTheHeal(t *testing.T) {
	names, roads := allRoads(400, MaxColumns)
	r, now := roads[names[0]], time.Unix(1e9, 0)
	r.Heard(names[1], false, now)
	took, _ := probeUntil(r, &now, func(name string) bool { return name == names[333] }, func() bool { return len(r.down) == 398 })
	if took > 40*time.Second {
		t.Errorf("after %v, %d relays are known to be down", took, len(r.down))
	}
	for range 100 {
		if carrier := r.Carrier(""); carrier != names[0] && carrier != names[333] {
			t.Fatalf("%s is a carrier", carrier)
		}
	}
	healed, _ := probeUntil(r, &now, func(string) bool { return true }, func() bool { return len(r.down) == 0 })
	if t.Logf("found in %v, healed in %v", took, healed); healed > 20*time.Second {
		t.Errorf("the heal took %v", healed)
	}
}

func TestOneDeadRelayCostsFewProbes(t *testing.T) {
	names, roads := allRoads(400, MaxColumns)
	r, now := roads[names[0]], time.Unix(1e9, 0)
	end := now.Add(time.Minute)
	r.Heard(names[1], false, now)
	_, probes := probeUntil(r, &now, func(name string) bool { return name != names[1] }, func() bool { return now.After(end) })
	if probes > 130 || len(r.down) != 1 {
		t.Errorf("%d probes in a minute, and %d relays down", probes, len(r.down))
	}
}
