package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	// MaxEvidence bounds the pieces kept for one log, beside one with an outsized head.
	MaxEvidence = 4096
	// lightBytes is more than a piece of two ordinary heads takes.
	lightBytes = 5 * head.MaxSize
)

// Piece is evidence, and when it was first seen, in Unix seconds.
type Piece struct {
	evidence.Evidence
	Time int64
	// Among has the keys of a peer's evidence, if the piece is copied from there.
	Among map[feed.Key]bool
	// OfAuditor is set if that peer is one.
	OfAuditor bool
}

// Entry gives p as it travels and is stored.
func (p Piece) Entry() feed.Entry {
	body, _ := p.MarshalJSON() // Checked evidence always has a JSON form.
	return feed.Entry{Key: keyOf(p.Evidence), Time: p.Time, Body: body}
}

func keyOf(e evidence.Evidence) feed.Key {
	if e.IsOutsized() {
		return entry.OutsizedEvidenceKey(e.Heads()[0].LogID())
	}
	return entry.EvidenceKey(e.Heads()[0])
}

// Fits reports whether nodes can pass a piece on. One with two long heads may be too large.
func Fits(e evidence.Evidence) bool {
	return !e.IsOutsized() || len(Piece{Evidence: e}.Entry().Body) <= evidence.MaxSize
}

// forks is what is known of one log's evidence.
type forks struct {
	// pins has each piece, from before it is stored.
	pins []pin
	// verified has the hash of each piece that is on disk, and was verified in this run.
	verified map[feed.Key][32]byte
	// seen is when each of those was first seen.
	seen map[feed.Key]int64
	// brief has the pieces for clients, as chosen under briefLogs.
	brief     []feed.Key
	briefLogs *head.Logs
	first     int64
	// odd has the pieces with an irregular or outsized head, which some clients cannot verify.
	odd map[feed.Key]bool
	// accused leads from the first head of each piece to the piece's key, from before it is stored.
	accused map[feed.Key]feed.Key
	// keys has those keys. A piece keeps its key when its first head gets another name.
	keys map[feed.Key]bool
	// hasOutsized is set for the piece with an outsized head, likewise. That pins no head, since no receipt could carry it.
	hasOutsized bool
	// hasHeavy means that this piece is above lightBytes.
	hasHeavy bool
	// opponents leads from each head in evidence to the other.
	opponents map[feed.Key]feed.Key
	// refuted has the heads that evidence sets against this node's branch.
	refuted map[feed.Key]bool
}

func newForks() forks {
	return forks{
		verified: map[feed.Key][32]byte{}, seen: map[feed.Key]int64{}, accused: map[feed.Key]feed.Key{}, keys: map[feed.Key]bool{},
		opponents: map[feed.Key]feed.Key{}, refuted: map[feed.Key]bool{}, odd: map[feed.Key]bool{},
	}
}

// pin is a piece's heads, and which of them were off the branch.
type pin struct {
	key  feed.Key
	pair [2]head.Head
	off  [2]bool
	// signed is pair with the signatures that it came with, whose keys may be listed again.
	signed [2]head.Head
}

func (p *page) pin(piece pin) {
	p.forks.add(piece)
	if now, listed := piece.under(p.logs); !listed || now != piece {
		p.logs = nil // The directory has changed since the piece was verified.
	}
}

func pinOf(e evidence.Evidence, off [2]bool) pin { return pin{keyOf(e), e.Heads(), off, e.Heads()} }

