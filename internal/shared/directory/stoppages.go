package directory

import (
	"fmt"
	"slices"
)

// needs has the quorums that each node waits for, so that many losses can be tried against them.
type needs struct {
	*Directory
	owners  map[string]ownerNeeds
	holders map[string][]string
}

type ownerNeeds struct {
	parcel, key, settling need
}

// A need is a quorum, with the relays that are asked for it while all are up.
type need struct {
	CustodyQuorum
	ring  []Node
	usual []string
}

func (n need) isMetWithout(gone nameSet) bool {
	if !slices.ContainsFunc(n.usual, func(name string) bool { return gone[name] }) {
		return true
	}
	reach := n.slots + len(gone)
	for _, k := range n.kin {
		reach += len(k.members)
	}
	return n.IsMetBy(n.asked(slices.DeleteFunc(slices.Clone(firstOf(n.ring, reach)), func(node Node) bool { return gone[node.Name] })))
}

func needsOf(d *Directory) needs {
	n := needs{d, map[string]ownerNeeds{}, map[string][]string{}}
	for _, relay := range d.Relays() {
		parcel, key := d.CustodyQuorums(relay.Name)
		ring := d.After(relay.Name, Relay)
		needOf := func(q CustodyQuorum) need {
			q.slots = max(q.slots, q.Total)
			return need{q, ring, q.asked(ring)}
		}
		n.owners[relay.Name] = ownerNeeds{needOf(parcel), needOf(key), needOf(d.SettlingQuorum(relay.Name))}
	}
	for _, auditor := range d.Auditors() {
		n.holders[auditor.Name] = d.PledgeHolders(auditor.Name)
	}
	return n
}

func (n needs) acknowledges(relay string, gone nameSet) bool {
	return n.owners[relay].parcel.isMetWithout(gone) && n.owners[relay].key.isMetWithout(gone)
}

func (n needs) settles(relay string, gone nameSet) bool {
	return n.owners[relay].settling.isMetWithout(gone)
}

func (n needs) cosigns(auditor string, gone nameSet) bool {
	holders := n.holders[auditor]
	return len(holders)-len(gone.among(holders)) >= PledgeQuorum(len(holders))
}

func countLeft(nodes []Node, gone nameSet, works func(string, nameSet) bool) (left, working int) {
	for _, node := range nodes {
		if gone[node.Name] {
			continue
		}
		if left++; works(node.Name, gone) {
			working++
		}
	}
	return left, working
}

// stoppages says what the other nodes cannot do while some are gone.
func (n needs) stoppages(gone nameSet) (harms []string) {
	atRelays := func(harm string, works func(string, nameSet) bool) {
		if left, working := countLeft(n.Relays(), gone, works); working == 0 {
			harms = append(harms, harm)
		} else if working < left {
			harms = append(harms, fmt.Sprintf("%s at %d of the other %d relays", harm, left-working, left))
		}
	}
	atRelays("no new head is acknowledged", n.acknowledges)
	atRelays("the pollen stands still", n.settles)
	if left, working := countLeft(n.Auditors(), gone, n.cosigns); left == 0 && len(n.Auditors()) > 0 {
		harms = append(harms, "no head is judged")
	} else if working < n.Quorum() {
		harms = append(harms, "no head gets its quorum of cosignatures")
	}
	return harms
}
