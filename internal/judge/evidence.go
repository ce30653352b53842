package judge

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
)

// MaxEvidence bounds the pieces kept for one log.
const MaxEvidence = 4096

// HasRoomForEvidence reports whether a log is below MaxEvidence.
func (j *Judge) HasRoomForEvidence(log head.LogID) bool {
	forks, _ := j.Counts(log)
	return forks < MaxEvidence
}

// Pinned reports whether kept evidence has the head of a key.
func (j *Judge) Pinned(key feed.Key) bool {
	_, pinned := j.opponent(key)
	return pinned
}

func (j *Judge) isAccused(h head.Head) (accused bool) {
	j.withDocket(h.LogID(), func(d *docket) { _, accused = d.accused[entry.HeadKey(h)] })
	return accused
}

func (j *Judge) opponent(key feed.Key) (opponent feed.Key, ok bool) {
	j.withDocket(entry.LogOf(key), func(d *docket) { opponent, ok = d.opponents[key] })
	return opponent, ok
}

func (j *Judge) opponentsOf(key feed.Key) (keys []feed.Key) {
	j.withDocket(entry.LogOf(key), func(d *docket) {
		if _, pinned := d.opponents[key]; !pinned {
			return
		}
		for other, opponent := range d.opponents {
			if opponent == key {
				keys = append(keys, other)
			}
		}
		keys = append(keys, d.opponents[key])
	})
	return keys
}

// UnlistedHeads names the heads that are on the feed only inside the evidence of a key.
func (j *Judge) UnlistedHeads(evidenceKey feed.Key) []feed.Key {
	accused := evidenceKey
	accused[0] = entry.KindHead
	opponent, _ := j.opponent(accused)
	return slices.DeleteFunc([]feed.Key{accused, opponent}, func(key feed.Key) bool {
		record, held := j.Feed.Get(key)
		return !held || record.Position != 0
	})
}

// KeepEvidence stores and publishes the pieces that say something new: those with a head off this
// node's branch that is in no other evidence, or is set against this branch for the first time.
func (j *Judge) KeepEvidence(pieces []evidence.Evidence) {
	var additions []feed.Addition
	var involved []head.Head
	for _, e := range pieces {
		body, err := e.MarshalJSON()
		if pair := e.Heads(); err == nil && j.reserve(pair) {
			piece := feed.Entry{Key: entry.EvidenceKey(pair[0]), Time: clock.Now().Unix(), Body: body}
			additions = append(additions, feed.Addition{Entry: piece, Live: true})
			involved = append(involved, pair[:]...)
			if j.Share != nil { // An auditor that has another piece with this key would never get the second head.
				j.Publish(pair[1])
			}
			j.env.Log.Warn("a log has forked", "origin", e.Origin(), "size", e.Size())
		}
	}
	if len(additions) == 0 {
		return
	}
	j.Feed.Append(additions)
	j.holdInvolved(involved)
	for _, a := range additions {
		j.withDocket(entry.LogOf(a.Key), func(d *docket) { d.evidence[a.Key] = sha256.Sum256(a.Body) })
	}
}

// holdInvolved stores and judges the heads of evidence. The evidence carries
// them to the peers, so they need no stamp.
func (j *Judge) holdInvolved(involved []head.Head) {
	heads := make([]Public, len(involved))
	for i, h := range involved {
		held := feed.Entry{Key: entry.HeadKey(h), Time: clock.Now().Unix(), Body: entry.Stamped{Checkpoint: h.Bytes()}.Encode()}
		heads[i] = Public{h, feed.Addition{Entry: held, Live: true, Unlisted: true}}
		if j.Share == nil { // A liar can give the auditors another piece with the same key.
			heads[i].Marks = feed.Hearsay
		}
	}
	j.Hold(heads)
	j.decide(involved)
}

func (j *Judge) offBranch(pair [2]head.Head) (off [2]bool) {
	for i, h := range pair {
		off[i] = j.Check(h.LogID(), h.Tree()) != Consistent
	}
	return off
}

// reserve pins the heads of a piece of evidence, if that is worth keeping.
func (j *Judge) reserve(pair [2]head.Head) (reserved bool) {
	off := j.offBranch(pair)
	j.withDocket(pair[0].LogID(), func(d *docket) {
		_, taken := d.accused[entry.HeadKey(pair[0])]
		for i, h := range pair {
			_, pinned := d.opponents[entry.HeadKey(h)]
			reserved = reserved || off[i] && (!pinned || !off[1-i] && !d.refuted[entry.HeadKey(h)])
		}
		if reserved = reserved && !taken && len(d.accused) < MaxEvidence; reserved {
			d.pin(pair, off)
		}
	})
	return reserved
}

func (d *docket) pin(pair [2]head.Head, off [2]bool) {
	d.accused[entry.HeadKey(pair[0])] = struct{}{}
	for i, h := range pair {
		key := entry.HeadKey(h)
		if _, pinned := d.opponents[key]; !pinned || i == 0 {
			d.opponents[key] = entry.HeadKey(pair[1-i])
		}
		if off[i] && !off[1-i] {
			d.refuted[key] = true
		}
	}
}

// loadEvidence verifies what is on disk. A damaged piece is removed, so that
// the node fetches it again. One of a log that has left the directory stays.
// It returns the heads of evidence that a crash kept from being stored.
func (j *Judge) loadEvidence() (missing []head.Head) {
	logs := j.env.Directory.Get().Logs()
	var damaged []feed.Key
	j.Feed.Scan([]byte{entry.KindEvidence}, []byte{entry.KindEvidence + 1}, func(record feed.Record) bool {
		digest, verified := sha256.Sum256(record.Body), false
		if j.withDocket(entry.LogOf(record.Key), func(d *docket) { verified = d.evidence[record.Key] == digest }); verified {
			return true
		}
		e, err := evidence.Parse(logs, record.Body)
		if err == nil && entry.EvidenceKey(e.Heads()[0]) == record.Key {
			off := j.offBranch(e.Heads())
			j.withDocket(entry.LogOf(record.Key), func(d *docket) {
				d.pin(e.Heads(), off)
				d.evidence[record.Key] = digest
			})
			for _, h := range e.Heads() {
				if _, held := j.Feed.Get(entry.HeadKey(h)); !held {
					missing = append(missing, h)
				}
			}
		} else if !entry.LacksKey(err) {
			damaged = append(damaged, record.Key)
		}
		return true
	})
	j.Feed.Remove(&kv.Batch{}, damaged...)
	return missing
}

// Fork is a piece of evidence, as JSON that was verified in this run.
type Fork struct {
	Key  feed.Key
	JSON []byte
}

// Forks lists up to limit pieces of evidence of the given logs after a key.
func (j *Judge) Forks(logs []*head.Log, after feed.Key, limit int) (forks []Fork) {
	digests := map[feed.Key][32]byte{}
	var keys []feed.Key
	for _, log := range logs {
		j.withDocket(log.ID(), func(d *docket) {
			for key, digest := range d.evidence {
				if bytes.Compare(key[:], after[:]) > 0 {
					digests[key], keys = digest, append(keys, key)
				}
			}
		})
	}
	slices.SortFunc(keys, func(a, b feed.Key) int { return bytes.Compare(a[:], b[:]) })
	for _, key := range keys {
		if record, _ := j.Feed.Get(key); sha256.Sum256(record.Body) == digests[key] {
			if forks = append(forks, Fork{key, record.Body}); len(forks) == limit {
				break
			}
		}
	}
	return forks
}
