package pledge

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// doubtPolls is how long a starting auditor waits for its last keepers when too
// few have a pledge: those that answered may have lost their disks as well.
const doubtPolls = 10

// search gathers pledges over as many attempts as it takes.
type search struct {
	// doubted is when only the wait for the last keepers was left.
	doubted time.Time
	// heard has each node that answered, with its pledge if it has a genuine one.
	heard map[string]Pledge
}

// Recall returns the claims of other lives that this one has not taken in yet.
// It asks the network at first and after a keeper has refused a pledge, and
// otherwise returns at once.
func (b *Book) Recall(ctx context.Context) ([]Claim, error) {
	s, d := b.search, b.env.Directory.Get()
	if s == nil {
		return nil, nil
	}
	if s.heard == nil {
		s.heard = map[string]Pledge{b.env.Self: genuine(b.public, load(b.env.Store, b.public))}
	}
	_, asked := b.keepers(d)
	b.ask(ctx, asked)
	if !b.established && s.keepersMayHaveMoved(d) {
		asked = everyone(d)
		b.ask(peer.Brief(ctx), asked)
	}
	newest := s.newest()
	if slices.ContainsFunc(newest, func(p Pledge) bool { return p.sharesSerials(d) && p.Serial > d.Serial() }) {
		return nil, errOldDirectory
	}
	if ctx.Err() != nil || !b.established && !s.suffices(d, keepersOf(d, b.env.Self), asked) {
		return nil, ErrTooFewKeepers
	}
	sets := s.pledgedTo(d)
	if len(sets) == 0 && !b.env.KeyIsNew {
		sets = append(sets, keepersOf(d, b.env.Self))
	}
	if silent := s.decisive(sets); !b.established && len(silent) > 0 {
		names := strings.Join(silent, ", ")
		if b.awaited.Swap(&names) == nil {
			b.env.Log.Warn("not cosigning until these nodes answer or leave the directory, since they may have this auditor's last pledge", "nodes", silent)
		}
		return nil, fmt.Errorf("%w: its last pledge may be at %s alone", ErrTooFewKeepers, names)
	}
	b.awaited.Store(nil)
	if b.search, b.recalled = nil, time.Now(); !b.established {
		b.serial = d.Serial()
	}
	return b.takeIn(newest), nil
}

// Heard returns the claims that an unfinished recall has found. Later ones may be missing.
func (b *Book) Heard() (claims []Claim) {
	if b.search != nil {
		for _, p := range b.search.newest() {
			claims = append(claims, p.Claims...)
		}
	}
	return claims
}

// Problem says why the recall cannot end by itself, if so. It is safe for concurrent use.
func (b *Book) Problem() string {
	if names := b.awaited.Load(); names != nil {
		return "it cosigns nothing until the nodes that may have its last pledge answer or leave the directory: " + *names
	}
	return ""
}

func genuine(auditor ed25519.PublicKey, p Pledge) Pledge {
	if !ed25519.Verify(auditor, p.message(), p.Signature) {
		return Pledge{}
	}
	return p
}

func (b *Book) ask(ctx context.Context, nodes []string) {
	unheard := b.search.unheard(nodes)
	answers := callAll(ctx, b.env.Net, b.closed, unheard, Get, struct{}{})
	for range unheard {
		select {
		case a := <-answers:
			if a.err == nil {
				b.search.heard[a.from] = genuine(b.public, a.reply)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (b *Book) takeIn(pledges []Pledge) (claims []Claim) {
	for _, p := range pledges {
		if b.last.covers(p.Mark) {
			continue
		}
		claims = append(claims, p.Claims...)
		if !slices.ContainsFunc(b.former, func(set []string) bool { return slices.Equal(set, p.Keepers) }) {
			b.former = append(b.former, p.Keepers)
		}
		for _, m := range append(p.Earlier, p.Mark) {
			if !b.last.covers(m) {
				marks := append(slices.DeleteFunc(b.last.Earlier, func(old Mark) bool { return old.Life == m.Life }), m)
				b.last.Earlier = marks[max(len(marks)-maxLives, 0):]
			}
		}
	}
	return claims
}

func everyone(d *directory.Directory) (names []string) {
	for _, node := range slices.Concat(d.Auditors(), d.Relays()) {
		names = append(names, node.Name)
	}
	return names
}

func (s *search) unheard(nodes []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(name string) bool {
		_, heard := s.heard[name]
		return heard
	})
}

func (s *search) hasQuorumOf(nodes []string) bool {
	return hasQuorum(nodes, func(name string) bool {
		_, heard := s.heard[name]
		return heard
	})
}

// keepersMayHaveMoved reports whether the last pledge may have gone to other
// nodes than today's keepers.
func (s *search) keepersMayHaveMoved(d *directory.Directory) bool {
	newest := s.newest()
	return (d.Serial() > 1 || len(newest) > 0) && !slices.ContainsFunc(newest, func(p Pledge) bool { return p.sharesSerials(d) && p.Serial == d.Serial() })
}

// newest returns the pledges that no other has taken in.
func (s *search) newest() (newest []Pledge) {
	for p := range maps.Values(s.heard) {
		if p.Mark.Number > 0 && !slices.ContainsFunc(newest, func(q Pledge) bool { return q.covers(p.Mark) }) {
			newest = append(slices.DeleteFunc(newest, func(q Pledge) bool { return p.covers(q.Mark) }), p)
		}
	}
	return newest
}

// suffices reports whether the answers must include the last pledge that had a quorum.
func (s *search) suffices(d *directory.Directory, keepers, asked []string) bool {
	if !s.hasQuorumOf(keepers) || !s.hasQuorumOf(asked) {
		return false
	}
	for _, p := range s.newest() {
		listed := slices.DeleteFunc(slices.Clone(p.Keepers), func(name string) bool { return !slices.Contains(asked, name) })
		if !s.hasQuorumOf(listed) {
			return false
		}
	}
	if s.doubted.IsZero() {
		s.doubted = time.Now()
	}
	return s.holders(keepers) >= quorumOf(keepers) || len(s.unheard(asked)) == 0 || time.Since(s.doubted) >= doubtPolls*d.Timing().Poll
}

func (s *search) holders(keepers []string) (count int) {
	for _, name := range keepers {
		if s.heard[name].Mark.Number > 0 {
			count++
		}
	}
	return count
}

// pledgedTo returns what is left of the keepers of each newest pledge.
func (s *search) pledgedTo(d *directory.Directory) (sets [][]string) {
	for _, p := range s.newest() {
		sets = append(sets, listedOf(d, p.Keepers))
	}
	return sets
}

// decisive names the silent keepers that may have the only copy of the last pledge. One that
// answers with none may have lost its disk, so only holders show that every quorum has been heard.
func (s *search) decisive(sets [][]string) (silent []string) {
	for _, keepers := range sets {
		if s.holders(keepers) <= len(keepers)-quorumOf(keepers) {
			silent = append(silent, s.unheard(keepers)...)
		}
	}
	return silent
}
