package api

import (
	"encoding/json"
	"errors"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

// A relay's routes for clients.
const (
	PollinatePath = "/v1/pollinate"
	PollenPath    = "/v1/pollen"
	CollectPath   = "/v1/collect"
)

// The limits of one hand-in.
const (
	MaxHeads = 256
	MaxBody  = 1 << 20
)

// What a relay says about one head.
const (
	Durable = "durable" // the acknowledgement
	Refused = "refused" // final, with a reason
	Retry   = "retry"   // keep it, and try later or elsewhere
)

// Why a relay refuses a head.
const (
	Malformed    = "malformed"
	UnknownKey   = "unknown-key"
	BadSignature = "bad-signature"
	HeadRate     = "head-rate"
)

// Answer is a relay's answer to a hand-in.
type Answer struct {
	Heads  []Result `json:"heads"`            // one for each head, in order
	Pollen []string `json:"pollen,omitempty"` // with ?pollen=1
	// Forked lists the origins of the logs with a proven fork, with ?pollen=1.
	Forked []string `json:"forked,omitempty"`
	News            // with ?pollen=1
	// Ticket is the body to post to CollectPath. It comes with ?pollen=1, if some head has no proof yet.
	Ticket string `json:"ticket,omitempty"`
}

// Result is the answer for one head.
type Result struct {
	Status string `json:"status"`
	Reason string `json:"reason,omitempty"`
	Detail string `json:"detail,omitempty"`
	// Common is the checkpoint to hold instead of one refused for HeadRate.
	Common string `json:"common,omitempty"`
	// Proof leads from the head to Common, or else to its log's pollen.
	// Nil (absent) means "not yet"; empty means that no hashes are needed.
	Proof tlog.TreeProof `json:"proof,omitzero"`
	// Evidence sets the head against a public one. Verify it with evidence.Parse.
	Evidence json.RawMessage `json:"evidence,omitempty"`
	// OverBudget says that the log is reported for tagging, so the head may be a tag.
	OverBudget bool `json:"over_budget,omitempty"`
}

// What a ticket brings for one head, beside [Consistent] and [Conflicting].
const (
	Waiting = "waiting" // nothing yet
	Held    = "held"    // auditors have it, and cannot judge it yet
	Skipped = "skipped" // the client did not ask
)

// CollectTarget is CollectPath for a client that wants nothing of the heads at some places of its hand-in.
func CollectTarget(heads int, skips func(place int) bool) string {
	target, separator := CollectPath, "?skip="
	for place := range heads {
		if skips(place) {
			target, separator = target+separator+strconv.Itoa(place), ","
		}
	}
	return target
}

// ParseSkip reads the places that CollectTarget lists.
func ParseSkip(list string) (places []int, err error) {
	if list == "" {
		return nil, nil
	}
	for number := range strings.SplitSeq(list, ",") {
		place, err := strconv.Atoi(number)
		if places = append(places, place); err != nil || place < 0 || place >= MaxHeads || len(places) > MaxHeads {
			return nil, errors.New("skip must list places in the hand-in, from 0 to 255, as in skip=0,2")
		}
	}
	return places, nil
}

// Collection is a relay's answer to a ticket.
type Collection struct {
	Heads []Collected `json:"heads"` // one for each head of the hand-in, in order
}

// UnknownTicket is the error with which a relay answers a ticket that it does not have.
const UnknownTicket = "the ticket is unknown or forgotten; hand the heads in again"

// Collected is what has become of one head.
type Collected struct {
	State string `json:"state"`
	// Reason is HeadRate, beside Consistent, for a tag. It is Unresolved, beside Conflicting,
	// if either side of the fork may be the public one.
	Reason string `json:"reason,omitempty"`
	// Proof leads from a Consistent head to the checkpoint Common.
	Common string         `json:"common,omitempty"`
	Proof  tlog.TreeProof `json:"proof,omitzero"`
	// Evidence sets a Conflicting head against another of its log.
	Evidence json.RawMessage `json:"evidence,omitempty"`
}

// Error is the body of an answer that rejects a whole request.
type Error struct {
	Error string `json:"error"`
}
