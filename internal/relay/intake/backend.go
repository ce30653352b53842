package intake

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
)

// A Backend is the relay behind the client routes. Its methods are called from
// many goroutines at once.
type Backend interface {
	// Ready reports whether the relay has caught up and may acknowledge heads.
	Ready() bool
	// Logs returns the known logs: the same pointer until the directory changes.
	Logs() *head.Logs
	// Table returns the settled heads that need no signature check, or nil.
	Table() *Table
	// Recall looks heads up in the almanac. It may block for some milliseconds.
	Recall([]almanac.Query)
	// RecallsAtOnce reports whether Recall is unlikely to block.
	RecallsAtOnce() bool
	// MayRecall reports, without blocking, whether Recall is likely to find a checkpoint.
	MayRecall(raw []byte) bool
	// Conflicts reports whether a tree, which nobody has verified yet, conflicts with the mirror.
	Conflicts(log head.LogID, tree head.Tree) bool
	// Takes reports whether the road has room for a client's heads. Those that conflict need none.
	Takes(client netip.Addr) bool
	// Keeps reports whether there is also room for a few heads that got "retry" unread. A flooder's take none from the others.
	Keeps() (ofClients, ofFlooders bool)
	// Spool returns where such heads wait for that room.
	Spool() Spool
	// RetryAfter is how long a client that is turned away should stay away.
	RetryAfter() time.Duration
	// Admit blocks until the heads are durable, for a few seconds at most, and
	// returns one result for each. With a ctx that has ended it still mixes them.
	Admit(ctx context.Context, in HandIn) (results []api.Result, ticket string)
	// Collect says what has become of a ticket's heads, except those at the places to skip. It does not block.
	Collect(ticket string, skip ...int) ([]api.Collected, bool)
	// Backlog says, before an Admit, about how many heads still wait for their checks.
	Backlog(heads int)
	// Pollen returns the common heads: the same pointer until they change.
	Pollen() *Pollen
}

// Elsewhere asks another relay behind the same URL for a ticket of its own. It blocks for a few seconds at most.
type Elsewhere func(client visitor.ID, ticket string, skip []int) (Collection, error)

// A Spool keeps records in order, also over a restart.
type Spool interface {
	// Add does not block, and reports whether the record had room.
	Add(record []byte) bool
	// Take removes a few of the oldest, if there are any.
	Take() [][]byte
	Bytes() int
}

// A HandIn is one client's verified heads.
type HandIn struct {
	Client netip.Addr
	// Heads has a zero Head for each one that was refused or not read.
	// The backend does not keep the slice.
	Heads []head.Head
	// Among is set for a head that is read late, and counts those that were left unread with it.
	Among int
	// Recalled has what Recall found of each head, or is nil if it was not asked. The backend copies any of its proofs that it keeps.
	Recalled []almanac.Query
	// Pollen is what the client wants proofs to, or nil if it wants none.
	Pollen *Pollen
}

// Pollen is what every client is handed back. It is never modified once a Backend has returned it.
type Pollen struct {
	// Grains has at most one head of each log.
	Grains []Grain
	// Forked lists the origins of the logs with a proven fork.
	Forked []string
	News   News
	// Fuller, if set, may give a pollen that IsFull: one of older heads, with the lines of all auditors.
	Fuller func() *Pollen
	IsFull bool
}

// News dates a list of forked logs.
type News struct {
	api.News
	// IsStale, if set, is asked for each answer, since a relay that stalls makes no new Pollen.
	IsStale func() bool
}

// Unknown is the news of a relay that has none.
var Unknown = News{News: api.News{Partial: true}}

// Full returns the full pollen, or p if there is none.
func (p *Pollen) Full() *Pollen {
	if p.Fuller == nil {
		return p
	}
	return cmp.Or(p.Fuller(), p)
}

// A Grain is the common head of one log.
type Grain struct {
	Head head.Head
	// Note is the head as it is served, with the auditors' cosignatures.
	Note []byte
	// Proofs lead to Head from some public trees.
	Proofs Proofs
}

// Proofs are verified and encoded once for all who ask. Which trees they
// have must not depend on anybody's heads, since they make an answer quicker.
type Proofs map[head.Tree]encodedProof

type encodedProof struct {
	hashes head.Proof
	member []byte
}

// Add keeps a verified proof.
func (p Proofs) Add(from head.Tree, proof head.Proof) {
	p[from] = encodedProof{proof, appendProof(make([]byte, 0, proofBytes(proof)), proof)}
}

// From returns the proof from a tree, or nil. The caller must not modify it.
func (p Proofs) From(tree head.Tree) head.Proof { return p[tree].hashes }

// Of returns a log's grain. A nil Pollen has none.
func (p *Pollen) Of(log head.LogID) (Grain, bool) {
	if p != nil {
		for _, grain := range p.Grains {
			if grain.Head.LogID() == log {
				return grain, true
			}
		}
	}
	return Grain{}, false
}
