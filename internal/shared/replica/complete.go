package replica

import "keelstone.example/treepollen/internal/shared/placement"

// Mark says for which shards a disk has been complete, and a holder ever since. An empty disk's is zero.
type Mark struct {
	Serial   uint64
	Complete [placement.Shards]bool
}

// standing is how far a holder has got with one peer, in this run and edition.
type standing int

const (
	awaited standing = iota
	silent
	// heard means that the holder has all that the peer had.
	heard
	// vouching is heard, of a peer that was complete.
	vouching
)

// Complete reports whether the node holds a shard, and has what others count on it for.
func (r *Replica) Complete(shard byte) bool { return r.shards[shard].complete }

// Unheard names the peers that an incomplete holder has yet to take everything from.
func (r *Replica) Unheard(shard byte) (names []string) {
	for _, name := range r.circle(shard) {
		if r.holds(shard) && !r.Complete(shard) && r.shards[shard].standing[name] < heard {
			names = append(names, name)
		}
	}
	return names
}

// mayComplete is the rule. A holder has heard everyone who answers. If some do not, then someone
// complete vouches for it, or its own disk does and it has heard half.
func (r *Replica) mayComplete(shard byte) bool {
	// Relays that may all be liars can neither hold a node up nor vouch for it.
	someone := r.edition.Liars + 1
	var weight, count [vouching + 1]int
	for _, name := range r.circle(shard) {
		standing := r.shards[shard].standing[name]
		if count[standing]++; r.edition.Auditors[name] {
			weight[standing] += someone
		} else {
			weight[standing]++
		}
	}
	if weight[awaited] >= someone {
		return false
	}
	return weight[awaited]+weight[silent] < someone || weight[vouching] >= someone ||
		r.mark.Complete[shard] && count[heard]+count[vouching] >= count[awaited]+count[silent]
}

func (p *Pull) hear(shard byte, theirs Summary) {
	s := &p.r.shards[shard]
	if s.took[p.peer] = theirs.Digest; theirs.Complete {
		p.note(shard, vouching)
	} else {
		p.note(shard, max(heard, s.standing[p.peer]))
	}
}

func (p *Pull) note(shard byte, standing standing) {
	if s := &p.r.shards[shard]; p.number > p.r.stale && !s.complete && p.r.holds(shard) {
		s.standing[p.peer] = standing
		s.complete = p.r.mayComplete(shard)
	}
}

// carryMark drops what an edition ends. In one that the node has missed, any shard may have been another's.
func (r *Replica) carryMark() {
	r.mark = r.config.Disk.Mark()
	next, follows := Mark{Serial: r.edition.Serial}, r.edition.Serial-r.mark.Serial <= 1
	for shard := range r.shards {
		next.Complete[shard] = r.mark.Complete[shard] && follows && r.holds(byte(shard))
		r.shards[shard].complete = r.shards[shard].complete && next.Complete[shard]
	}
	r.setMark(next)
}

func (r *Replica) saveMark() {
	next := r.mark
	for shard := range r.shards {
		next.Complete[shard] = next.Complete[shard] || r.shards[shard].complete
	}
	r.setMark(next)
}

func (r *Replica) setMark(next Mark) {
	if next != r.mark {
		r.config.Disk.SetMark(next)
		r.mark = next
	}
}
