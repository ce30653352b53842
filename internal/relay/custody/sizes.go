package custody

import "keelstone.example/treepollen/internal/shared/directory"

// Sizes says how many relays keep one relay's parcels, and how many share its keys.
type Sizes = directory.CustodySizes

// SizesFor gives the sizes for a number of relays.
func SizesFor(relays int) Sizes { return directory.CustodyFor(relays) }

func sizesOf(d *directory.Directory) Sizes { return SizesFor(len(d.Holding())) }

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
