package directory

import "slices"

// Sources names the other nodes of a role that may have what a node lacks: those on the ring,
// in order from its place, and then those that are leaving. Every previous holder is among them.
func (d *Directory) Sources(name string, role Role) []string {
	leavers := slices.DeleteFunc(d.Leavers(role), func(leaver string) bool { return leaver == name })
	return append(NamesOf(d.Others(name, role)), leavers...)
}

// Everyone names all auditors and then all relays, also those that are leaving.
func (d *Directory) Everyone() []string {
	return slices.Concat(NamesOf(d.Auditors()), d.Leavers(Auditor), NamesOf(d.Relays()), d.Leavers(Relay))
}

// Leavers names the nodes of a role that are leaving.
func (d *Directory) Leavers(role Role) (names []string) {
	for i := range d.spec.Nodes {
		if node := &d.spec.Nodes[i]; node.Leaving && node.Role == role {
			names = append(names, node.Name)
		}
	}
	return names
}

// IsLeaving reports that of one node.
func (d *Directory) IsLeaving(name string) bool {
	node, _ := d.Node(name)
	return node.Leaving
}

// Predecessors names the nodes of a role whose work has gone to others: the leavers, and the shards' previous holders.
// A majority of the ring may be new, and know nothing of what these do.
func (d *Directory) Predecessors(role Role) []string {
	names := d.Leavers(role)
	for _, holders := range d.Shards(role) {
		names = append(names, holders.Previous...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// LeavingLiars is how many more relays than [Sizing.F] may lie while the leavers are still heard.
func (d *Directory) LeavingLiars() int {
	return sizingFor(len(d.Holding())+d.leavingSites).F - d.Sizing().F
}
