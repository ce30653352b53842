package directory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
)

// ErrRival marks another edition with the node's own serial.
var ErrRival = fmt.Errorf("%w: the node has another edition with the same number", ErrNotNewer)

// checkRival lets next replace an edition with its serial. The order is total, so no replay leads back.
func checkRival(old, next *Directory) error {
	handedOver := cmp.Compare(len(next.spec.Handovers), len(old.spec.Handovers)) // Nobody can leave a new keeper.
	if cmp.Or(handedOver, next.signedAt.Compare(old.signedAt), bytes.Compare(next.short, old.short)) <= 0 {
		return ErrRival
	}
	// The keeper's own check compared each with their predecessor, and not with each other.
	if err := CheckStep(old, next); err != nil {
		return errors.Join(fmt.Errorf("two editions have the number %d, and the keeper must compare them and sign again", next.Serial()), err)
	}
	return nil
}
