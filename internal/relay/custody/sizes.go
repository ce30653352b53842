package custody

import "keelstone.example/treepollen/internal/shared/directory"

// Sizes says how many relays keep one relay's parcels, and how many share its keys.
type Sizes struct {
	Custodians int // They are sent each parcel, and inherit it.
	Copies     int // So many of them must sync it before it is acknowledged.
	Holders    int // They are sent a share of each key. The custodians are the first of them.
	Shares     int // So many of them must sync theirs.
	Threshold  int // So many shares make the key.
}

// SizesFor gives the sizes for a number of relays. With 5% of those lying and two more crashing, under 1%
// of networks have a relay whose parcels can be lost or opened. sizes_test.go works that out.
func SizesFor(relays int) Sizes {
	switch {
	case relays >= 440:
		return Sizes{Custodians: 9, Copies: 7, Holders: 22, Shares: 19, Threshold: 11}
	case relays >= 200:
		return Sizes{Custodians: 8, Copies: 6, Holders: 18, Shares: 16, Threshold: 9}
	case relays >= 100:
		return Sizes{Custodians: 8, Copies: 6, Holders: 15, Shares: 13, Threshold: 7}
	case relays >= 80:
		return Sizes{Custodians: 8, Copies: 6, Holders: 12, Shares: 10, Threshold: 5}
	case relays >= 60:
		return Sizes{Custodians: 8, Copies: 6, Holders: 10, Shares: 8, Threshold: 4}
	case relays >= 40:
		return Sizes{Custodians: 8, Copies: 6, Holders: 8, Shares: 6, Threshold: 3}
	case relays > mostWithEscrow:
		return Sizes{Custodians: 6, Copies: 4, Holders: 6, Shares: 4, Threshold: 2}
	case relays >= fewestWithEscrow:
		return Sizes{Custodians: relays - 1, Copies: 2, Holders: relays - 1, Shares: 2, Threshold: 2}
	}
	return Sizes{Custodians: 2, Copies: 2, Holders: 2, Shares: 2, Threshold: 1}
}

func sizesOf(d *directory.Directory) Sizes { return SizesFor(len(d.Relays())) }

// LyingHolders is how many of a relay's key holders may pool or withhold their shares, and do no harm.
func (s Sizes) LyingHolders() int { return max(s.Shares-s.Threshold-1, 0) }

// LyingCustodians is how many of those may also be its custodians.
func (s Sizes) LyingCustodians() int { return min(s.Copies-2, s.LyingHolders()) }

// Custodians lists the relays that keep an owner's parcels while all are up. They are also its heirs.
func Custodians(d *directory.Directory, owner string) []directory.Node {
	return firstOf(d.After(owner, directory.Relay), sizesOf(d).Custodians)
}

// KeyHolders lists the relays that have the shares of an owner's keys while all are up.
func KeyHolders(d *directory.Directory, owner string) []directory.Node {
	return firstOf(d.After(owner, directory.Relay), sizesOf(d).Holders)
}

func firstOf[T any](list []T, count int) []T {
	count = min(len(list), count)
	return list[:count:count]
}
