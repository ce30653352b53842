package runner

import "time"

const (
	// Traffic is steady after steadySpells in a row that each brought headsInSpell.
	spell                      = 2 * time.Second
	steadySpells, headsInSpell = 2, 16
	// longestSpell lets rounds be some seconds apart.
	longestSpell = 4 * spell
)

// traffic says whether results are worth gathering. On a quiet road each would only wait, and still go alone.
type traffic struct {
	steady        bool
	since         time.Time
	heads, spells int
}

func (t *traffic) beat() {
	length := time.Since(t.since)
	if length < spell || length < longestSpell && t.heads < headsInSpell {
		return
	}
	if t.spells++; length >= longestSpell {
		t.spells = 0
	}
	t.steady, t.since, t.heads = t.spells >= steadySpells, time.Now(), 0
}
