package directory

import "slices"

// An owner needs nobody to open its own copy. So only its own zone, or its own
// operator, can take a parcel with it, and enough confirmations must come from outside.

// kin is the other relays of an owner's zone, or of its operator.
type kin struct {
	members map[string]bool
	// reachable is how many relays are left outside if another group of its kind is lost. No
	// more are asked for, so the rest go on then, and under three zones none are.
	reachable int
}

// A groupKind names the nodes that may fail together with one, or gives "" if there are none.
type groupKind func(Node) string

func zoneOf(n Node) string     { return n.Zone }
func operatorOf(n Node) string { return n.Operator }

func kinOf(d *Directory, owner string) (all []kin) {
	self, _ := d.Node(owner)
	for _, groupOf := range []groupKind{zoneOf, operatorOf} {
		if groupOf(self) == "" { // It is a group of its own.
			continue
		}
		members, others, outside, largest := map[string]bool{}, map[string]int{}, 0, 1
		for _, node := range d.After(owner, Relay) {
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

// CustodyQuorum says which confirmations make a parcel or a key durable.
type CustodyQuorum struct {
	Total int
	// Useful is how many honest relays it takes to get it back.
	Useful         int
	slots, outside int
	kin            []kin
}

// CustodyQuorums gives the quorums for an owner's parcels and keys. A key's leaves a margin for a third of the
// liars. One for all would leave the owner's zone no share, and give each of two other zones enough to open the key.
func (d *Directory) CustodyQuorums(owner string) (parcel, key CustodyQuorum) {
	s, kin := CustodyFor(len(d.Holding())), kinOf(d, owner)
	useful := s.Threshold
	if d.UsesEscrow() { // Any other relay finds its share in the lock.
		useful = 1
	}
	// A small network counts the owner's disk as the third copy. A leaver's is about to go, so one more relay takes its place.
	more := 0
	if len(d.Holding()) <= mostWithEscrow && d.IsLeaving(owner) {
		more = 1
	}
	return CustodyQuorum{s.Copies + more, 1, s.Custodians + more, s.LyingCustodians() + 1, kin},
		CustodyQuorum{s.Shares + more, useful, s.Holders + more, useful + (s.LyingHolders()+2)/3, kin}
}

// Slots is how many relays are asked.
func (q CustodyQuorum) Slots() int { return q.slots }

func (k kin) count(relays []string) (members int) {
	for _, name := range relays {
		if k.members[name] {
			members++
		}
	}
	return members
}

// IsMetBy reports whether the confirmations of these relays are enough.
func (q CustodyQuorum) IsMetBy(relays []string) bool {
	return len(relays) >= q.Total && !slices.ContainsFunc(q.kin, func(k kin) bool {
		return len(relays)-k.count(relays) < min(q.outside, k.reachable)
	})
}

// CrowdsOut reports whether a relay would take a slot that is needed for one from outside.
func (q CustodyQuorum) CrowdsOut(relay string, tried []string, slots int) bool {
	return slices.ContainsFunc(q.kin, func(k kin) bool {
		return k.members[relay] && k.count(tried) >= slots-min(q.outside, k.reachable)
	})
}

// asked names the relays that fill the slots while all are up.
func (q CustodyQuorum) asked(ring []Node) (names []string) {
	var passed []string
	for i := 0; i < len(ring) && len(names) < q.slots; i++ {
		if q.CrowdsOut(ring[i].Name, names, q.slots) {
			passed = append(passed, ring[i].Name)
		} else {
			names = append(names, ring[i].Name)
		}
	}
	return append(names, passed[:min(len(passed), q.slots-len(names))]...)
}

// outlives reports whether any quorum, less these of the relays asked, keeps as much as the loss of the owner's zone must leave.
func (q CustodyQuorum) outlives(gone []string) bool {
	return q.Total-len(gone) >= q.outside || slices.ContainsFunc(q.kin, func(k kin) bool {
		return k.count(gone) == len(gone) && k.reachable >= q.Useful
	})
}