func (f *forks) add(p pin) {
	f.pins = append(f.pins, p)
	pair, off, outsized := p.pair, p.off, p.key == entry.OutsizedEvidenceKey(entry.LogOf(p.key))
	if outsized || pair[0].IsIrregular() || pair[1].IsIrregular() {
		f.odd[p.key] = true
	}
	if outsized {
		f.hasOutsized = true
		return
	}
	f.accused[entry.HeadKey(pair[0])], f.keys[p.key] = p.key, true
	// A copy of the first head with fewer signatures may have the piece's name, and can get no other piece.
	f.opponents[entry.As(entry.KindHead, p.key)] = entry.HeadKey(pair[1])
	for i, h := range pair {
		key := entry.HeadKey(h)
		if _, pinned := f.opponents[key]; !pinned || i == 0 {
			f.opponents[key] = entry.HeadKey(pair[1-i])
		}
		if off[i] && !off[1-i] {
			f.refuted[key] = true
		}
	}
}

func (f *forks) takes(p Piece, off [2]bool) bool { return f.isNews(p.Evidence, off) || f.lacks(p) }

// isNews reports whether a piece links a forked head or a rival to heads that it was not linked with. A piece is
// also news if it has a head off the branch that is in no other piece, or is set against the branch for the first time.
func (f *forks) isNews(e evidence.Evidence, off [2]bool) (news bool) {
	if e.IsOutsized() {
		return !f.hasOutsized
	}
	pair, known, refutes := e.Heads(), false, false
	rivals, linked := pair[0].Size() == pair[1].Size(), f.leads(entry.HeadKey(pair[1]), entry.HeadKey(pair[0]))
	// Rivals of one size that met before the mirror knew either prove no more the other way round.
	if rivals && f.hasTurned(pair) {
		return false
	}
	news = (rivals || off[0]) && !linked
	for i, h := range pair {
		_, pinned := f.opponents[entry.HeadKey(h)]
		refutes = refutes || off[i] && !off[1-i] && !f.refuted[entry.HeadKey(h)]
		news, known = news || off[i] && !pinned, known || off[i] && pinned
	}
	// Anyone can pair one known fork with honest old heads without end. Those must leave room for the next fork.
	room := MaxEvidence
	if known && !refutes {
		room /= 2
	}
	return (news || refutes) && !f.isTaken(pair[0]) && len(f.accused) < room
}

// lacks reports whether a peer keeps p, and nothing stands for it here. What is news depends on the order of
// arrival, and this does not: a node that has read a peer's list has at least as many pieces.
func (f *forks) lacks(p Piece) bool {
	pair := p.Heads()
	if p.IsOutsized() || !p.Among[keyOf(p.Evidence)] || f.isTaken(pair[0]) || len(f.accused) >= MaxEvidence {
		return false
	}
	// The second half of the room is for new forks. A part of an auditor's list leaves them no less than that has.
	if len(f.accused) >= MaxEvidence/2 && (!p.OfAuditor || !f.isPartOf(p.Among)) {
		return false
	}
	// The same two heads the other way round stand for p, unless they stand for another of the peer's.
	return !f.hasTurned(pair) || p.Among[entry.EvidenceKey(pair[1])]
}

func (f *forks) isPartOf(list map[feed.Key]bool) bool {
	for key := range f.keys {
		if !list[key] {
			return false
		}
	}
	return true
}

func (f *forks) hasTurned(pair [2]head.Head) bool {
	return f.isTaken(pair[1]) && f.opponents[entry.HeadKey(pair[1])] == entry.HeadKey(pair[0])
}

// leads reports whether a chain of pieces goes from one head to another, each from its first head to its second.
func (f *forks) leads(from, to feed.Key) bool {
	for range len(f.accused) {
		if _, taken := f.accused[from]; !taken || from == to {
			break
		}
		from = f.opponents[from]
	}
	return from == to
}

func (f *forks) isTaken(first head.Head) bool {
	_, taken := f.accused[entry.HeadKey(first)]
	return taken || f.keys[entry.EvidenceKey(first)]
}

