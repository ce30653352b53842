package directory

const pledgeAuditors, pledgeRelays = 4, 5

// PledgeHolders names the nodes that keep an auditor's pledge.
func (d *Directory) PledgeHolders(auditor string) []string {
	return append(namesOf(firstOf(d.After(auditor, Auditor), pledgeAuditors)), namesOf(firstOf(d.After(auditor, Relay), pledgeRelays))...)
}

// PledgeQuorum is how many of so many holders must sync a pledge.
func PledgeQuorum(holders int) int { return (2*holders + 2) / 3 }
