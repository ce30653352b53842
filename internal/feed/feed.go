// Package feed spreads public entries to every node.
//
// Each node keeps its entries in the order in which it synced them, and reads
// its peers' feeds in two ways. The live stream is quick and forgetful: a few
// steady peers send new entries as they come. The sweep is slow and sure: it
// walks each peer's list of keys from a stored cursor, and fetches what is
// missing. A backlog only ever travels by sweep, so it cannot delay news.
//
// The feed does not know what an entry means. Its Sink verifies entries and
// decides which to Append.
package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/peer"
)

// KeySize is the length of a Key.
const KeySize = 33

// Key names an entry on every node.
type Key [KeySize]byte

// MarshalBinary spares CBOR a walk over the array, byte by byte.
func (k Key) MarshalBinary() ([]byte, error) { return k[:], nil }

// UnmarshalBinary is the inverse of MarshalBinary.
func (k *Key) UnmarshalBinary(data []byte) error {
	if len(data) != KeySize {
		return errors.New("a key has the wrong length")
	}
	*k = Key(data)
	return nil
}

// Entry is one item of a feed.
type Entry struct {
	_   struct{} `cbor:",toarray"`
	Key Key
	// Time is about when the entry became public, in Unix seconds.
	Time int64
	Body []byte
}

func keysOf(entries []Entry) []Key {
	keys := make([]Key, len(entries))
	for i, e := range entries {
		keys[i] = e.Key
	}
	return keys
}

// Delivery is what one reply of one peer brought.
type Delivery struct {
	From    string
	Entries []Entry
	Live    bool
	// Hearsay is set if the peer is a relay, and auditors are there to confirm what it brings.
	Hearsay bool
	// Since is when this node last had all of the peer's feed. It is zero if never.
	Since time.Time
}

// Sink takes entries that this node lacks. An error means that the peer forged.
type Sink func(Delivery) error

// Options says what a feed serves.
type Options struct {
	Sink Sink
	// Vital is the first byte of the keys that a node fetches before all others.
	Vital byte
	// Settles, if set, says for which entries the node wants to know when its
	// ring neighbours hold them too.
	Settles func(Key) bool
	// OnSettled is told of those entries when they settle.
	OnSettled func([]Key)
	// Thorough makes the node fetch the whole backlog before it is ready.
	Thorough bool
	// Old, if set, picks the entries that anyone can replay by the thousand. They take a narrow
	// lane, which is shared by Publisher: a name from the directory, not yet verified.
	Old       func(Key) bool
	Publisher func(Entry) string
}

// Each peer's share, in keys looked up or entries verified.
const (
	keysPerSecond    = 20_000
	entriesPerSecond = 2_000
	// backlogPerSecond, for all sweeps together, leaves half a core to clients.
	backlogPerSecond = 5_000
	bytesPerSecond   = 2 << 20
	// A list may run at full speed for the length of a whole feed, and a peer may have dropped a
	// page of keys that it listed. Past that it is making them up.
	wholeFeed            = 4 << 20
	lastingKeysPerSecond = 500
	missingKeysPerSecond = 20
)

// Feed is one node's feed and its readers of other feeds.
type Feed struct {
	*Store
	env     host.Env
	options Options
	ready   *readiness
	started time.Time
	phase   time.Duration
	tour    tour

	served, listed, streamed, fetched *peer.Shares
	received, everListed, missing     *peer.Shares
	oldStreamed                       *peer.Shares
	backlog                           *rate.Limiter

	// auditorAnswered is how long after the start an auditor last did.
	auditorAnswered atomic.Int64

	liveTurn, floodTurn turn
	extended            *semaphore.Weighted
	// declined is kept by the peer's role, since an auditor's word counts for more.
	declined map[directory.Role]*recentKeys
	// audited has the last keys that auditors brought.
	audited recentKeys
	widths  map[directory.Role]*sketchWidth

	mu       sync.Mutex
	health   map[string]Health
	fetching map[Key]bool
	// delivering has the keys that streams are delivering, each with a channel that is closed afterwards.
	delivering map[Key]chan struct{}
}

// New opens the node's feed and serves it to peers.
func New(env host.Env, options Options) *Feed {
	f := &Feed{
		Store: openStore(env.Store, options.Settles), env: env, options: options, ready: newReadiness(), started: clock.Now(),
		served: peer.NewShares(2*keysPerSecond, 4*MaxKeys), listed: peer.NewShares(keysPerSecond, 4*MaxKeys),
		streamed: peer.NewShares(entriesPerSecond, 2*MaxKeys), fetched: peer.NewShares(entriesPerSecond, MaxKeys),
		received:   peer.NewShares(bytesPerSecond, 2*peer.MaxMessage),
		everListed: peer.NewShares(lastingKeysPerSecond, wholeFeed), missing: peer.NewShares(missingKeysPerSecond, MaxKeys),
		oldStreamed: peer.NewShares(oldStreamedPerSecond, oldBurst),
		phase:       rand.N(longRoundTime), audited: recentKeys{size: MaxEntries},
		backlog: rate.NewLimiter(backlogPerSecond, 2*MaxKeys),
		health:  map[string]Health{}, fetching: map[Key]bool{}, tour: tour{self: env.Self},
		delivering: map[Key]chan struct{}{}, liveTurn: make(turn, 1), floodTurn: make(turn, 1),
		extended: semaphore.NewWeighted(maxExtended),
	}
	f.declined = map[directory.Role]*recentKeys{directory.Relay: {size: maxDeclined}, directory.Auditor: {size: maxDeclined}}
	f.widths = map[directory.Role]*sketchWidth{directory.Relay: {}, directory.Auditor: {}}
	if options.Thorough {
		f.floods = f.isFlood
	}
	f.serve()
	return f
}

// Run reads other nodes' feeds until ctx ends.
func (f *Feed) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { f.followSteadyPeers(ctx) })
	running.Go(func() { f.visitOthers(ctx) })
	running.Go(func() { f.awaitReadiness(ctx) })
	if f.options.Settles != nil {
		running.Go(func() { newSettler(f).run(ctx) })
	}
	running.Wait()
}

// Ready is closed once the node has caught up with the peers that answer.
func (f *Feed) Ready() <-chan struct{} { return f.ready.done }

// deliver hands the sink what is new, and cuts off a peer that forged.
func (f *Feed) deliver(d Delivery) error {
	var fresh []Entry
	for _, e := range d.Entries {
		if f.lacks(e.Key) {
			fresh = append(fresh, e)
		}
	}
	if d.Entries = fresh; len(fresh) == 0 {
		return nil
	}
	if f.isAuditor(d.From) {
		f.audited.add(keysOf(fresh))
	}
	d.Hearsay = f.isHearsay(d.From)
	f.countArriving(fresh, 1)
	defer f.countArriving(fresh, -1)
	err := f.options.Sink(d)
	if err != nil {
		f.env.Log.Warn("cutting off a peer that forged", "peer", d.From, "err", err)
		f.env.Bans.Forged(d.From)
	}
	return err
}
