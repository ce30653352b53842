package mirror

// Whatever brings a head, moveTip alone makes it the tip, and mayMove alone says whether it may.

// ground is why a head should become the tip.
type ground int

const (
	// byPoll: the log served it to this auditor, and has linked it to the pledge.
	byPoll ground = iota
	// byChoice: it is the first head of a branch, as pledged, pinned or voted for.
	byChoice
	// byProof: it comes with a link, and is pledged, witnessed, or was served to an auditor.
	byProof
	// byPeer: it is another node's tip. An auditor has weighed that.
	byPeer
	// byAuditors: they have left the branch of this relay.
	byAuditors
	// byLeaving: this auditor's polls bring it, and the network stands there.
	byLeaving
)

// mayMove needs the lock.
func (m *Mirror) mayMove(to offer, why ground) bool {
	begun := !m.branch.tip.IsZero()
	switch {
	case why == byAuditors:
		return !m.set.options.Auditor
	case why == byLeaving:
		return m.set.options.Auditor
	case begun && to.tip.Size() <= m.branch.size():
		return false
	case why == byPoll:
		return true
	case why == byChoice:
		return !begun && (m.anchor.N == 0 || m.anchor == to.tip.Tree())
	case why == byProof && !begun:
		log, listed := m.log()
		return listed && !m.set.polls(log)
	default:
		return m.keepsPledge(to.hashes) && m.heedsKeyOf(to.tip)
	}
}

// moveTip reports whether the branch has begun at an offer, or grown to it. It needs the lock.
func (m *Mirror) moveTip(to offer, why ground) bool {
	if !m.mayMove(to, why) {
		return false
	}
	firsthand := to.tip.Size()
	if why == byPeer {
		firsthand = m.firsthand
	}
	if m.branch.tip.IsZero() || why == byAuditors || why == byLeaving {
		m.firsthand = firsthand
		m.begin(to.tip, to.hashes)
		return true
	}
	if !m.branch.extend(to.tip, to.hashes) {
		return false
	}
	m.firsthand = firsthand
	return true
}
