package replica

import "slices"

// leaving is how far a node has got with letting one state of a shard go.
type leaving struct {
	digest    Digest
	confirmed map[string]bool
	// after is the last pull of the first round, or zero during that round.
	after uint64
}

// confirm is the rule. A node lets a shard go when every present holder, an auditor among them, has said
// twice that it is complete and has all of it. With one round, a holder could confirm, lose its disk,
// hear another that is still empty, and then find this node empty too.
func (p *Pull) confirm(shard byte, theirs Summary) {
	r, s, own := p.r, &p.r.shards[shard], p.r.digest(shard)
	if p.number <= r.stale || own == (Digest{}) {
		return
	}
	has := theirs.Complete && (theirs.Digest == own || theirs.Took == own)
	if !has || s.leaving.digest != own {
		s.leaving = leaving{digest: own, confirmed: map[string]bool{}}
	}
	s.leaving.confirmed[p.peer] = has && p.number > s.leaving.after
	holders := r.edition.Holders[shard].Present
	switch {
	case slices.ContainsFunc(holders, func(name string) bool { return !s.leaving.confirmed[name] }):
	case !slices.ContainsFunc(holders, func(name string) bool { return r.edition.Auditors[name] }):
	case s.leaving.after == 0:
		s.leaving.after = r.pulls
		clear(s.leaving.confirmed)
	default:
		r.config.Disk.DeleteShard(shard)
		s.digests, s.leaving = digests{}, leaving{}
		s.life++
	}
}
