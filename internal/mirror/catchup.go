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
	maxStrays = 16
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
	if len(m.strays) == maxStrays {
		m.strays = slices.Delete(m.strays, 0, 1)
	}
	m.strays = append(m.strays, l)
	m.strayed.raise()
}

// chaser connects the branch to heads that the log cannot lead it to, with
// links from auditors. It names only sizes of public heads to them.
type chaser struct {
	*Mirror
	auditors rotation
	// ahead is the largest stray link since the tip last moved, at stuckSince.
	ahead      Link
	stuckAt    int64
	stuckSince time.Time
}

func (m *Mirror) catchUp(ctx context.Context) {
	c := chaser{Mirror: m, auditors: rotation{set: m.set}}
	for {
		timing := m.set.timing()
		wait := behindPolls * timing.Poll
		if !m.set.options.Auditor && c.ahead.To.IsZero() {
			wait = 24 * time.Hour
		}
		if !pause(ctx, wait, m.strayed) {
			return
		}
		c.round(ctx, timing)
		if !clock.Sleep(ctx, min(timing.Poll, time.Second)) {
			return
		}
	}
}

func (c *chaser) round(ctx context.Context, timing directory.Timing) {
	c.mu.Lock()
	strays, size, idle := c.strays, c.branch.size(), time.Since(c.current)
	c.strays = nil
	c.mu.Unlock()

	c.noteStuck(size, strays)
	if !c.ahead.To.IsZero() {
		c.bridge(ctx, size, chaseAuditors)
	} else if c.set.options.Auditor && idle >= behindPolls*timing.Poll {
		c.bridge(ctx, size, 1)
	}
	for _, l := range strays {
		if !c.learn(l, false) && c.bridge(ctx, l.To.Size(), chaseAuditors) {
			c.learn(l, false)
		}
	}
	if !c.ahead.To.IsZero() && time.Since(c.stuckSince) >= timing.Grace {
		c.giveUp()
	}
}

func (c *chaser) noteStuck(size int64, strays []Link) {
	if size != c.stuckAt {
		c.ahead, c.stuckAt = Link{}, size
	}
	for _, l := range strays {
		switch {
		case l.To.Size() <= size:
		case c.ahead.To.IsZero():
			c.ahead, c.stuckSince = l, time.Now()
		case l.To.Size() > c.ahead.To.Size():
			c.ahead = l
		}
	}
}

// giveUp restarts a relay's branch at the link that nobody could connect to it.
// Nothing wrong follows: all that the old branch said stays true of its tip.
func (c *chaser) giveUp() {
	l := c.ahead
	c.ahead = Link{}
	c.update(func() bool {
		if c.set.options.Auditor || c.followed || c.branch.size() != c.stuckAt {
			return false
		}
		c.logger.Warn("no auditor could extend the mirror; starting again at a newer head")
		c.begin(l.To, linkPatch(l))
		return true
	})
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
