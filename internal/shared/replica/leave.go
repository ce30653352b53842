package replica

import "slices"

// patience is how often a relay may fail to confirm before it is taken for a liar.
const patience = 100

// leaving is how far a node has got with letting one state of a shard go.
type leaving struct {
	digest    Digest
	confirmed map[string]bool
	refusals  map[string]int
	// after is the last pull of the first round, or zero during that round.
	after uint64
}

// confirm is the rule. A node lets a shard go when every present holder, an auditor among them, has said
// twice that it is complete and has all of it. With one round, a holder could confirm, lose its disk,
// hear another that is still empty, and then find this node empty too.
// Relays that never confirm are passed by in the end, if they are so few that all may be liars.
func (p *Pull) confirm(shard byte, theirs Summary) {
	r, l, own := p.r, &p.r.shards[shard].leaving, p.r.digest(shard)
	holders := r.edition.Holders[shard].Present
	if p.number <= r.stale || !slices.Contains(holders, p.peer) {
		return
	}
	if l.confirmed == nil || l.digest != own {
		*l = leaving{digest: own, confirmed: map[string]bool{}, refusals: map[string]int{}}
	}
	if theirs.Complete && (own == Digest{} || theirs.Digest == own || theirs.Took == own) {
		l.confirmed[p.peer] = p.number > l.after
	} else if l.refusals[p.peer]++; l.refusals[p.peer] <= patience {
		l.after, l.confirmed[p.peer] = 0, false
	}
	open := slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return l.confirmed[name] })
	sure := slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return !l.confirmed[name] })
	if r.isSomeone(sure) {
		next := r.mark
		next.Former[shard] = false
		r.setMark(next)
	}
	switch {
	case r.auditorsAmong(sure) == 0, r.isSomeone(open), slices.ContainsFunc(open, func(name string) bool { return l.refusals[name] <= patience }):
	case l.after == 0:
		l.after = r.pulls
		clear(l.confirmed)
	default:
		r.letGo(shard)
	}
}

func (r *Replica) letGo(shard byte) {
	var keys [][]byte
	for key, value := range within(r.config.Disk.Scan, []byte{shard}, nil, nil) {
		r.change(key, value, nil)
		if keys = append(keys, slices.Clone(key)); len(keys) == changesAtOnce {
			r.config.Disk.Delete(keys)
			keys = nil
		}
	}
	r.config.Disk.Delete(keys)
	s := &r.shards[shard]
	s.sums, s.leaving = sums{}, leaving{}
	clear(s.took)
	s.life++
}
