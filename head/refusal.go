package head

import (
	"errors"
	"fmt"
)

// The reasons for which a head is refused.
const (
	Malformed    = "malformed"
	UnknownKey   = "unknown-key"
	BadSignature = "bad-signature"
)

// Refusal is the error for bytes that are not a valid head of a known log.
type Refusal struct {
	Reason string // Malformed, UnknownKey or BadSignature
	Detail string // for people; it never quotes the refused bytes
}

func (r *Refusal) Error() string { return r.Reason + ": " + r.Detail }

func refuse(reason, format string, args ...any) error {
	return &Refusal{Reason: reason, Detail: fmt.Sprintf(format, args...)}
}

// IsForged reports whether err refuses a head that no honest node would pass on.
// An unknown key does not count: the sender may know more logs than we do.
func IsForged(err error) bool {
	var r *Refusal
	return errors.As(err, &r) && r.Reason != UnknownKey
}
