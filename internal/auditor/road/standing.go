package road

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// step is what a home does next with a head.
type step int

const (
	conclude step = iota
	awaitPoll
	askLog
)

// standing is what a home knows of a head and its log.
type standing struct {
	verdict ledger.Verdict
	bridge  *mirror.Bridge
	// public is set if every auditor has the head already, as unresolved, and no poll is about to change that.
	public bool
	// asked is set if the log takes questions, and ahead if the mirror has not reached the head's size.
	asked, ahead bool
	// denied is set if a poll since the head came has not reached it either. The next poll is too far off to wait for.
	denied bool
}

// next is the whole course of a head at its home.
func next(s standing) step {
	switch {
	case s.verdict != ledger.Unresolved, s.public, !s.asked, s.ahead && s.denied:
		return conclude
	case s.ahead:
		return awaitPoll
	default:
		return askLog
	}
}

func standingOf(j *judge.Judge, h head.Head) standing {
	var s standing
	s.verdict, s.bridge = j.Examine(h)
	if m := j.Mirrors.Of(h.LogID()); m != nil && s.verdict == ledger.Unresolved {
		tip, _ := m.Tip()
		s.public, s.asked, s.ahead = j.IsStuck(h), judge.IsAsked(h.Log()), h.Size() > tip.Size()
	}
	return s
}
