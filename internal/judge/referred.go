package judge

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/fair"
)

const (
	// referredInFlight keeps a place free for public heads, which also get each freed place first.
	referredInFlight = asksInFlight - 1
	// Past maxReferredBytes for a log, a relay may queue only its even part of them.
	maxReferredBytes = 4 << 20
	// maxCleared is all the old heads that a small network takes in an hour.
	maxCleared = 16384
	// All auditors together publish about this many unproven heads of a log in an hour.
	unprovenPerHour, minUnprovenPerHour = 1024, 16
)

// referred has a log's heads that are not public, and that relays could not publish.
// None of it reaches the disk, or replays would fill that.
type referred struct {
	waiting  fair.Queue[string, head.Head]
	inFlight int
	// cleared has trees that the log has proven to be on the branch.
	cleared  map[head.Tree]struct{}
	unproven *rate.Limiter
}

// Refer takes a head that a relay could not publish. It becomes public if it is a fork, or
// if the log does not prove that it is none.
func (j *Judge) Refer(relay string, h head.Head) {
	if !j.publishIfFork(h) {
		return
	}
	a := j.asker
	a.mu.Lock()
	defer a.mu.Unlock()
	r := &a.queueOf(h.LogID()).referred
	relays, all := r.waiting.All()
	if _, own := r.waiting.Of(relay); r.isCleared(h) || all >= maxReferredBytes && own >= maxReferredBytes/relays {
		return
	}
	r.waiting.Push(relay, h, len(h.Bytes()))
	a.wake.Raise()
}

// publishIfFork makes h public if it conflicts with the mirror, and reports whether h is still in doubt.
// The room for evidence bounds forks, so a log cannot spend this node's quota with them.
func (j *Judge) publishIfFork(h head.Head) (inDoubt bool) {
	if !j.HasRoomForEvidence(h.LogID()) {
		return false
	}
	verdict := j.Check(h.LogID(), h.Tree())
	if verdict == Conflicting {
		j.Publish(h)
	}
	return verdict == Unresolved && !j.holds(h)
}

func (j *Judge) holds(h head.Head) bool {
	_, held := j.Feed.Get(entry.HeadKey(h))
	return held
}

func (r *referred) isCleared(h head.Head) bool {
	_, cleared := r.cleared[h.Tree()]
	return cleared
}

func (r *referred) clear(h head.Head) {
	if len(r.cleared) == maxCleared {
		deleteAny(r.cleared)
	}
	if r.cleared == nil {
		r.cleared = map[head.Tree]struct{}{}
	}
	r.cleared[h.Tree()] = struct{}{}
}

// takeReferred fills the places that takeDue has left, and reports whether more heads wait.
func (a *asker) takeReferred() (due []head.Head, more bool) {
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, q := range a.queues {
		r := &q.referred
		for q.inFlight < asksInFlight && r.inFlight < referredInFlight && q.pace.allows(now) {
			h, ok := r.waiting.Pop()
			if !ok {
				break
			}
			if !r.isCleared(h) && !a.judge.holds(h) {
				q.pace.count(now)
				q.inFlight, r.inFlight, due = q.inFlight+1, r.inFlight+1, append(due, h)
			}
		}
		relays, _ := r.waiting.All()
		more = more || relays > 0
	}
	return due, more
}

func (a *asker) askReferred(ctx context.Context, h head.Head) {
	j := a.judge
	inDoubt := j.publishIfFork(h)
	cleared := inDoubt && j.provenOnBranch(ctx, h)
	// The log's answer may have shown a fork.
	unproven := inDoubt && !cleared && j.publishIfFork(h) && ctx.Err() == nil
	if unproven {
		a.notePause(h.LogID())
	}

	a.mu.Lock()
	q := a.queueOf(h.LogID())
	q.inFlight, q.referred.inFlight = q.inFlight-1, q.referred.inFlight-1
	if cleared {
		q.referred.clear(h)
	}
	unproven = unproven && q.referred.allowsUnproven(len(j.env.Directory.Get().Auditors()))
	a.mu.Unlock()
	if unproven {
		j.Publish(h)
	}
}

// provenOnBranch asks the log. The mirror keeps the answer only if it shows a fork.
func (j *Judge) provenOnBranch(ctx context.Context, h head.Head) bool {
	m := j.Mirrors.Of(h.LogID())
	if m == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	link, err := m.AskPrefix(ctx, h.Tree())
	if err == nil && link.From != h.Tree() {
		j.useLink(link)
	}
	return err == nil && link.From == h.Tree()
}

// allowsUnproven bounds what replays cost every node while a log is down.
func (r *referred) allowsUnproven(auditors int) bool {
	perHour := max(unprovenPerHour/max(auditors, 1), minUnprovenPerHour)
	if r.unproven == nil || r.unproven.Burst() != perHour {
		r.unproven = rate.NewLimiter(rate.Every(time.Hour/time.Duration(perHour)), perHour)
	}
	return r.unproven.Allow()
}
