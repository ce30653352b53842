package replica

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestAComparisonReadsOnlyWhatItBrings(t *testing.T) {
	const lacking = 5
	for name, c := range map[string]struct {
		stored int
		at     []string
		floor  int64
	}{
		"a small shard":       {stored: 200, at: []string{"a1", "a2"}},
		"a large one":         {stored: 20_000, at: []string{"a1", "a2"}},
		"from a stand-in":     {stored: 20_000, at: []string{"a1"}},
		"by one with a floor": {stored: 20_000, at: []string{"a2"}, floor: 2},
	} {
		w, random := newWorld(0, "a1", "a2"), rand.New(rand.NewPCG(1, 1))
		w.assign("a1", "a2")
		asker, giver := w.nodes["a1"], w.nodes["a2"]
		asker.limits, giver.limits = usualLimits, usualLimits
		asker.SetFloor(c.floor)
		add := func(count int, facts byte, at ...string) {
			for range count {
				key := string(binary.BigEndian.AppendUint64([]byte{0}, random.Uint64()))
				for _, name := range at {
					must.Do(w.put(name, record(key, facts)))
				}
			}
		}
		add(c.stored, 1, c.at...)
		add(lacking, 2, "a2")
		had := len(asker.disk.facts)
		w.pull("a1", "a2")
		if got := len(asker.disk.facts) - had; got != lacking || asker.disk.read > 0 || giver.disk.read > 16*lacking {
			t.Errorf("%s: for %d records, the asker read %d and the giver %d", name, got, asker.disk.read, giver.disk.read)
		}
	}
}
