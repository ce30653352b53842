// Package feed brings what auditors publish to every node.
//
// An auditor signs its entries in numbered blocks, so any node can verify a
// block and pass it on, and a few numbers for each auditor show what a peer
// lacks. Blocks travel in two ways. A node follows auditors by long poll, which
// is quick. It visits other nodes to trade blocks, which finds any path that a
// partition has left. Blocks are kept for hours; a node that has missed more
// takes a snapshot of an auditor's records.
//
// The feed does not know what an entry means. Its Sink verifies entries and
// decides which to Append.
package feed

import (
	"context"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// Lane keeps a flood of one sort of entries from delaying the other.
type Lane byte

// The lanes.
const (
	// Main is for every node.
	Main Lane = iota
	// Unresolved is for auditors. Relays carry it only between auditors that cannot reach each other.
	Unresolved
	lanes
)

// Delivery is some blocks of one stream, or a part of a snapshot. A snapshot's lane is Main, whatever its records are.
type Delivery struct {
	From string
	// Author is the auditor that signed the block or gave the snapshot. It is empty for what a
	// relay gave unsigned: evidence, or heads to an auditor that has lost them. Their lane is Unresolved.
	Author  string
	Lane    Lane
	Entries []Entry
	// Evidence has the keys of the evidence that From keeps, if the entries were fetched by its list.
	Evidence map[Key]bool
}

// Sink verifies entries and stores them durably. It may get one many times, and must skip those of
// unknown logs and keys, and call Skipped. An error means a forgery.
type Sink func(Delivery) error

// Options says what a feed serves.
type Options struct {
	Sink    Sink
	Auditor bool
	// Vital has the kinds of key that a relay's snapshot takes whole, beside evidence.
	Vital []byte
	// LastHeads, at an auditor, names the heads that a relay's snapshot takes.
	LastHeads func() []Key
	// Settles, if set, says for which entries the node wants to know when its ring neighbours hold them too.
	Settles func(Key) bool
	// Unverified, if set, names the listed keys of which a peer may have a better record.
	Unverified func(Key) bool
	// Forked and Withheld give the lists of a bulletin. Only an auditor is asked for the second. Nil stands for none.
	Forked   func() []string
	Withheld func() []api.Withheld
	// Version is told to auditors. By default it is the build's.
	Version string
}

const (
	// Each peer's share of what this node sends and of what it takes in, in bytes a second.
	relayShare   = 1 << 20
	auditorShare = 32 << 20
	// A relay carries this much of the Unresolved lane a second, from all peers together.
	carriedShare = 256 << 10
	// So few Unresolved blocks are verified at a time that Main never queues for the CPU behind them.
	unresolvedAtOnce = 4
)

// Feed is one node's store of entries, and its dealings with other nodes' feeds.
type Feed struct {
	*Store
	// Heartbeat is nil at an auditor.
	Heartbeat *heartbeat.Heartbeat

	env       host.Env
	options   Options
	shelf     *shelf
	outbox    [lanes]*outbox
	spells    *spells
	ready     *readiness
	roll      roll
	skips     skips
	bulletins bulletins
	upgraded  bool

	settler *settler
	settled clock.Signal

	relayBytes, auditorBytes, carried, callBacks *peer.Shares
	unresolvedTurn, snapshotTurn                 *semaphore.Weighted
	streamTurns                                  sync.Map // Stream without its life → *semaphore.Weighted
	errands                                      sync.Map
	succession                                   atomic.Pointer[succession]

	mu       sync.Mutex
	links    map[string]*link
	contacts map[string]*contact
	serving  map[string]int
	reports  map[Signer]report
	sessions map[string]session
	compared map[string]comparison
	parent   string
	// firstAuditor is the first of the steady ones.
	firstAuditor string
	// scanned is set once this life has had a snapshot, or needs none to begin with.
	scanned    bool
	lastCalled time.Time
	// troubleChanged is when a report last named other auditors than the one before.
	troubleChanged time.Time
	unreached      string
	// These are read without mu, for each request with pollen. shutOut is turnedAway for a node that others like it still call.
	turnedAway, shutOut atomic.Bool
	missed              missedEdition
	warned              time.Time
}

// New opens the node's feed and serves it to peers.
func New(env host.Env, options Options) *Feed {
	if info, ok := debug.ReadBuildInfo(); ok && options.Version == "" {
		options.Version = info.Main.Version
	}
	if options.Forked == nil {
		options.Forked = func() []string { return nil }
	}
	if options.Withheld == nil {
		options.Withheld = func() []api.Withheld { return nil }
	}
	f := &Feed{
		Store: openStore(env.Store, options.Settles), env: env, options: options,
		shelf: openShelf(env.Store, options.Auditor), spells: newSpells(), ready: newReadiness(env.Store),
		roll:       roll{direct: map[string]Presence{}, told: map[string]Presence{}},
		outbox:     [lanes]*outbox{newOutbox(), newOutbox()},
		relayBytes: peer.NewShares(relayShare, 2*peer.MaxMessage), auditorBytes: peer.NewShares(auditorShare, 2*peer.MaxMessage),
		carried: peer.NewShares(carriedShare, peer.MaxMessage), callBacks: peer.NewShares(1, 1),
		unresolvedTurn: semaphore.NewWeighted(unresolvedAtOnce), snapshotTurn: semaphore.NewWeighted(1),
		links: map[string]*link{}, contacts: map[string]*contact{}, serving: map[string]int{},
		reports: map[Signer]report{}, sessions: map[string]session{}, compared: map[string]comparison{},
	}
	f.scanned = options.Auditor && !f.ready.blank.Load()
	f.skips.load(env.Store)
	f.upgradeStore()
	if options.Settles != nil {
		f.Heartbeat, f.settled = heartbeat.New(env, f.isStalled), clock.NewSignal()
		f.heartbeat = f.Heartbeat
		f.settler = newSettler(f)
	}
	f.serve()
	handle(f, hasTaken, f.serveTaken)
	return f
}

// Run keeps the feed current until ctx ends.
func (f *Feed) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	jobs := []func(context.Context){f.followAuditors, f.tour, f.catchUp, f.checkReach, f.passEditions}
	if f.options.Auditor {
		jobs = append(jobs, f.compareWithAuditors, f.watchRelays, f.watchDepartures, f.tendSuccession)
		for lane := range lanes {
			running.Go(func() { f.sealBlocks(ctx, lane) })
		}
	}
	if f.options.Settles != nil {
		jobs = append(jobs, f.settler.run, f.Heartbeat.Run)
	}
	for _, job := range jobs {
		running.Go(func() { job(ctx) })
	}
	for ctx.Err() == nil {
		changed := f.env.Directory.Changed()
		f.shelf.tidy(signersOf(f.env.Directory.Get()))
		clock.SleepOrWake(ctx, clock.UntilBeat(time.Minute), changed)
	}
}

func (f *Feed) isAuditor(name string) bool {
	node, _ := f.env.Directory.Get().Node(name)
	return node.Role == directory.Auditor
}

// charge waits until a peer's share has room for so many bytes.
func (f *Feed) charge(ctx context.Context, name string, bytes int) error {
	shares := f.relayBytes
	if f.isAuditor(name) {
		shares = f.auditorBytes
	}
	return shares.Wait(ctx, name, min(bytes, 2*peer.MaxMessage))
}

func (f *Feed) cutOff(name string, err error) error {
	f.env.Log.Warn("cutting off a peer that forged", "peer", name, "err", err)
	f.env.Bans.Forged(name)
	return err
}

func names(nodes []directory.Node) []string {
	list := make([]string, len(nodes))
	for i, node := range nodes {
		list[i] = node.Name
	}
	return list
}

func first[T any](list []T, n int) []T { return list[:min(len(list), n):min(len(list), n)] }
