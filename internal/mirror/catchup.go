package mirror

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/peer"
)

const (
	// maxStrays bounds the links that wait for a missing piece.
	maxStrays = 8
	// behindPolls is how many polls an auditor misses before it turns to its peers.
	behindPolls = 5
	// chaseAuditors is how many auditors are asked for one missing piece.
	chaseAuditors = 3
	callTimeout   = 10 * time.Second
)

// noteStray keeps a link that may be on the branch, though nothing shows it yet.
func (m *Mirror) noteStray(l Link) {
	b := m.branch
	_, judged := b.rootAt(l.To.Size())
	if root, known := b.rootAt(l.From.N); judged || known && root != l.From.Hash {
		return
	}
	if m.followed && l.To.Size() > b.size() {
		return // polls will get there
	}
	if slices.ContainsFunc(m.strays, func(old Link) bool { return old.From == l.From && old.To.Tree() == l.To.Tree() }) {
		return
	}
	if len(m.strays) == maxStrays {
		m.strays = slices.Delete(m.strays, 0, 1)
	}
	m.strays = append(m.strays, l)
	m.strayed.Raise()
}

// chaser connects the branch to heads that the log cannot lead it to, with
// links from auditors. It names only sizes of public heads to them.
type chaser struct {
	*Mirror
	auditors rotation
	// stuckSince is when a stray link first led past a tip of size stuckAt.
	stuckSince time.Time
	stuckAt    int64
}

func (m *Mirror) catchUp(ctx context.Context) {
	c := chaser{Mirror: m, auditors: rotation{set: m.set}}
	for {
		timing := m.set.timing()
		wait := behindPolls * timing.Poll
		if !m.set.options.Auditor && c.stuckSince.IsZero() {
			wait = 24 * time.Hour
		}
		// Most strays have only overtaken the link before them, so give that a moment.
		if !m.strayed.Wait(ctx, wait) || !clock.Sleep(ctx, min(timing.Poll, time.Second)) {
			return
		}
		c.round(ctx, timing)
	}
}

func (c *chaser) round(ctx context.Context, timing directory.Timing) {
	c.mu.Lock()
	strays, idle := c.strays, time.Since(c.current)
	c.strays = nil
	c.mu.Unlock()
	strays = slices.DeleteFunc(strays, func(l Link) bool { return c.learn(l, false) })

	if size := c.noteStuck(strays); !c.stuckSince.IsZero() {
		c.bridge(ctx, size, chaseAuditors)
	} else if c.set.options.Auditor && idle >= behindPolls*timing.Poll {
		c.bridge(ctx, size, 1)
	}
	for _, l := range strays {
		if !c.learn(l, false) && c.bridge(ctx, l.To.Size(), chaseAuditors) {
			c.learn(l, false)
		}
	}
	if c.noteStuck(nil); !c.stuckSince.IsZero() && time.Since(c.stuckSince) >= timing.Grace {
		c.stuckSince = time.Time{}
		c.startAgain(ctx)
	}
}

// noteStuck keeps stuckSince up to date, and returns the size of the tip.
func (c *chaser) noteStuck(strays []Link) int64 {
	c.mu.Lock()
	size := c.branch.size()
	c.mu.Unlock()
	if size != c.stuckAt {
		c.stuckSince, c.stuckAt = time.Time{}, size
	}
	if c.stuckSince.IsZero() && slices.ContainsFunc(strays, func(l Link) bool { return l.To.Size() > size }) {
		c.stuckSince = time.Now()
	}
	return size
}

// startAgain moves a relay that no auditor could link to the present onto an
// auditor's branch. It never goes to the stray link itself, which any relay could
// have picked. All that the old branch said stays true of the old tip.
func (c *chaser) startAgain(ctx context.Context) {
	if c.set.options.Auditor {
		return
	}
	for range chaseAuditors {
		l, ok := c.fetchLink(ctx, 0)
		if ok && c.update(l.To.Size(), func() bool {
			if c.followed || c.branch.size() != c.stuckAt || l.To.LogID() != c.shelf.log || l.To.Size() <= c.stuckAt {
				return false
			}
			c.begin(l.To, rootPatch(l.To.Tree()))
			return true
		}) {
			c.logger.Warn("no auditor could extend the mirror, so it starts again at a newer head")
			return
		}
	}
}

// bridge asks up to tries auditors for a link from size that fits the branch.
func (c *chaser) bridge(ctx context.Context, size int64, tries int) bool {
	for range tries {
		if l, ok := c.fetchLink(ctx, size); ok && (c.Adopt(l.To) || c.learn(l, false)) {
			return true
		}
	}
	return false
}

func (c *chaser) fetchLink(ctx context.Context, size int64) (Link, bool) {
	auditor, ok := c.auditors.next()
	if _, listed := c.log(); !ok || !listed {
		return Link{}, false
	}
	ctx, cancel := context.WithTimeout(peer.Brief(ctx), callTimeout)
	defer cancel()
	env := c.set.env
	reply, err := GetLink.Call(ctx, env.Net, auditor, LinkRequest{Log: c.shelf.log, Size: size})
	if err != nil || len(reply.Tip) == 0 {
		return Link{}, false
	}
	tip, err := env.Directory.Get().Logs().Open(reply.Tip)
	if head.IsForged(err) {
		env.Bans.Forged(auditor)
	}
	if err != nil {
		return Link{}, false
	}
	return Link{From: reply.From, To: tip, Proof: reply.Proof}, true
}

// rotation goes round the other auditors.
type rotation struct {
	set  *Set
	turn int
}

func (r *rotation) next() (string, bool) {
	auditors := r.set.env.Directory.Get().After(r.set.env.Self, directory.Auditor)
	if len(auditors) == 0 {
		return "", false
	}
	r.turn++
	return auditors[(r.turn-1)%len(auditors)].Name, true
}
