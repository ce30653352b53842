// Package client takes part in pollination on behalf of an application.
//
// The application gives every tree head that it relies on to [Client.Add], and
// calls [Client.Pollinate] now and then. The client trusts no relay. A relay can
// acknowledge a head and drop it, or refuse it falsely, so neither answer makes
// the client let go. It keeps a head, and starts each round at another relay,
// until it has verified a proof from that head to one that a quorum of auditors
// cosigned. No such proof exists for a head of a hidden fork.
//
// The client talks to relays only. It hands in canonical bytes, in an order that
// says nothing of when it got them, and never a head that a relay gave it, so a
// relay cannot plant a mark on it.
//
// [Relays.Submit] is the stateless part, for callers that keep their own heads.
package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
)

// DefaultHeadsPerLog is how many heads of one log a client holds at most.
const DefaultHeadsPerLog = 256

// Errors of a [Client].
var (
	ErrFull   = errors.New("the client holds too many unproven heads of this log")
	ErrLocked = errors.New("another client is using this state file")
	ErrClosed = errors.New("the client is closed")
)

// Config configures a [Client].
type Config struct {
	Logs        *head.Logs
	Relays      Relays
	Auditors    *head.Quorum // who must vouch before a head is let go
	StateFile   string       // empty keeps the heads in memory only
	HeadsPerLog int          // zero means DefaultHeadsPerLog
}

// Client holds heads until they are proven to be part of the public history.
// It is safe for concurrent use.
type Client struct {
	config Config

	mu     sync.Mutex
	file   *stateFile // nil in memory-only mode
	state  state
	closed bool
}

// Held is a head that the client has not seen proven.
type Held struct {
	Head   head.Head
	Rounds int // in which it was offered to relays
}

// Outcome is what one round did for one head.
type Outcome struct {
	Held
	Result
	// CoveredBy is the cosigned head that this one was proven a prefix of, upon
	// which the client let it go. It is zero if the client still holds the head.
	CoveredBy head.Head
}

// Open locks and reads the state file, which need not exist yet.
func Open(config Config) (*Client, error) {
	if config.Logs == nil || config.Auditors == nil || len(config.Relays.URLs) == 0 {
		return nil, errors.New("a client needs logs, a quorum of auditors and at least one relay")
	}
	c := &Client{config: config}
	if config.StateFile == "" {
		return c, nil
	}
	var err error
	if c.file, err = lockStateFile(config.StateFile); err != nil {
		return nil, err
	}
	if c.state, err = c.file.load(config.Logs); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Close releases the state file.
func (c *Client) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	if c.file == nil {
		return nil
	}
	return c.file.lock.Unlock()
}

// Add holds a head. When it returns nil, the head is synced to the state file.
// A full client returns [ErrFull]: any head that it dropped could be the evidence.
func (c *Client) Add(h head.Head) error {
	if _, ok := c.config.Logs.ByOrigin(h.Origin()); !ok {
		return fmt.Errorf("the client does not know the log %q", h.Origin())
	}
	return c.update(func(s *state) error {
		sameLog := 0
		for _, held := range s.held {
			if held.Head.ID() == h.ID() {
				return nil
			}
			if held.Head.LogID() == h.LogID() {
				sameLog++
			}
		}
		if sameLog >= cmp.Or(c.config.HeadsPerLog, DefaultHeadsPerLog) {
			return ErrFull
		}
		s.held = append(s.held, Held{Head: h})
		slices.SortFunc(s.held, func(a, b Held) int { return bytes.Compare(a.Head.Bytes(), b.Head.Bytes()) })
		return nil
	})
}

// Held returns the heads that the client holds.
func (c *Client) Held() []Held {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.state.held)
}

// SetAside counts the heads in the state file that the configured logs do not
// verify. They stay in the file, and are used again once their key is back.
func (c *Client) SetAside() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.state.setAside)
}

// Pollinate runs one round: it hands each head to one relay after another, until
// one acknowledges it or proves it covered. The error is nil if that happened for
// every head; the outcomes are valid either way.
func (c *Client) Pollinate(ctx context.Context) ([]Outcome, error) {
	held, relays, err := c.startRound()
	if err != nil {
		return nil, err
	}
	outcomes, raw := make([]Outcome, len(held)), make([][]byte, len(held))
	for i, h := range held {
		outcomes[i].Held, raw[i] = h, h.Head.Bytes()
	}
	vouch := voucher{logs: c.config.Logs, auditors: c.config.Auditors, checked: map[string]head.Head{}}
	covered := map[head.ID]bool{}
	results, walkErr := relays.walk(ctx, raw, true, func(i int, said api.Result, whole *api.Answer) bool {
		h := held[i].Head
		outcomes[i].CoveredBy = vouch.cover(h, said, whole.Pollen)
		covered[h.ID()] = !outcomes[i].CoveredBy.IsZero()
		return covered[h.ID()] || said.Status == Durable
	})
	for i := range outcomes {
		outcomes[i].Result = results[i]
	}
	return outcomes, errors.Join(walkErr, c.update(func(s *state) error {
		s.held = slices.DeleteFunc(s.held, func(h Held) bool { return covered[h.Head.ID()] })
		return nil
	}))
}

// startRound moves on to the next first relay before any is asked, so that
// neither an answer nor a crash can pin the client to one relay.
func (c *Client) startRound() (held []Held, relays Relays, err error) {
	relays = c.config.Relays
	err = c.update(func(s *state) error {
		if len(s.held) == 0 {
			return nil
		}
		first := s.rounds % uint64(len(relays.URLs))
		relays.URLs = slices.Concat(relays.URLs[first:], relays.URLs[:first])
		s.rounds++
		for i := range s.held {
			s.held[i].Rounds++
		}
		held = slices.Clone(s.held)
		return nil
	})
	return held, relays, err
}

// update changes a copy of the state, and adopts the copy once it is on disk.
func (c *Client) update(change func(*state) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return ErrClosed
	}
	next := c.state
	next.held = slices.Clone(next.held)
	if err := change(&next); err != nil {
		return err
	}
	if c.file != nil && !slices.Equal(next.held, c.state.held) {
		if err := c.file.save(next); err != nil {
			return err
		}
	}
	c.state = next
	return nil
}
