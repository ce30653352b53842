package feed

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	// reportLife is long enough for the next report to come by tour.
	reportLife = 2 * lapTime
	// A relay's route is believed for routeLife, and may pass maxRoute relays.
	routeLife = 5 * time.Second
	maxRoute  = 8
)

// report is an auditor's last word, in a Main block, on whom it cannot reach.
type report struct {
	life, number uint64
	missing      []Signer
	arrived      time.Time
}

func (r report) troubled() bool { return len(r.missing) > 0 && clock.Now().Sub(r.arrived) < reportLife }

// noteReport says whether the block names other auditors than its author did before.
func (f *Feed) noteReport(b Block) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last := f.reports[b.Stream.Signer]
	if b.Stream.Lane == Main && cmp.Or(cmp.Compare(b.Stream.Life, last.life), cmp.Compare(b.Number, last.number)) > 0 {
		f.reports[b.Stream.Signer] = report{b.Stream.Life, b.Number, b.Missing, clock.Now()}
		if changed = !slices.Equal(b.Missing, last.missing); changed {
			f.troubleChanged = clock.Now()
			f.endRests()
		}
	}
	return changed
}

// missing lists, in order, the auditors that are gone for this one. One that is slow or restarts sets nobody touring.
func (f *Feed) missing() (signers []Signer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, node := range f.env.Directory.Get().Auditors() {
		if f.links[node.Name] != nil && f.env.Peers.State(node.Name) == peer.Gone {
			signers = append(signers, SignerOf(node.Key))
		}
	}
	slices.Sort(signers)
	return signers
}

// troubled reports whether some auditor misses another, which may be dead or cut off.
func (f *Feed) troubled() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.reports {
		if r.troubled() {
			return true
		}
	}
	return false
}

// mayBeCut reports whether an auditor misses many, or is missed by many or by half of those that some author reaches.
// Fewer show only a bad link or a slow moment, which the others bridge.
func (f *Feed) mayBeCut() bool {
	auditors, missedBy := len(f.env.Directory.Get().Auditors()), map[Signer]int{}
	f.mu.Lock()
	defer f.mu.Unlock()
	var troubled []report
	for _, r := range f.reports {
		if r.troubled() {
			troubled = append(troubled, r)
			for _, signer := range r.missing {
				missedBy[signer]++
			}
		}
	}
	many := max(3, auditors/8) // Resting polls find a cut out late, so half alone would be slow.
	return slices.ContainsFunc(troubled, func(r report) bool {
		return len(r.missing) >= many ||
			slices.ContainsFunc(r.missing, func(s Signer) bool { return missedBy[s] >= many || 2*missedBy[s] >= auditors-len(r.missing) })
	})
}

// split reports whether two living auditors reach neither each other nor a common third.
func (f *Feed) split() bool {
	auditors := len(f.env.Directory.Get().Auditors())
	f.mu.Lock()
	defer f.mu.Unlock()
	for a, r := range f.reports {
		if !r.troubled() {
			continue
		}
		for _, b := range r.missing {
			other := f.reports[b]
			if len(r.missing)+len(other.missing) < auditors || !other.troubled() || !slices.Contains(other.missing, a) {
				continue
			}
			if len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.missing, other.missing))))) >= auditors {
				return true
			}
		}
	}
	return false
}

func (f *Feed) carries(lane Lane) bool { return lane == Main || f.options.Auditor || f.split() }

// inTouch names the followed auditors that answer.
func (f *Feed) inTouch() []string { return f.followed(func(l *link) bool { return l.Connected }) }

// awaitsSlowAuditor reports whether a poll has run out of time at an auditor that still gives signs of life.
func (f *Feed) awaitsSlowAuditor() bool {
	return slices.ContainsFunc(f.followed(func(l *link) bool { return l.timedOut }), func(name string) bool {
		return f.env.Peers.State(name) != peer.Gone
	})
}

func (f *Feed) followed(wanted func(*link) bool) (auditors []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, l := range f.links {
		if wanted(l) {
			auditors = append(auditors, name)
		}
	}
	slices.Sort(auditors)
	return auditors
}

// Upstream names the auditors that this node is in touch with, only the ready ones if any are, and
// of those the ones that reach most others. If there are none, it names a relay whose way to one does
// not lead through this node.
func (f *Feed) Upstream() (auditors, relays []string) {
	if auditors = f.followed(func(l *link) bool { return l.Connected && l.ready }); len(auditors) == 0 {
		auditors = f.inTouch()
	}
	// The small side of a partition has too few relays for frequent rounds.
	f.mu.Lock()
	most := slices.DeleteFunc(slices.Clone(auditors), f.missesMost)
	f.mu.Unlock()
	if len(most) > 0 {
		return most, nil
	} else if len(auditors) > 0 {
		return auditors, nil
	}
	if route := f.route(); len(route) > 1 {
		relays = route[1:2]
	}
	return nil, relays
}

// missesMost needs f.mu.
func (f *Feed) missesMost(auditor string) bool {
	d := f.env.Directory.Get()
	node, listed := d.Node(auditor)
	return listed && f.reports[SignerOf(node.Key)].troubled() && 2*len(f.reports[SignerOf(node.Key)].missing) > len(d.Auditors())
}

func (f *Feed) route() []string {
	if len(f.inTouch()) > 0 {
		return []string{f.env.Self}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.leadsUp(f.contacts[f.parent]) {
		f.drawParent()
	}
	if f.parent == "" {
		return nil
	}
	return append([]string{f.env.Self}, f.contacts[f.parent].route...)
}

func (f *Feed) leadsUp(c *contact) bool {
	return c != nil && len(c.route) > 0 && clock.Now().Sub(c.routed) < routeLife && !slices.Contains(c.route, f.env.Self)
}

// drawParent picks the way up anew. Each has the same chance, since a liar can claim the shortest.
func (f *Feed) drawParent() {
	ways := slices.DeleteFunc(slices.Collect(maps.Keys(f.contacts)), func(name string) bool { return !f.leadsUp(f.contacts[name]) })
	if f.parent = ""; len(ways) > 0 {
		f.parent = ways[rand.N(len(ways))]
	}
}
