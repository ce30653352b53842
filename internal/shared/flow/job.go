package flow

// Job is a head that a hop holds. Forward it or Answer it, exactly once.
type Job[Head any] struct {
	Head Head

	wayBack
	bytes, cameAt, draws, drawnAt int
	// round orders it in its link's line, a stride after its sender's last.
	round, stride uint64
	released      bool
}

// From names the peer that offered the head.
func (j *Job[Head]) From() string { return j.from.name }

// Answer ends a head's way here. A nil receipt tells its relay to try another road.
func (j *Job[Head]) Answer(receipt []byte) {
	j.Release()
	j.answer(receipt)
}

// Reassure sends an interim result, at most once, so that the head's relay does not take it for dropped.
func (j *Job[Head]) Reassure(interim []byte) { j.reassure(interim) }

// Release frees a head's credit before its Answer, so that one which waits for its log
// slows no other. Whoever keeps it must then bound it.
func (j *Job[Head]) Release() {
	if !j.released {
		j.released = true
		j.from.noteLeaving(j.cameAt)
		j.from.held.heads--
		j.from.held.bytes -= j.bytes
	}
}

// dropIfOrphaned releases a head whose receipt would have no way back.
func (j *Job[Head]) dropIfOrphaned() bool {
	if j.from.closed {
		j.Release()
	}
	return j.from.closed
}
