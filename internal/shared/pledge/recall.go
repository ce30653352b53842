package pledge

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// doubtPolls is how long a starting auditor waits for its last holders when too
// few have a pledge: those that answered may have lost their disks as well.
const doubtPolls = 10

// search gathers pledges over as many attempts as it takes.
type search struct {
	// doubted is when only the wait for the last holders was left.
	doubted time.Time
	// heard has each node that answered, with its pledge if it has a genuine one.
	heard map[string]Pledge
	// relays have said what they keep of the auditor's cosignatures, and cosigned has the largest.
	relays   map[string]bool
	cosigned map[head.LogID]Claim
	// inherited has the claims of the key that this one has replaced.
	inherited []Claim
	// ofOldKey shows whether that key has pledged since this one last did.
	ofOldKey *search
	// hasLast is set once no silent node can have the only copy of the last pledge.
	hasLast bool
}

// Recall returns the claims of other lives that this one has not taken in yet.
// It asks the network at first and after a holder has refused a pledge, and
// otherwise returns at once.
func (b *Book) Recall(ctx context.Context) ([]Claim, error) {
	s, d := b.search, b.env.Directory.Get()
	if s == nil {
		return nil, nil
	}
	if s.heard == nil {
		s.heard = map[string]Pledge{b.env.Self: genuine(b.public, load(b.env.Store, b.public))}
		s.relays, s.cosigned = map[string]bool{}, map[head.LogID]Claim{}
	}
	awaitRelays, isFirst := func() {}, b.recalled.IsZero()
	if isFirst {
		awaitRelays = b.askRelays(ctx, d)
	}
	_, asked := b.holders(d)
	b.ask(ctx, asked)
	if !b.established && b.holdersMayHaveMoved(d) {
		asked = d.Everyone()
		b.ask(peer.Brief(ctx), asked)
	}
	awaitRelays()
	newest, sets := s.newest(), s.pledgedTo(d)
	if len(sets) == 0 && !b.keyIsNew {
		sets = append(sets, possibleHolders(d, b.env.Self))
	}
	silent := s.decisive(sets)
	s.hasLast = ctx.Err() == nil && len(silent) == 0 && (len(newest) > 0 || b.keyIsNew || s.hasQuorumOf(asked))
	if err := b.inherit(ctx, d); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(newest, func(p Pledge) bool { return p.sharesSerials(d) && p.Serial > d.Serial() }) {
		return nil, errOldDirectory
	}
	if ctx.Err() != nil || !b.established && !s.suffices(d, holdersOf(d, b.env.Self), asked) {
		return nil, ErrTooFewHolders
	}
	if isFirst && 2*len(s.relays) < len(d.Relays()) {
		return nil, ErrTooFewHolders
	}
	if !b.established && len(silent) > 0 {
		names := strings.Join(silent, ", ")
		if b.awaited.Swap(&names) == nil {
			b.env.Log.Warn("not cosigning until these nodes answer or leave the directory, since they may have this auditor's last pledge", "nodes", silent)
		}
		return nil, fmt.Errorf("%w: its last pledge may be at %s alone", ErrTooFewHolders, names)
	}
	if b.awaited.Store(nil); isFirst && b.mayBeForgotten(ctx, d) {
		return nil, errForgotten
	}
	if b.search, b.old, b.recalled = nil, nil, time.Now(); !b.established {
		b.serial = d.Serial()
	}
	return s.withCosigned(append(b.takeIn(newest), s.inherited...)), nil
}

// Heard returns the claims that an unfinished recall has found, and whether the last are among them.
// That takes fewer answers than a new pledge does.
func (b *Book) Heard() (claims []Claim, hasLast bool) {
	if b.search == nil {
		return nil, false
	}
	claims = slices.Clone(b.search.inherited)
	for _, p := range b.search.newest() {
		claims = append(claims, p.Claims...)
	}
	if !b.search.hasLast {
		return claims, false
	}
	return b.search.withCosigned(claims), true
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
	if p.SignedAsArray { // Whatever that form lacks is not signed.
		return p.array().named(p.DirectoryKey)
	}
	return p
}

func (b *Book) ask(ctx context.Context, nodes []string) {
	var answers <-chan answer[Pledge]
	if b.public.Equal(b.env.Key.Public()) {
		answers = callInTurn(ctx, b, b.search.unheard(nodes), Get, struct{}{})
	} else {
		answers = callInTurn(ctx, b, b.search.unheard(nodes), getCopy, b.public)
	}
	for from, p := range replies(ctx, answers) {
		b.search.heard[from] = genuine(b.public, p)
	}
}

func (b *Book) takeIn(pledges []Pledge) (claims []Claim) {
	for _, p := range pledges {
		if b.last.covers(p.Mark) {
			continue
		}
		claims = append(claims, p.Claims...)
		if !slices.ContainsFunc(b.former, func(set []string) bool { return slices.Equal(set, p.Holders) }) {
			b.former = append(b.former, p.Holders)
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

// holdersMayHaveMoved reports whether the last pledge may have gone to other
// nodes than today's holders.
func (b *Book) holdersMayHaveMoved(d *directory.Directory) bool {
	newest, holders := b.search.newest(), holdersOf(d, b.env.Self)
	if len(newest) == 0 {
		return d.Serial() > 1 || !b.keyIsNew && !slices.Equal(holders, d.NearestHolders(b.env.Self))
	}
	return !slices.ContainsFunc(newest, func(p Pledge) bool {
		return p.sharesSerials(d) && p.Serial == d.Serial() && slices.Equal(p.Holders, holders)
	})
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
func (s *search) suffices(d *directory.Directory, holders, asked []string) bool {
	if !s.hasQuorumOf(holders) || !s.hasQuorumOf(asked) {
		return false
	}
	for _, p := range s.newest() {
		listed := slices.DeleteFunc(slices.Clone(p.Holders), func(name string) bool { return !slices.Contains(asked, name) })
		if !s.hasQuorumOf(listed) {
			return false
		}
	}
	if s.doubted.IsZero() {
		s.doubted = time.Now()
	}
	return s.copiesAt(holders) >= quorumOf(holders) || len(s.unheard(asked)) == 0 || time.Since(s.doubted) >= doubtPolls*d.Timing().Poll
}

func (s *search) copiesAt(holders []string) (count int) {
	for _, name := range holders {
		if s.heard[name].Mark.Number > 0 {
			count++
		}
	}
	return count
}

// pledgedTo returns what is left of the holders of each newest pledge.
func (s *search) pledgedTo(d *directory.Directory) (sets [][]string) {
	for _, p := range s.newest() {
		sets = append(sets, listedOf(d, p.Holders))
	}
	return sets
}

// decisive names the silent holders that may have the only copy of the last pledge. One that
// answers with none may have lost its disk, so only holders show that every quorum has been heard.
func (s *search) decisive(sets [][]string) (silent []string) {
	for _, holders := range sets {
		if s.copiesAt(holders) <= len(holders)-quorumOf(holders) {
			silent = append(silent, s.unheard(holders)...)
		}
	}
	return silent
}
