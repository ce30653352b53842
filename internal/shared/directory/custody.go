package directory

// Networks of these sizes put the shares of a key into its parcels.
const fewestWithEscrow, mostWithEscrow = 4, 6

// CustodySizes says how many relays keep one relay's parcels, and how many share its keys.
type CustodySizes struct {
	Custodians int // They are sent each parcel, and inherit it.
	Copies     int // So many of them must sync it before it is acknowledged.
	Holders    int // They are sent a share of each key. The custodians are the first of them.
	Shares     int // So many of them must sync theirs.
	Threshold  int // So many shares make the key.
}

// CustodyFor gives the sizes for a number of relays. With 5% of those lying, rounded up, and two more
// crashing, under 1% of networks have a relay whose parcels can be lost or opened. Custody's sizes_test.go works that out.
func CustodyFor(relays int) CustodySizes {
	switch {
	case relays >= 440:
		return CustodySizes{Custodians: 9, Copies: 7, Holders: 22, Shares: 19, Threshold: 11}
	case relays >= 200:
		return CustodySizes{Custodians: 8, Copies: 6, Holders: 18, Shares: 16, Threshold: 9}
	case relays > 80:
		return CustodySizes{Custodians: 8, Copies: 6, Holders: 15, Shares: 13, Threshold: 7}
	case relays > 60:
		return CustodySizes{Custodians: 8, Copies: 6, Holders: 12, Shares: 10, Threshold: 5}
	case relays > 40:
		return CustodySizes{Custodians: 8, Copies: 6, Holders: 10, Shares: 8, Threshold: 4}
	case relays > 20:
		return CustodySizes{Custodians: 8, Copies: 6, Holders: 8, Shares: 6, Threshold: 3}
	case relays > mostWithEscrow:
		return CustodySizes{Custodians: 6, Copies: 4, Holders: 6, Shares: 4, Threshold: 2}
	case relays >= fewestWithEscrow:
		return CustodySizes{Custodians: relays - 1, Copies: 2, Holders: relays - 1, Shares: 2, Threshold: 2}
	}
	return CustodySizes{Custodians: 2, Copies: 2, Holders: 2, Shares: 2, Threshold: 1}
}

// LyingHolders is how many of a relay's key holders may pool or withhold their shares, and do no harm.
func (s CustodySizes) LyingHolders() int { return max(s.Shares-s.Threshold-1, 0) }

// LyingCustodians is how many of those may also be its custodians.
func (s CustodySizes) LyingCustodians() int { return min(s.Copies-2, s.LyingHolders()) }

// UsesEscrow reports whether any second relay can open a copy of a parcel.
func (d *Directory) UsesEscrow() bool {
	return len(d.Holding()) >= fewestWithEscrow && len(d.Holding()) <= mostWithEscrow
}

// CustodyHolders names the relays that get an owner's parcels, and the shares of its keys, while all are up.
func (d *Directory) CustodyHolders(owner string) (custodians, keyHolders []string) {
	parcel, key := d.CustodyQuorums(owner)
	return parcel.asked(d.After(owner, Relay)), key.asked(d.After(owner, Relay))
}
