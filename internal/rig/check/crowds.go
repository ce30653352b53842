package check

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

const crowdSize = 50

// crowds knows when relays can have had 50 distinct clients.
type crowds struct {
	visits  map[string][]record.Visits // by relay, in order of time
	firsts  []firstCrowd               // of honest relays, in order of time
	senders int                        // how many make a pooled crowd
	copies  int                        // how many custodians an acknowledgement needs
	liars   int
	first   time.Time // at any relay, malicious or not
}

type firstCrowd struct {
	relay string
	at    time.Time
}

func countCrowds(visits []record.Visits, nodes map[string]record.Node) crowds {
	c := crowds{visits: map[string][]record.Visits{}}
	for _, v := range slices.SortedFunc(slices.Values(visits), func(a, b record.Visits) int { return a.From.Compare(b.From) }) {
		c.visits[v.Relay] = append(c.visits[v.Relay], v)
	}
	relays := 0
	for name, node := range nodes {
		if node.Role != record.Relay {
			continue
		}
		relays++
		at := c.complete(name, time.Time{})
		c.first = earliest(c.first, at)
		if node.Malicious {
			c.liars++
		} else if !at.IsZero() {
			c.firsts = append(c.firsts, firstCrowd{name, at})
		}
	}
	slices.SortFunc(c.firsts, func(a, b firstCrowd) int { return a.at.Compare(b.at) })
	switch {
	case relays >= 40:
		c.senders, c.copies = max(4, relays/16+1), 6
	case relays >= 7:
		c.senders, c.copies = 2, 4
	case relays >= 4:
		c.senders, c.copies = 2, 2
	default:
		c.senders, c.copies = 1, 2
	}
	return c
}

// complete returns the earliest time at which the relay can have counted a
// crowd, if it began to count at since; or zero.
func (c crowds) complete(relay string, since time.Time) time.Time {
	clients := map[uint64]bool{}
	for _, v := range c.visits[relay] {
		if !v.To.Before(since) {
			for _, client := range v.Clients {
				clients[client] = true
			}
		}
		if v.Busy || len(clients) >= crowdSize {
			return v.From
		}
	}
	return time.Time{}
}

// elsewhere counts the other honest relays that can have had a crowd by t, up
// to the number that makes a pooled crowd.
func (c crowds) elsewhere(relay string, t time.Time) (n int) {
	for _, first := range c.firsts {
		if first.at.After(t) || n == c.senders {
			break
		}
		if first.relay != relay {
			n++
		}
	}
	return n
}

// ownCrowd reports whether the relay can have had, by t, a crowd of its own for
// the head that came with o. A restart counts from zero. So does a release: if
// an earlier private head was out before this one came, usedUp dates the crowd
// that went with it.
func (f *facts) ownCrowd(o record.Outcome, t time.Time, usedUp func(*head) time.Time) bool {
	if first := f.crowds.complete(o.Relay, time.Time{}); first.IsZero() || first.After(t) {
		return false
	}
	var since time.Time
	for _, fault := range f.faults.of(o.Relay, since, o.Sent, record.Down) {
		since = latest(since, fault.From)
	}
	for _, h := range f.heads {
		onlyHere := !slices.ContainsFunc(h.outcomes, func(other record.Outcome) bool { return other.Relay != o.Relay })
		if h.private && len(h.outcomes) > 0 && onlyHere && !h.public.IsZero() && h.public.Before(o.Sent) {
			since = latest(since, usedUp(h))
		}
	}
	at := f.crowds.complete(o.Relay, since)
	return !at.IsZero() && !at.After(t)
}

// hadCrowdBy reports whether the head had, by t, the company that it needs to come
// out. If not, it is right for it to wait.
func (f *facts) hadCrowdBy(h *head, t time.Time) bool {
	return slices.ContainsFunc(h.outcomes, func(o record.Outcome) bool {
		return f.honest(o.Relay) && (f.crowds.elsewhere(o.Relay, t) >= f.crowds.senders ||
			f.ownCrowd(o, t, func(earlier *head) time.Time { return earlier.public }))
	})
}
