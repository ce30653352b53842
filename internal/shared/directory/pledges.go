package directory

import "slices"

const (
	pledgeAuditors, pledgeRelays = 4, 5
	// fewestSpreadHolders still have a quorum after any two crashes.
	fewestSpreadHolders = 3 * maxRemoved
)

// NearestHolders names the nodes that keep an auditor's pledge where zones and operators play no part.
// Pledges from stores of format 4 and earlier are with them in any case.
func (d *Directory) NearestHolders(auditor string) []string {
	return append(NamesOf(firstOf(d.Others(auditor, Auditor), pledgeAuditors)), NamesOf(firstOf(d.Others(auditor, Relay), pledgeRelays))...)
}

// PledgeHolders names the nodes that keep an auditor's pledge. Where it can, it leaves a quorum outside each zone and operator.
func (d *Directory) PledgeHolders(auditor string) []string {
	// It looks only twice as far, or a relay that names a rare zone would hold every pledge.
	auditors, relays := firstOf(d.Others(auditor, Auditor), 2*pledgeAuditors), firstOf(d.Others(auditor, Relay), 2*pledgeRelays)
	a, r := min(len(auditors), pledgeAuditors), min(len(relays), pledgeRelays)
	candidates := slices.Concat(auditors[:a], relays[:r], auditors[a:], relays[r:])
	for _, kinds := range [][]groupKind{{zoneOf, operatorOf}, {zoneOf}, {operatorOf}} {
		for _, count := range []int{a + r, pledgeAuditors + pledgeRelays, fewestSpreadHolders} {
			if holders := spread(candidates, count, kinds); len(holders) == count {
				return NamesOf(holders)
			}
		}
	}
	return d.NearestHolders(auditor)
}

// spread takes up to count candidates, and no more of a group than a quorum of count can spare.
func spread(candidates []Node, count int, kinds []groupKind) (taken []Node) {
	for _, node := range candidates {
		isFull := func(groupOf groupKind) bool {
			room := count - PledgeQuorum(count)
			for _, other := range taken {
				if groupOf(other) == groupOf(node) {
					room--
				}
			}
			return groupOf(node) != "" && room <= 0
		}
		if len(taken) < count && !slices.ContainsFunc(kinds, isFull) {
			taken = append(taken, node)
		}
	}
	return taken
}

// PledgeQuorum is how many of so many holders must sync a pledge.
func PledgeQuorum(holders int) int { return (2*holders + 2) / 3 }
