// Package client takes part in pollination on behalf of an application.
//
// The application gives every tree head that it relies on to [Client.Add], and
// calls [Client.Pollinate] now and then. The client trusts no relay. A relay can
// acknowledge a head and drop it, or refuse it falsely, so neither answer makes
// the client let go. It keeps a head, and starts each round at another relay,
// until it has verified a proof from that head to one that a quorum of auditors
// cosigned. No such proof exists for a head of a hidden fork. For that the network
// returns evidence, which the client verifies, saves and reports as [ErrConflict].
//
// The client hands in canonical bytes, in an order that says nothing of when it
// got them, and never a head that a relay gave it, so a relay cannot plant a mark
// on it. No other request names a head or a log.
//
// [Relays.Submit] is the stateless part, for callers that keep their own heads.
package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
)

const (
	// DefaultHeadsPerLog is how many unproven heads of one log are too many.
	DefaultHeadsPerLog = 256
	// DefaultWait is how long a round waits for the auditors' verdicts. For a head
	// that stays unproven, later rounds wait longer, up to eight minutes.
	DefaultWait = 40 * time.Second
)

// Errors of a [Client].
var (
	ErrConflict   = errors.New("your head conflicts with another that its log signed")
	ErrForked     = errors.New("a log that you use has forked")
	ErrDistrusted = errors.New("the log is marked as distrusted, so rely on none of its heads")
	ErrSetAside   = errors.New("a head of a log that you use cannot be proven, since no key that signed it is listed now")
	ErrWithheld   = errors.New("the log is reported for withholding the proof of your head, so do not rely on it")
	ErrUnproven   = errors.New("a head is unproven")
	ErrNoNews     = errors.New("no relay gave the news of forks")
	ErrFull       = errors.New("the client holds too many unproven heads of this log")
	ErrLocked     = errors.New("another client is using this state file")
	ErrClosed     = errors.New("the client is closed")
)

// Config configures a [Client]. It needs a Keeper and an address, or else Logs,
// Auditors and Relays.URLs. Any of those three overrides the directory.
type Config struct {
	Keeper    string // the public key that signs the network's directory, in base64
	Directory string // the URL of any node, or of a copy of the directory that ends in "/directory"

	Logs     *head.Logs
	Relays   Relays
	Auditors *head.Quorum // who must vouch before a head is let go

	StateFile   string        // empty keeps everything in memory only
	HeadsPerLog int           // above this, rounds report ErrFull; zero means DefaultHeadsPerLog
	Wait        time.Duration // zero means DefaultWait or longer; negative waits only for a head that is a side of evidence

	// RequireProof makes a round that leaves any head unproven return ErrUnproven, even if the head is only young.
	RequireProof bool

	// ShareStateFile unlocks the state file while a round waits for verdicts, so that the
	// next run can keep its heads. It is for a program that runs one round and exits.
	ShareStateFile bool
}

// Client holds heads until they are proven to be part of the public history.
// It is safe for concurrent use.
type Client struct {
	config    Config
	seed      uint64      // lets a round and the refresh before it draw the same relays
	refreshed atomic.Bool // since the last round

	mu     sync.Mutex
	file   *stateFile // nil in memory-only mode
	state  state
	closed bool
}

// Open locks and reads the state file, which need not exist yet. It makes no request.
func Open(config Config) (*Client, error) {
	config.Keeper = strings.TrimSpace(config.Keeper) // It may have been read from a file.
	if config.Keeper == "" && (config.Logs == nil || config.Auditors == nil || len(config.Relays.URLs) == 0) {
		return nil, errors.New("a client needs a keeper's key, or else logs, a quorum of auditors and at least one relay")
	}
	config.Relays.rests = &rests{until: map[string]time.Time{}}
	c := &Client{config: config, seed: rand.Uint64()}
	var err error
	if c.state, err = config.restore(storedState{}); err != nil {
		return nil, err
	}
	if config.StateFile == "" {
		return c, nil
	}
	if c.file, err = lockStateFile(config); err != nil {
		return nil, err
	}
	if c.state, err = c.file.load(config); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Salvage is for when [Open] fails on a state file that is locked, damaged or out of reach. Its
// client has what can be read of the file, and offers that to relays. It never writes, so
// whatever would save returns the cause.
func Salvage(config Config, cause error) (*Client, error) {
	path := config.StateFile
	config.StateFile = ""
	c, err := Open(config)
	if err != nil {
		return nil, err
	}
	c.file = &stateFile{unusable: cause}
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		data, _ := os.ReadFile(path)
		c.state = config.salvage(data)
	}
	return c, nil
}

// Close releases the state file.
func (c *Client) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	if c.file == nil || c.file.unusable != nil {
		return nil
	}
	return c.file.lock.Unlock()
}

// Add holds a head that the application relies on. When it returns nil, the head is synced to the state
// file. If only the write fails, the head is held in memory, and the next round offers it.
// The client never drops or refuses a head to save room: any could be the evidence.
//
// The error wraps [ErrConflict] if a round has found this head to conflict. It wraps [ErrForked] if the log has
// lied to this client before, or if the head is in saved evidence and not known to be its public side.
// It wraps [ErrDistrusted] for any head of a distrusted log, and [ErrSetAside] if its key is not listed.
// The head is held all the same, so go on with the rounds. Only they tell of the log's other forks.
func (c *Client) Add(h head.Head) error {
	err := c.update(func(s *state) error {
		s.use(h.Origin())
		return s.admit(h)
	})
	s := c.current()
	if s.hasSetAside(h) && !s.holds(h) {
		err = errors.Join(fmt.Errorf("%w: %v", ErrSetAside, h), err)
	}
	return errors.Join(cmp.Or(s.conflictError(h), s.suspicionError(h)), s.distrustError(h.Origin()), err)
}

// Carry holds a head that the application has seen but does not rely on, such as one that it fetched
// only to pass it on. Unlike [Client.Add], it does not make the head's log one that the client uses.
func (c *Client) Carry(h head.Head) error {
	return c.update(func(s *state) error { return s.admit(h) })
}

func (s *state) use(origin string) { s.used = union(s.used, origin) }

// union is sorted, so that its order tells nothing.
func union(set []string, more ...string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(set, more))))
}

// current returns the state, which the caller must not modify.
func (c *Client) current() state {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state
}

// update changes the state and saves it. The change holds even if the save fails: a
// full disk must not keep a head from relays, or hide a fork.
func (c *Client) update(change func(*state) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return ErrClosed
	}
	c.reclaim()
	next := c.state.clone()
	if err := change(&next); err != nil {
		return err
	}
	if c.state = next; c.file == nil {
		return nil
	}
	return c.file.save(next)
}
