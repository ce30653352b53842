package directory

// SettlingQuorum says which other relays must have a public head before one acknowledges it without custody.
func (d *Directory) SettlingQuorum(relay string) CustodyQuorum {
	liars := d.Sizing().F
	return CustodyQuorum{Total: maxRemoved + liars, Useful: 1, outside: liars + 1, kin: kinOf(d, relay)}
}