// TurnIfTaken turns a piece round if another has its first head, and so its key, unless that
// head is known to be the forked one.
func (l *Ledger) TurnIfTaken(e evidence.Evidence) evidence.Evidence {
	pair, roots, proofs, taken := e.Heads(), e.Roots(), e.Proofs(), false
	log := pair[0].LogID()
	l.with(log, func(p *page) { taken = p.forks.isTaken(pair[0]) && !p.forks.isTaken(pair[1]) })
	if !taken || e.IsOutsized() || l.Check(log, pair[0].Tree()) == Conflicting || l.Check(log, pair[1].Tree()) == Consistent {
		return e
	}
	turned, err := evidence.New([2]head.Head{pair[1], pair[0]}, e.Size(), [2]head.Hash{roots[1], roots[0]}, [2]head.Proof{proofs[1], proofs[0]})
	if err != nil {
		return e
	}
	return turned
}

func (f *forks) show(e feed.Entry) {
	if !slices.ContainsFunc(f.pins, func(p pin) bool { return p.key == e.Key }) {
		return // Its key has just left the directory.
	}
	if len(f.verified) == 0 || e.Time < f.first {
		f.first = e.Time
	}
	f.verified[e.Key], f.seen[e.Key], f.briefLogs = sha256.Sum256(e.Body), e.Time, nil
	if e.Key == entry.OutsizedEvidenceKey(entry.LogOf(e.Key)) {
		f.hasHeavy = len(e.Body) > lightBytes
	}
}

func (l *Ledger) offBranch(pair [2]head.Head) (off [2]bool) {
	for i, h := range pair {
		off[i] = l.Check(h.LogID(), h.Tree()) != Consistent
	}
	return off
}

// KeepEvidence stores the pieces that say something new, durably, and returns them.
func (l *Ledger) KeepEvidence(pieces []Piece) (kept []Piece) {
	var additions []feed.Addition
	for _, p := range pieces {
		if !Fits(p.Evidence) {
			continue
		}
		for _, h := range p.Heads() {
			l.loadPiece(entry.EvidenceKey(h))
		}
		l.placing.Lock()
		// Auditors put the forked head first. Anyone else may begin with a head of the branch.
		if first := p.Heads()[0]; l.Check(first.LogID(), first.Tree()) == Consistent {
			p.Evidence = l.TurnIfTaken(p.Evidence)
		}
		pair, news := p.Heads(), false
		off := l.offBranch(pair)
		l.with(pair[0].LogID(), func(page *page) {
			if news = page.forks.takes(p, off); news {
				page.pin(pinOf(p.Evidence, off))
			}
		})
		if l.placing.Unlock(); news {
			// A stored piece that pins nothing has a key that is not listed.
			var outdated []byte
			if record, held := l.Feed.Get(keyOf(p.Evidence)); held && areListed(l.env.Directory.Get().Logs(), pair) {
				outdated, p.Time = record.Body, min(p.Time, record.Time)
			}
			kept, additions = append(kept, p), append(additions, feed.Addition{Entry: p.Entry(), Replaces: outdated})
			l.env.Log.Warn("a log has forked", "origin", p.Origin(), "size", p.FullSize())
		}
	}
	l.Feed.Append(additions)
	for _, a := range additions {
		l.with(entry.LogOf(a.Key), func(p *page) { p.forks.show(a.Entry) })
		if a.Time > l.beforeStart {
			timing.Evidence.Took(clock.Now().Sub(time.Unix(a.Time, 0)))
		}
	}
	return kept
}

// EvidenceSince names the pieces that were first seen at or after a time.
func (l *Ledger) EvidenceSince(log head.LogID, since int64) (keys []feed.Key) {
	l.with(log, func(p *page) {
		for key, seen := range p.forks.seen {
			if seen >= since {
				keys = append(keys, key)
			}
		}
	})
	return keys
}

// Backdate notes that the piece of a key was seen earlier than its record says.
func (l *Ledger) Backdate(key feed.Key, seen int64) {
	var isEarlier bool
	if l.with(entry.LogOf(key), func(p *page) { isEarlier = seen < p.forks.seen[key] }); !isEarlier {
		return
	}
	l.backdating.Lock()
	defer l.backdating.Unlock()
	if record, held := l.Feed.Get(key); held && seen < record.Time && l.isVerified(record) {
		l.Feed.Amend(key, func(e *feed.Entry) { e.Time = seen })
		record.Time = seen
		l.with(entry.LogOf(key), func(p *page) { p.forks.show(record.Entry) })
	}
}

