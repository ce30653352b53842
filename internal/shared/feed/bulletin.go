package feed

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
)

// To list no fork is to say that there is none, so a node must know how old its list is. An auditor's dates from when it last
// heard most of the network. It signs that time with the list, as a bulletin, and a relay's list dates from its newest bulletin.
const (
	// freshFor is the age up to which a list is an all-clear. It outlasts an auditor's restart.
	freshFor = 30 * time.Second
	// An auditor that has not heard most others for askRelaysAfter asks its relays.
	askRelaysAfter = 12 * time.Second
	// bulletinReuse is how long one signature serves all callers.
	bulletinReuse = 2 * time.Second
)

const outnumberedProblem = "this auditor reaches neither most auditors nor half of its relays, so it cannot know of the forks that those have"

// Bulletin is an auditor's signed word on the logs that had forked at some time, and those that withheld proofs.
type Bulletin struct {
	Signer    Signer
	Time      int64          // in Unix milliseconds
	Forked    []string       `cbor:",omitempty"`
	Withheld  []api.Withheld `cbor:",omitempty"`
	Signature []byte
}

// Message is what the auditor signs.
func (b Bulletin) Message() []byte {
	b.Signature = nil
	return append([]byte("treepollen bulletin 1\n"), peer.Encode(b)...)
}

// Dated is a bulletin, with its time on this node's clocks. The zero value is stale.
type Dated struct {
	Bulletin
	At time.Time
}

// IsStale reports whether a fork may have been known elsewhere for too long.
func (d Dated) IsStale() bool { return isStale(d.At) }

// isStale asks both clocks, since the monotonic one stops while a machine sleeps.
func isStale(at time.Time) bool {
	now := time.Now()
	return now.Sub(at) > freshFor || now.Round(0).Sub(at) > freshFor
}

type bulletins struct {
	mu     sync.Mutex
	newest Dated
	signed time.Time // when an auditor last did
}

// Bulletin returns this node's newest. An auditor signs its own, once it has caught up.
func (f *Feed) Bulletin() Dated {
	b := &f.bulletins
	signs := f.options.Auditor && f.ready.isDone() && !f.isBlank()
	var heard time.Time
	if signs {
		heard = f.lastHeardMost()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if signs && (time.Since(b.signed) >= bulletinReuse || b.newest.IsStale() && !isStale(heard)) {
		next := Bulletin{Signer: f.signer(), Time: clock.Now().Add(-time.Since(heard)).UnixMilli(), Forked: f.options.Forked(), Withheld: f.options.Withheld()}
		next.Signature = ed25519.Sign(f.env.Key, next.Message())
		b.newest, b.signed = Dated{next, heard}, time.Now()
	}
	return b.newest
}

// takeBulletin keeps a page's bulletin if it is the newest, and this relay has evidence of each fork in it.
func (f *Feed) takeBulletin(from string, page Page) {
	if page.Bulletin == nil || f.options.Auditor {
		return
	}
	d, next := f.env.Directory.Get(), Dated{Bulletin: *page.Bulletin}
	author, listed := authorOf(d, next.Signer)
	// Its author says how old it is, so no wrong clock matters. A relay could lie about that.
	if next.At = page.asked.Add(-page.BulletinAge); from != author.Name {
		next.At = time.Now().Add(-clock.Now().Sub(time.UnixMilli(next.Time)).Abs())
	}
	if !listed || !next.At.After(f.Bulletin().At) || !author.Signed(next.Message(), next.Signature) {
		return
	}
	if len(next.Forked) > 0 {
		known := f.options.Forked()
		lacks := func(origin string) bool {
			_, isLog := d.Logs().ByOrigin(origin)
			return isLog && !slices.Contains(known, origin)
		}
		if slices.ContainsFunc(next.Forked, lacks) {
			return
		}
	}
	f.bulletins.mu.Lock()
	defer f.bulletins.mu.Unlock()
	if next.At.After(f.bulletins.newest.At) {
		f.bulletins.newest = next
	}
}

// isStale reports whether this node's list of forks is too old for an all-clear.
func (f *Feed) isStale() bool {
	if f.options.Auditor {
		return isStale(f.lastHeardMost())
	}
	return f.Bulletin().IsStale()
}

// isOutnumbered reports whether this is an auditor on the small side of a partition.
func (f *Feed) isOutnumbered() bool { return f.options.Auditor && f.ready.isDone() && f.isStale() }

// lastHeardMost is when this auditor last caught up, heard enough auditors to make a majority, or heard half of its relays.
func (f *Feed) lastHeardMost() time.Time {
	majority, heard := (len(SteadyPeers(f.env.Directory.Get(), f.env.Self))+1)/2+1, []time.Time{time.Now()}
	f.mu.Lock()
	for _, l := range f.links {
		heard = append(heard, l.answered)
	}
	f.mu.Unlock()
	f.ready.mu.Lock()
	defer f.ready.mu.Unlock()
	times := []time.Time{f.ready.confirmed, f.ready.relaysHeard}
	if slices.SortFunc(heard, time.Time.Compare); len(heard) >= majority {
		times = append(times, heard[len(heard)-majority])
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// watchRelays keeps an auditor's list fresh while most others are dead.
func (f *Feed) watchRelays(ctx context.Context) {
	for clock.AwaitBeat(ctx, callBackPause) {
		asked := time.Now()
		if f.ready.isDone() && asked.Sub(f.lastHeardMost()) >= askRelaysAfter && f.reachesHalfOfRelays(ctx) {
			f.ready.mu.Lock()
			f.ready.relaysHeard = asked
			f.ready.mu.Unlock()
		}
	}
}

func (f *Feed) reachesHalfOfRelays(ctx context.Context) bool {
	ctx, enough := context.WithTimeout(peer.Brief(ctx), callBackLimit)
	defer enough()
	relays := f.RelaySample()
	var asking sync.WaitGroup
	var answers atomic.Int64
	for _, name := range relays {
		asking.Go(func() {
			if _, err := call(ctx, f, name, Ping, false); err == nil && 2*int(answers.Add(1)) >= len(relays) {
				enough()
			}
		})
	}
	asking.Wait()
	return 2*int(answers.Load()) >= len(relays)
}
