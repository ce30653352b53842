package directory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
)

// ErrRival marks another edition with the node's own serial.
var ErrRival = fmt.Errorf("%w: the node has another edition with the same number", ErrNotNewer)

// Supersedes reports whether d is the later edition. The order is total, so no replay leads back.
func (d *Directory) Supersedes(old *Directory) bool {
	handedOver := cmp.Compare(len(d.spec.Handovers), len(old.spec.Handovers)) // Nobody can leave a new keeper.
	return cmp.Or(cmp.Compare(d.Serial(), old.Serial()), handedOver, d.signedAt.Compare(old.signedAt), bytes.Compare(d.short, old.short)) > 0
}

// QueryForNewer is how a client that has d asks a node. The time tells two editions under one serial apart.
func (d *Directory) QueryForNewer() url.Values {
	query := url.Values{"after": {strconv.FormatUint(d.Serial(), 10)}}
	if !d.signedAt.IsZero() {
		query.Set("signed", d.signedAt.Format(time.RFC3339Nano))
	}
	return query
}

// Edition is how a node names d to clients.
func (d *Directory) Edition() api.Edition {
	return api.Edition{Serial: d.Serial(), SignedAt: d.QueryForNewer().Get("signed")}
}

// IsNewsTo reports whether d may supersede the edition of the client that sent this query.
func (d *Directory) IsNewsTo(query url.Values) bool {
	after, err := strconv.ParseUint(query.Get("after"), 10, 64)
	isRival := after == d.Serial() && query.Has("signed") && query.Get("signed") != d.signedAt.Format(time.RFC3339Nano)
	return err != nil || after < d.Serial() || isRival
}

// checkRival lets next replace an edition with its serial.
func checkRival(old, next *Directory) error {
	if !next.Supersedes(old) {
		return ErrRival
	}
	// The keeper's own check compared each with their predecessor, and not with each other.
	if err := CheckStep(old, next); err != nil {
		return errors.Join(fmt.Errorf("two editions have the number %d, and the keeper must compare them and sign again", next.Serial()), err)
	}
	return nil
}
