// Package source talks to one log, and believes nothing that it has not checked.
//
// A log offers its latest head, and either hash tiles (c2sp.org/tlog-tiles,
// c2sp.org/static-ct-api, the Go checksum database) or RFC 6962 proofs. A Source
// hides the difference: Latest gives a head with a good signature, and Link
// gives the root that a tree has at a smaller size, with the proof.
//
// Honest logs send stale, short and throttled answers all the time, so no error
// from this package is a sign of a fork. It only means "not now".
package source

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"keelstone.example/treepollen/head"
)

// maxHeadBytes leaves room for the cosignatures that logs attach to a head.
const maxHeadBytes = 128 << 10

// Source is a client of one log. It is safe for concurrent use.
type Source struct {
	log    *head.Log
	server *server

	// newest is the largest size that Latest has seen. Its partial tiles stand
	// in for those of sizes that the log never published.
	newest atomic.Int64
	spare  spare
	// last spares most polls a signature check.
	last atomic.Pointer[answer]
}

// answer is a body from the log, and the head that it opened to under logs.
type answer struct {
	body []byte
	logs *head.Logs
	head head.Head
}

// New returns a Source that reaches log through client. A nil client means
// http.DefaultClient.
func New(log *head.Log, client *http.Client) *Source {
	return &Source{log: log, server: newServer(strings.TrimSuffix(log.URL, "/"), client)}
}

// HasTiles reports whether log can be mirrored without naming a head to it.
func HasTiles(log *head.Log) bool {
	return log.URL != "" && log.API != head.APIRFC6962
}

// Latest returns the head that the log serves now. The log must be one of logs.
func (s *Source) Latest(ctx context.Context, logs *head.Logs) (latest head.Head, err error) {
	path, open := "checkpoint", logs.Open
	switch s.log.API {
	case head.APISumDB:
		path = "latest"
	case head.APIRFC6962:
		path, open = "ct/v1/get-sth", s.log.OpenSTH
	}
	err = s.server.get(ctx, path, maxHeadBytes, func(body []byte) (err error) {
		if last := s.last.Load(); last != nil && last.logs == logs && bytes.Equal(body, last.body) {
			latest = last.head
			return nil
		}
		if latest, err = open(body); err != nil {
			return err
		}
		if latest.LogID() != s.log.ID() {
			return fmt.Errorf("the head is of another log, %q", latest.Origin())
		}
		s.last.Store(&answer{body, logs, latest})
		return nil
	})
	if err != nil {
		return head.Head{}, err
	}
	if latest.Size() > s.newest.Load() {
		s.newest.Store(latest.Size())
	}
	return latest, nil
}

// Link asks the log what the tree to looked like at the size of claim. It
// returns that smaller tree and a verified proof from it to to. The root of
// claim is only a guess that can save a request: if the result differs from
// claim, then claim and to are on different branches.
//
// The log learns both sizes, so they must be public, or have been through the mix.
func (s *Source) Link(ctx context.Context, claim, to head.Tree) (head.Tree, head.Proof, error) {
	switch {
	case claim.N < 0 || claim.N > to.N:
		return head.Tree{}, nil, fmt.Errorf("a tree of size %d has no prefix of size %d", to.N, claim.N)
	case claim.N == to.N:
		return to, nil, nil
	case claim.N == 0:
		return head.Tree{Hash: sha256.Sum256(nil)}, nil, nil
	case s.log.API == head.APIRFC6962:
		return s.linkByProof(ctx, claim, to)
	default:
		return s.linkByTiles(ctx, claim.N, to)
	}
}

var errNoURL = errors.New("the log has no url")
