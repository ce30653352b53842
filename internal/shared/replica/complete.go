package replica

import (
	"keelstone.example/treepollen/internal/shared/placement"
)

// Mark is what a disk remembers of its shards. An empty disk's is zero.
type Mark struct {
	Serial uint64
	// Complete is set if the disk has been complete, and a holder ever since.
	Complete [placement.Shards]bool
	// Former is set if it was so until an edition moved the shard, and no present holder can vouch yet.
	Former [placement.Shards]bool
	// Lapsed is set if it was so until an edition that it has missed, and is a holder now.
	Lapsed [placement.Shards]bool
}

// standing is how far a holder has got with one peer, in this run and edition.
type standing int

const (
	awaited standing = iota
	silent
	// heard means that the holder has all that it can take from the peer.
	heard
	// vouching is heard, of a peer that was complete.
	vouching
)

// Complete reports whether the node holds a shard, and has what others count on it for.
func (r *Replica) Complete(shard byte) bool { return r.shards[shard].complete }

// Ready reports whether the node is complete, or was so on this disk and has heard all who answer.
func (r *Replica) Ready(shard byte) bool {
	return r.Complete(shard) || r.mark.Complete[shard] && !r.isSomeone(r.with(shard, awaited, awaited))
}

// WasComplete reports whether the disk has been complete, and a holder ever since.
func (r *Replica) WasComplete(shard byte) bool { return r.mark.Complete[shard] }

// HasAuditorsWord reports whether a complete auditor has been heard under this edition.
func (r *Replica) HasAuditorsWord(shard byte) bool {
	return r.auditorsAmong(r.with(shard, vouching, vouching)) > 0
}

// Silent names the peers that an incomplete holder has not heard, since they do not answer.
func (r *Replica) Silent(shard byte) []string { return r.with(shard, silent, silent) }

// Awaits reports whether some shard waits for a peer that has not been found silent.
func (r *Replica) Awaits(peer string) bool {
	for i := range r.shards {
		if r.shards[i].lacks(peer, awaited) {
			return true
		}
	}
	return false
}

// Found is for a node that knows the network to be new, so that the silent have nothing.
func (r *Replica) Found() {
	for i := range r.shards {
		if shard := byte(i); !r.Complete(shard) && r.isPlaced(shard) && !r.isSomeone(r.with(shard, awaited, awaited)) {
			r.shards[i].complete = true
		}
	}
	r.saveMark()
}

// with names those of the circle whose standing is in a range.
func (r *Replica) with(shard byte, least, most standing) (names []string) {
	s := &r.shards[shard]
	for _, name := range s.circle {
		if standing := s.standing[name]; least <= standing && standing <= most {
			names = append(names, name)
		}
	}
	return names
}

func (r *Replica) auditorsAmong(names []string) (count int) {
	for _, name := range names {
		if r.edition.Auditors[name] {
			count++
		}
	}
	return count
}

// isSomeone is false for relays that may all be liars. They cannot hold a node up.
func (r *Replica) isSomeone(names []string) bool {
	return len(names) > r.edition.Liars || r.auditorsAmong(names) > 0
}

// isBelieved asks more while relays leave, since previous holders vouch too.
func (r *Replica) isBelieved(names []string) bool {
	return len(names) > r.edition.Liars+r.edition.LeavingLiars || r.auditorsAmong(names) > 0
}

// mayComplete is the rule. A holder has heard everyone who answers. If some do not, then someone
// complete vouches for it, or its own disk does and it has heard half. After a missed
// edition, the silent must also be too few to have been all of its honest holders.
func (r *Replica) mayComplete(shard byte) bool {
	if r.isSomeone(r.with(shard, awaited, awaited)) {
		return false
	}
	unheard := r.with(shard, awaited, silent)
	isUsed := r.mark.Complete[shard] || r.mark.Lapsed[shard] && len(unheard) < len(r.edition.Holders[shard].Present)-r.edition.Liars
	return !r.isSomeone(unheard) || r.isBelieved(r.with(shard, vouching, vouching)) ||
		isUsed && len(r.with(shard, heard, vouching)) >= len(unheard)
}

// hear ends a comparison. Records that could not be taken hold nobody up, but their peer must not let them go.
func (p *Pull) hear(shard byte, theirs Summary, tookAll bool) {
	s := &p.r.shards[shard]
	if delete(s.guests, p.peer); tookAll {
		s.took[p.peer] = theirs.Digest
	}
	if s.short = s.short || !tookAll; theirs.Complete {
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
	for i := range r.shards {
		placed := r.isPlaced(byte(i))
		next.Complete[i] = follows && placed && r.mark.Complete[i]
		next.Former[i] = follows && !placed && (r.mark.Complete[i] || r.mark.Former[i])
		next.Lapsed[i] = placed && !next.Complete[i] && (r.mark.Complete[i] || r.mark.Lapsed[i])
		r.shards[i].complete = r.shards[i].complete && next.Complete[i]
	}
	r.setMark(next)
}

func (r *Replica) saveMark() {
	next := r.mark
	for i := range r.shards {
		next.Complete[i] = next.Complete[i] || r.shards[i].complete && r.isPlaced(byte(i))
	}
	r.setMark(next)
}

func (r *Replica) setMark(next Mark) {
	if next != r.mark {
		r.config.Disk.SetMark(next)
		r.mark = next
	}
}
