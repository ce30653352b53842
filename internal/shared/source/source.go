// Package source talks to one log, and believes nothing that it has not checked.
//
// A log offers its latest head, and either hash tiles (c2sp.org/tlog-tiles,
// c2sp.org/static-ct-api, the Go checksum database) or proofs (RFC 6962, Rekor
// v1, Sigsum). A Source hides the difference: Latest gives a head with a good
// signature, and Link gives the root that a tree has at a smaller size, with the
// proof.
//
// Honest logs send stale, short and throttled answers all the time, so no error
// from this package is a sign of a fork. It only means "not now".
//
// A Source learns the rate that its log allows and keeps to it, so a node should
// have one for each log. Polls go ahead of questions about old sizes.
package source

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
)

var (
	// ErrThrottled means that the log's rate limit left no room for a request.
	ErrThrottled = errors.New("the log asked for a pause")

	errTurnedAway = fmt.Errorf("%w", ErrThrottled)

	errPruned = errors.New("the log has pruned those entries")
	errNoURL  = errors.New("the log has no url")
)

// IsThrottled reports whether err comes from the log's rate limit. That is our
// problem, and no sign that the log withholds anything.
func IsThrottled(err error) bool { return errors.Is(err, ErrThrottled) }

// WasTurnedAway reports whether a throttled question reached the log, and did not just queue here.
func WasTurnedAway(err error) bool { return errors.Is(err, errTurnedAway) }

// IsPruned reports whether the log refused hashes that it does not owe, because
// they are below its min_index.
func IsPruned(err error) bool { return errors.Is(err, errPruned) }

// HasTiles reports whether log can be mirrored without naming a head to it.
func HasTiles(log *head.Log) bool {
	return log.URL != "" && (log.API == head.APITiles || log.API == head.APISumDB)
}

// Source is a client of one log. It is safe for concurrent use.
type Source struct {
	log    *head.Log
	server *server
	cache  tileCache
	signed signedSizes
	pruned prunedRange
	hasURL bool
	stale  atomic.Int64
	last   atomic.Pointer[poll]
}

// New returns a Source that reaches log through client. A nil client does not
// tell the log who is asking. Only one from [NewClient] follows redirects to
// other hosts.
func New(log *head.Log, client *http.Client) *Source {
	return At(log, client, append([]string{log.URL}, log.Config().URLs...)...)
}

// At is [New] for a copy of the log. It asks none of the log's own addresses.
func At(log *head.Log, client *http.Client, urls ...string) *Source {
	if client == nil {
		client = anonymousClient()
	}
	return &Source{log: log, hasURL: urls[0] != "", server: newServer(urls, client)}
}

// PausedUntil is the end of the last pause that the log asked of questions. Polls
// need not wait for it: they fail at once during a pause of their own.
func (s *Source) PausedUntil() time.Time { return s.server.inUse().pace.pausedUntil() }

// Waiting is how long this node has kept to the pause that the log asked for last. That time says nothing of the log.
func (s *Source) Waiting() time.Duration {
	var last time.Time
	for _, at := range s.server.all {
		last = later(last, at.pace.refusedAt())
	}
	if last.IsZero() {
		return 0
	}
	return time.Since(last)
}

// IsLimited reports whether the log has lately refused requests, so that they now wait for turns.
func (s *Source) IsLimited() bool { return s.server.inUse().pace.hasLimit() }

// PollGap is the least pause between polls that leaves room for questions under the log's rate limit.
func (s *Source) PollGap() time.Duration { return s.server.inUse().pace.pollGap() }

// Link asks the log what the tree to looked like at the size of claim. It
// returns that smaller tree and a verified proof from it to to. The root of
// claim is only a guess that can save a request: if the result differs from
// claim, then claim and to are on different branches.
//
// The log learns both sizes, so they must be public, or have been through the mix.
func (s *Source) Link(ctx context.Context, claim, to head.Tree) (head.Tree, head.Proof, error) {
	switch err := checkPrefix(claim.N, to); {
	case err != nil:
		return head.Tree{}, nil, err
	case claim.N == to.N:
		return to, nil, nil
	case claim.N == 0:
		return head.Tree{Hash: head.EmptyRoot()}, nil, nil
	case HasTiles(s.log):
		l, _, err := s.linkByTiles(ctx, claim.N, to)
		return l.from, l.proof, err
	case !s.hasURL:
		return head.Tree{}, nil, errNoURL
	default:
		l, err := s.linkByProof(ctx, claim, to)
		return l.from, l.proof, err
	}
}

// link is a smaller tree and the verified proof from it.
type link struct {
	from  head.Tree
	proof head.Proof
}

func checkPrefix(size int64, to head.Tree) error {
	if size < 0 || size > to.N || to.N > head.MaxTreeSize {
		return fmt.Errorf("a tree of size %d has no prefix of size %d", to.N, size)
	}
	return nil
}
