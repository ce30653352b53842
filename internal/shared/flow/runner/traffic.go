package runner

import "time"

const (
	// Traffic is steady after steadySpells in a row that each brought headsInSpell, most of them in company.
	spell                      = 2 * time.Second
	steadySpells, headsInSpell = 2, 16
	// longestSpell lets rounds be some seconds apart.
	longestSpell = 4 * spell
	// A frame counts for no more than fullFrame heads, so that one sender's flood does not slow all results.
	fullFrame = 4
)

// traffic says whether results are worth gathering. Where most heads have a frame to themselves, each result would only
// wait, and still go alone. Longer trips also make a relay slower to repeat a head that a liar has dropped.
type traffic struct {
	steady bool
	since  time.Time
	// alone and together count this spell's heads, by the frames in which they came.
	alone, together int
	spells          int
}

func (t *traffic) noteFrame(heads int) {
	if heads == 1 {
		t.alone++
	} else {
		t.together += min(heads, fullFrame)
	}
}

func (t *traffic) beat() {
	length := time.Since(t.since)
	if length < spell || length < longestSpell && t.alone+t.together < headsInSpell {
		return
	}
	t.spells++
	if length >= longestSpell || t.alone > t.together {
		t.spells = 0
	}
	t.steady, t.since, t.alone, t.together = t.spells >= steadySpells, time.Now(), 0, 0
}
