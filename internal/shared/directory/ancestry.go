package directory

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"
)

// maxAncestors bounds the earlier editions that one names.
const maxAncestors = 64

// ancestor names an edition by its serial and a hash.
type ancestor string

func (d *Directory) asAncestor() ancestor {
	return ancestor(fmt.Sprintf("%d %.8x", d.Serial(), sha256.Sum256(content(d.short))))
}

func (a ancestor) serial() (serial uint64) {
	_, _ = fmt.Sscan(string(a), &serial) // A damaged name matches no edition.
	return serial
}

// bequest is the placement from which the next edition starts.
func (d *Directory) bequest() Placement {
	p := d.spec.Placement
	p.follows = append([]ancestor{d.asAncestor()}, p.follows[:min(len(p.follows), maxAncestors-1)]...)
	return p
}

// CheckDescent is [CheckPush] for an edition that was signed without knowing old. The steps
// to any other were checked or forced at their signing.
func CheckDescent(old, next *Directory) error {
	follows := next.spec.Placement.follows
	reachesBack := slices.ContainsFunc(follows, func(a ancestor) bool { return a.serial() <= old.Serial() })
	if !reachesBack || !old.IsWhole() || slices.Contains(follows, old.asAncestor()) {
		return nil
	}
	if err := CheckPush(old.Bytes(), next.Bytes()); err != nil {
		return fmt.Errorf(`it was signed without the edition in use, so only "directory push --force" brings it here: %w`, err)
	}
	return nil
}

// WasSignedBefore is false for an edition that does not say.
func (d *Directory) WasSignedBefore(t time.Time) bool {
	return !d.signedAt.IsZero() && d.signedAt.Before(t)
}

// NamesAncestors is false for a network's first edition, and for those of releases that named none.
func (d *Directory) NamesAncestors() bool { return len(d.spec.Placement.follows) > 0 }
