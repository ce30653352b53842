package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// A node that nobody has called for uncalledLimit asks a few peers to call back.
	uncalledLimit = 20 * time.Second
	callBackLimit = 5 * time.Second
	callBackPause = 2 * time.Second
	callBackPeers = 3
)

// Health is how a peer is doing.
type Health struct {
	Connected bool
	LastHeard time.Time
	// OtherProtocol is set for a peer that runs an incompatible release.
	OtherProtocol bool
}

// Health reports on the auditors that this node follows, and on every peer of another protocol.
func (f *Feed) Health() map[string]Health {
	foreign, health := peer.Foreign(f.env.Net), map[string]Health{}
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, l := range f.links {
		if !l.standIn || l.Connected {
			health[name] = l.Health
		}
	}
	for _, name := range foreign {
		health[name] = Health{LastHeard: health[name].LastHeard, OtherProtocol: true}
	}
	return health
}

// RemovedProblem is the Problem of a node that [Feed.IsRemoved].
const RemovedProblem = "this node, or its key, is removed from the directory"

// IsRemoved reports whether the directory lacks this node or its key. Peers then tell it nothing more.
func (f *Feed) IsRemoved() bool {
	node, listed := f.env.Directory.Get().Node(f.env.Self)
	return !listed || !node.HasKey(f.env.Key.Public())
}

const (
	turnedAwayProblem = "peers turn this node away: a newer directory may have removed it, or its key"
	aloneProblem      = "this node reaches no peer, and none has called it"
)

// WhyRemoved is empty unless this node is removed, or may be: one that was out of reach at its removal never gets that edition.
func (f *Feed) WhyRemoved() string {
	switch {
	case f.IsRemoved():
		return RemovedProblem
	case f.turnedAway.Load(), f.shutOut.Load() && f.isStale():
		return turnedAwayProblem
	}
	return ""
}

// WhyPartial says why this node cannot hear of what most others have, if that is so.
func (f *Feed) WhyPartial() string {
	switch cause := f.WhyRemoved(); {
	case cause != "":
		return cause
	case f.isOutnumbered():
		return outnumberedProblem
	case !f.options.Auditor && f.isStale():
		return api.Adrift
	}
	return ""
}

// CutOff reports whether this node reaches no auditor, and no peer has called it for a while.
func (f *Feed) CutOff() bool {
	f.mu.Lock()
	uncalled := clock.Now().Sub(f.lastCalled) >= uncalledLimit
	f.mu.Unlock()
	return uncalled && len(f.inTouch()) == 0
}

// Problem says why this node cannot do its job, or cannot catch up. It is empty if all is well.
func (f *Feed) Problem() string {
	if f.IsRemoved() {
		return RemovedProblem
	}
	d := f.env.Directory.Get()
	// So few relays may be liars, who must not take a node out of service.
	if foreign := peer.Foreign(f.env.Net); slices.ContainsFunc(foreign, f.isAuditor) || 10*len(foreign) > len(d.Relays()) {
		return "these peers speak another protocol, so the older side must be upgraded: " + strings.Join(first(foreign, 5), ", ")
	}
	f.ready.mu.Lock()
	silent := f.ready.silent
	f.ready.mu.Unlock()
	if len(silent) > 0 && (!f.ready.isDone() || f.Lags()) {
		return "this node cannot know what it has missed until more of these answer or leave the directory: " + strings.Join(first(silent, 5), ", ")
	}
	f.mu.Lock()
	problem := cmp.Or(f.editionProblem(d), f.unreached)
	f.mu.Unlock()
	if problem == "" && f.isOutnumbered() {
		return outnumberedProblem
	}
	return problem
}

// checkReach finds out whether peers can call this node. One failed round proves little, since a
// peer pauses between its dials to a node that was down.
func (f *Feed) checkReach(ctx context.Context) {
	for suspicion := ""; clock.AwaitBeat(ctx, callBackPause); {
		f.shutOut.Store(f.isStale() && len(f.followed(func(l *link) bool { return l.turnedAway })) > 0)
		problem := f.askForCall(ctx)
		f.mu.Lock()
		if suspicion != "" && problem != "" && clock.Now().Sub(f.lastCalled) >= uncalledLimit {
			f.unreached = problem
			f.turnedAway.Store(problem == turnedAwayProblem || f.turnedAway.Load() && problem == aloneProblem)
		}
		f.mu.Unlock()
		suspicion = problem
	}
}

func (f *Feed) askForCall(ctx context.Context) (problem string) {
	called := func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return clock.Now().Sub(f.lastCalled) < uncalledLimit
	}
	if called() {
		return ""
	}
	d := f.env.Directory.Get()
	for _, name := range append(names(first(d.After(f.env.Self, directory.Relay), callBackPeers)), first(SteadyPeers(d, f.env.Self), callBackPeers)...) {
		switch _, err := call(ctx, f, name, Ping, true); {
		case called():
			return ""
		case err == nil:
			node, _ := d.Node(f.env.Self)
			problem = "peers cannot reach this node at " + node.Addr
		case errors.Is(err, peer.ErrTurnedAway) && problem == "":
			problem = turnedAwayProblem
		}
	}
	if problem == "" && f.ready.isDone() && len(f.inTouch()) == 0 {
		return aloneProblem
	}
	return problem
}