// loadEvidence verifies what is on disk. A damaged piece is removed, so that the node fetches it
// again. One of a log that has left the directory stays. An outsized one may need a new key:
// store format 2 took the size 2^62 like any other.
func (l *Ledger) loadEvidence() {
	logs := l.env.Directory.Get().Logs()
	var damaged []feed.Key
	var moved []Piece
	l.Feed.Scan([]byte{entry.KindEvidence}, []byte{entry.KindEvidence + 1}, func(record feed.Record) bool {
		if l.isVerified(record) {
			return true
		}
		e, err := evidence.Parse(logs, record.Body)
		if err == nil && isKeyOf(e, record.Entry) {
			l.pinStored(record, e)
		} else if !entry.Unverifiable(err) {
			damaged = append(damaged, record.Key)
			if err == nil && e.IsOutsized() {
				moved = append(moved, Piece{Evidence: e, Time: record.Time})
			}
		}
		return true
	})
	if len(moved) > 0 {
		l.KeepEvidence(moved)
	}
	l.Feed.Remove(&kv.Batch{}, damaged...)
}

// loadPiece takes in a stored piece that an edition has just made verify, so that no other replaces it before loadEvidence comes by.
func (l *Ledger) loadPiece(key feed.Key) {
	record, held := l.Feed.Get(key)
	if !held {
		return
	}
	var isPinned bool
	l.with(entry.LogOf(key), func(p *page) { isPinned = p.forks.keys[key] })
	if isPinned {
		return
	}
	if e, err := evidence.Parse(l.env.Directory.Get().Logs(), record.Body); err == nil && !e.IsOutsized() && isKeyOf(e, record.Entry) {
		l.pinStored(record, e)
	}
}

func (l *Ledger) pinStored(record feed.Record, e evidence.Evidence) {
	off := l.offBranch(e.Heads())
	l.with(entry.LogOf(record.Key), func(p *page) {
		p.pin(pin{record.Key, e.Heads(), off, e.Heads()})
		p.forks.show(record.Entry)
	})
}

// isKeyOf reports whether a stored piece is under a name that it has, or had under other keys.
func isKeyOf(e evidence.Evidence, stored feed.Entry) bool {
	own := keyOf(e)
	return own == stored.Key || entry.SizeOf(own) == entry.SizeOf(stored.Key) && entry.IsOtherName(stored.Key, own, stored.Body)
}

func (l *Ledger) isVerified(record feed.Record) (verified bool) {
	digest := sha256.Sum256(record.Body)
	l.with(entry.LogOf(record.Key), func(p *page) { verified = p.forks.verified[record.Key] == digest })
	return verified
}

// HasRoomForEvidence reports whether a log is below MaxEvidence.
func (l *Ledger) HasRoomForEvidence(log head.LogID) (room bool) {
	l.with(log, func(p *page) { room = len(p.forks.accused) < MaxEvidence })
	return room
}

// Opponent returns the head that kept evidence sets against the head of a key.
func (l *Ledger) Opponent(key feed.Key) (opponent feed.Key, pinned bool) {
	l.with(entry.LogOf(key), func(p *page) { opponent, pinned = p.forks.opponents[key] })
	return opponent, pinned
}

// Opponents returns all such heads.
func (l *Ledger) Opponents(key feed.Key) (keys []feed.Key) {
	l.with(entry.LogOf(key), func(p *page) {
		first, pinned := p.forks.opponents[key]
		if !pinned {
			return
		}
		keys = append(keys, first)
		for other, opponent := range p.forks.opponents {
			if opponent == key && other != first {
				keys = append(keys, other)
			}
		}
	})
	return keys
}

