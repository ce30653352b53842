package custody

import (
	"slices"

	"keelstone.example/treepollen/internal/shared/directory"
)

// An owner needs nobody to open its own copy. So only its own zone, or its own
// operator, can take a parcel with it, and enough confirmations must come from outside.

// kin is the other relays of an owner's zone, or of its operator.
type kin struct {
	members map[string]bool
	// reachable is how many relays are left outside if any other zone or operator is lost. No
	// more are asked for, so the rest go on then, and under three zones none are.
	reachable int
}

func kinOf(d *directory.Directory, owner string) (all []kin) {
	self, _ := d.Node(owner)
	for _, groupOf := range []func(directory.Node) string{
		func(n directory.Node) string { return n.Zone }, func(n directory.Node) string { return n.Operator },
	} {
		if groupOf(self) == "" { // It is a group of its own.
			continue
		}
		members, others, outside, largest := map[string]bool{}, map[string]int{}, 0, 1
		for _, node := range d.After(owner, directory.Relay) {
			if group := groupOf(node); group == groupOf(self) {
				members[node.Name] = true
			} else if outside++; group != "" {
				others[group]++
				largest = max(largest, others[group])
			}
		}
		all = append(all, kin{members, max(outside-largest, 0)})
	}
	return all
}

// quorum says which confirmations make a parcel or a key durable.
type quorum struct {
	total, outside int
	kin            []kin
}

func (s Sizes) parcelQuorum(kin []kin) quorum { return quorum{s.Copies, s.LyingCustodians() + 1, kin} }

// keyQuorum leaves a margin for a third of the liars. One for all would leave the owner's zone no share,
// and give each of two other zones enough to open the key.
func (s Sizes) keyQuorum(kin []kin, useful int) quorum {
	return quorum{s.Shares, useful + (s.LyingHolders()+2)/3, kin}
}

func (k kin) count(relays []string) (members int) {
	for _, name := range relays {
		if k.members[name] {
			members++
		}
	}
	return members
}

func (q quorum) isMetBy(relays []string) bool {
	return len(relays) >= q.total && !slices.ContainsFunc(q.kin, func(k kin) bool {
		return len(relays)-k.count(relays) < min(q.outside, k.reachable)
	})
}

// crowdsOut reports whether a relay would take a slot that is needed for one from outside.
func (q quorum) crowdsOut(relay string, tried []string, slots int) bool {
	return slices.ContainsFunc(q.kin, func(k kin) bool {
		return k.members[relay] && k.count(tried) >= slots-min(q.outside, k.reachable)
	})
}
