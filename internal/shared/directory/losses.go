package directory

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Losses says, a line for each, which zones, operators and single nodes the network cannot lose at once.
// It goes by their numbers alone, because a node that counts copies does not ask where they are.
func (d *Directory) Losses() (lines []string) {
	groups := map[string]map[Role]int{}
	for _, node := range d.spec.Nodes {
		for kind, label := range map[string]string{"zone ": node.Zone, "operator ": node.Operator} {
			if label == "" {
				continue
			}
			if groups[kind+label] == nil {
				groups[kind+label] = map[Role]int{}
			}
			groups[kind+label][node.Role]++
		}
	}
	tell := func(what string, relays, auditors int) {
		if harms := d.harmsOfLosing(relays, auditors); len(harms) > 0 {
			lines = append(lines, fmt.Sprintf("%s: %s", what, strings.Join(harms, "; ")))
		}
	}
	tell("any one relay", 1, 0)
	tell("any one auditor", 0, min(1, len(d.Auditors())))
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		relays, auditors := groups[name][Relay], groups[name][Auditor]
		tell(fmt.Sprintf("%s (relays: %d, auditors: %d)", name, relays, auditors), relays, auditors)
	}
	return append(lines, "three nodes or more: "+harmLoss)
}

const harmLoss = "acknowledged heads may be lost"

func (d *Directory) harmsOfLosing(relays, auditors int) (harms []string) {
	// Relays make up for auditors that are missing or out of reach, so one head's three disks may be of both roles.
	if relays+auditors > maxRemoved {
		harms = append(harms, harmLoss)
	}
	if len(d.Relays())-relays < MinRelays {
		harms = append(harms, "no new head is acknowledged")
	}
	if left := len(d.Auditors()) - auditors; auditors > 0 && left == 0 {
		harms = append(harms, "no head is judged")
	} else if left < d.Quorum() {
		harms = append(harms, "no head gets its quorum of cosignatures")
	}
	return harms
}
