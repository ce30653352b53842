package directory

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// nameSet holds the nodes that go at once.
type nameSet map[string]bool

func (s nameSet) among(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !s[name] })
}

// A loss is something that too few nodes would still have.
type loss struct {
	what string
	with []string // its holders that go
}

func (l loss) String() string {
	return fmt.Sprintf("%s, the network could lose %s", strings.Join(slices.Sorted(slices.Values(l.with)), ", "), l.what)
}

// lossWithout finds something that an acknowledgement or a cosignature counts on, and that goes
// with some nodes. It takes every node to have been up and ready until then.
func (d *Directory) lossWithout(gone nameSet) (loss, bool) {
	for _, find := range []func(nameSet) (loss, bool){d.lostParcels, d.lostDeposits, d.lostHashes, d.lostPledge} {
		if l, lost := find(gone); lost {
			return l, true
		}
	}
	return loss{}, false
}

// lostParcels looks only at owners that go, since any other opens its own copy.
func (d *Directory) lostParcels(gone nameSet) (loss, bool) {
	for _, owner := range d.spec.Nodes {
		if owner.Role != Relay || !gone[owner.Name] {
			continue
		}
		parcel, key := d.CustodyQuorums(owner.Name)
		for _, q := range []CustodyQuorum{parcel, key} {
			if with := gone.among(q.asked(d.After(owner.Name, Relay))); len(with) >= maxRemoved && !q.outlives(with) {
				return loss{"the pending heads of " + owner.Name, append(with, owner.Name)}, true
			}
		}
	}
	return loss{}, false
}

func (d *Directory) lostShard(role Role, gone nameSet) (loss, bool) {
	if !d.IsWhole() { // No node has worked under it.
		return loss{}, false
	}
	for shard, holders := range d.Shards(role) {
		if with := gone.among(holders.Present); len(with) == len(holders.Present) {
			return loss{fmt.Sprintf("the %ss' copies of shard %d", role, shard), with}, true
		}
	}
	return loss{}, false
}

func (d *Directory) lostDeposits(gone nameSet) (loss, bool) { return d.lostShard(Relay, gone) }

// spareRelays is how many of the first relays may keep hashes in place of missing auditors.
const spareRelays = 8

func (d *Directory) lostHashes(gone nameSet) (loss, bool) {
	if len(d.Auditors()) > maxRemoved {
		return d.lostShard(Auditor, gone)
	}
	with := gone.among(NamesOf(slices.Concat(d.Auditors(), firstOf(d.Holding(), spareRelays))))
	return loss{"the copies that relays keep while there are under three auditors", with}, len(with) > maxRemoved
}

// lostPledge keeps a copy for an auditor that stays, and then loses its disk.
func (d *Directory) lostPledge(gone nameSet) (loss, bool) {
	for _, auditor := range d.Auditors() {
		holders := d.PledgeHolders(auditor.Name)
		if with := gone.among(holders); !gone[auditor.Name] && len(with) > maxRemoved && len(with) >= PledgeQuorum(len(holders)) {
			return loss{"the last pledge of " + auditor.Name, with}, true
		}
	}
	return loss{}, false
}

// Losses says, a line for each, which zones, operators and single nodes the network cannot lose at once.
// Of a short form, it cannot judge the shards.
func (d *Directory) Losses() (lines []string) {
	n := needsOf(d)
	tell := func(what string, nodes []Node) {
		if harms := n.harmsOfLosing(nodes); len(harms) > 0 {
			lines = append(lines, fmt.Sprintf("%s: %s", what, strings.Join(harms, "; ")))
		}
	}
	tell("any one relay", firstOf(d.Holding(), 1))
	tell("any one auditor", firstOf(d.Auditors(), 1))
	groups := map[string][]Node{}
	for _, node := range slices.Concat(d.Relays(), d.Auditors()) {
		for kind, label := range map[string]string{"zone ": node.Zone, "operator ": node.Operator} {
			if label != "" {
				groups[kind+label] = append(groups[kind+label], node)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		group := Spec{Nodes: groups[name]}
		tell(fmt.Sprintf("%s (relays: %d, auditors: %d)", name, group.count(Relay), group.count(Auditor)), group.Nodes)
	}
	if len(groups) > 0 {
		return append(lines, "three nodes or more that share no zone or operator: "+harmLoss)
	}
	return append(lines, "three nodes or more: "+harmLoss)
}

const harmLoss = "acknowledged heads may be lost"

func (n needs) harmsOfLosing(nodes []Node) (harms []string) {
	gone := nameSet{}
	for _, node := range nodes {
		gone[node.Name] = true
	}
	if _, lost := n.lossWithout(gone); lost {
		harms = append(harms, harmLoss)
	}
	return append(harms, n.stoppages(gone)...)
}
