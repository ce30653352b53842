package feed

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

const outnumberedProblem = "this auditor reaches neither most auditors nor half of its relays, so it cannot know of the forks that those have"

// adriftAfter outlasts an auditor's restart.
const adriftAfter = 30 * time.Second

// isAdrift reports whether this is a relay that has long heard no auditor, and knows no relay that does.
func (f *Feed) isAdrift() bool {
	if f.options.Auditor || len(f.route()) > 0 {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.links {
		if clock.Now().Sub(l.LastHeard) < adriftAfter {
			return false
		}
	}
	return true
}

// hearsOnlyOutnumbered reports whether this is a relay whose auditors all say that they cannot know of new forks.
func (f *Feed) hearsOnlyOutnumbered() bool {
	isRecent := func(l *link) bool { return l.Connected || clock.Now().Sub(l.LastHeard) < adriftAfter }
	return !f.options.Auditor && len(f.followed(func(l *link) bool { return l.Connected && l.outnumbered })) > 0 &&
		len(f.followed(func(l *link) bool { return isRecent(l) && !l.outnumbered })) == 0
}

// auditorsTurnAway asks a few, and stops at the first that does not.
func (f *Feed) auditorsTurnAway(ctx context.Context) bool {
	asked := first(SteadyPeers(f.env.Directory.Get(), f.env.Self), callBackPeers)
	for _, name := range asked {
		if _, err := call(ctx, f, name, Ping, false); !errors.Is(err, peer.ErrTurnedAway) {
			return false
		}
	}
	return len(asked) > 0
}

// CutOff reports whether this node reaches no auditor, and no peer has called it for a while.
func (f *Feed) CutOff() bool {
	f.mu.Lock()
	uncalled := clock.Now().Sub(f.lastCalled) >= uncalledLimit
	f.mu.Unlock()
	return uncalled && len(f.inTouch()) == 0
}

// watchMajority keeps an auditor on the small side of a partition from giving an all-clear. One failed round proves little.
func (f *Feed) watchMajority(ctx context.Context) {
	for suspected := false; f.options.Auditor && clock.AwaitBeat(ctx, callBackPause); {
		outnumbered := f.ready.isDone() && !f.reachesMostAuditors() && !f.reachesHalfOfRelays(ctx)
		f.ready.outnumbered.Store(suspected && outnumbered)
		suspected = outnumbered
	}
}

func (f *Feed) reachesMostAuditors() bool {
	return 2*(len(f.inTouch())+1) > len(SteadyPeers(f.env.Directory.Get(), f.env.Self))+1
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