// EvidenceOn returns the JSON of a kept piece that has the head of a key, or nil.
func (l *Ledger) EvidenceOn(key feed.Key) []byte {
	var pieces []feed.Key
	l.with(entry.LogOf(key), func(p *page) {
		if opponent, pinned := p.forks.opponents[key]; pinned {
			pieces = []feed.Key{cmp.Or(p.forks.accused[key], entry.As(entry.KindEvidence, key)), p.forks.accused[opponent]}
		}
	})
	for _, piece := range pieces {
		if record, held := l.Feed.Get(piece); held {
			return record.Body
		}
	}
	return nil
}

// ForkCount returns how many pieces of evidence a log has, and when the first was seen.
func (l *Ledger) ForkCount(log head.LogID) (count int, first time.Time) {
	l.with(log, func(p *page) {
		if count = len(p.forks.verified); count > 0 {
			first = time.Unix(p.forks.first, 0).UTC()
		}
	})
	return count, first
}

// Forked names the logs with a proven fork.
func (l *Ledger) Forked() (origins []string) {
	for _, log := range l.env.Directory.Get().Logs().All() {
		if count, _ := l.ForkCount(log.ID()); count > 0 {
			origins = append(origins, log.Origin)
		}
	}
	return origins
}

// RefutedTrees returns the trees that evidence sets against the branch as it is now, in order of size.
func (l *Ledger) RefutedTrees(log head.LogID) (trees []head.Tree) {
	var pins []pin
	l.with(log, func(p *page) { pins = slices.Clone(p.forks.pins) })
	for _, p := range pins {
		off := l.offBranch(p.pair)
		for i, h := range p.pair {
			if off[i] && !off[1-i] && !h.IsOutsized() {
				trees = append(trees, h.Tree())
			}
		}
	}
	slices.SortFunc(trees, func(a, b head.Tree) int { return cmp.Compare(a.N, b.N) })
	return trees
}

// Fork is a piece of evidence, as JSON that was verified in this run.
type Fork struct {
	Key       feed.Key
	JSON      []byte
	FirstSeen time.Time
}

// Dated is the JSON with its "first_seen".
func (f Fork) Dated() []byte {
	return fmt.Appendf(nil, `%s,"first_seen":%q}`, f.JSON[:bytes.LastIndexByte(f.JSON, '}')], f.FirstSeen.Format(time.RFC3339))
}

// Forks lists up to limit pieces of evidence of the given logs after a key.
func (l *Ledger) Forks(logs []*head.Log, after feed.Key, limit int) (forks []Fork) {
	l.walkForks(logs, after, func(f Fork) bool {
		forks = append(forks, f)
		return len(forks) < limit
	})
	return forks
}

// LightForks lists a log's pieces for alerts, which a log must not be able to drown in megabytes.
func (l *Ledger) LightForks(log *head.Log, limit int) []Fork {
	var after feed.Key
	l.with(log.ID(), func(p *page) {
		if p.forks.hasHeavy {
			after = entry.OutsizedEvidenceKey(log.ID())
		}
	})
	return l.Forks([]*head.Log{log}, after, limit)
}

func (l *Ledger) walkForks(logs []*head.Log, after feed.Key, visit func(Fork) bool) {
	var keys []feed.Key
	for _, log := range logs {
		l.with(log.ID(), func(p *page) {
			for key := range p.forks.verified {
				if CompareKeys(key, after) > 0 {
					keys = append(keys, key)
				}
			}
		})
	}
	slices.SortFunc(keys, CompareKeys)
	for _, key := range keys {
		if record, held := l.Feed.Get(key); held && l.isVerified(record) && !visit(Fork{key, record.Body, time.Unix(record.Time, 0).UTC()}) {
			return
		}
	}
}

// CompareKeys orders keys as the store does.
func CompareKeys(a, b feed.Key) int { return bytes.Compare(a[:], b[:]) }
