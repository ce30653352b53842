package clients

import (
	"encoding/json"
	"testing"
)

// In square time this takes minutes, and in linear time a millisecond.
func TestARunOfSpacesDoesNotFreezeJavaScript(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		if took := call[int](t, js, "longDirectory", 300_000); took > 10_000 {
			t.Errorf("a stranger's directory took %d ms", took)
		}
	})
}

func TestJavaScriptLetsAProvenHeadGoAndAccusesOnlyHeldOnes(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		type left struct{ Heads, Own int }
		for name, c := range map[string]struct {
			state string
			want  left
		}{
			"stored under two keys, of which one is gone": {`{"heads": [{"checkpoint": "a\n\n— new\n— old\n"}], "forks": []}`, left{}},
			"accused, and let go by another round":        {`{"heads": [], "forks": [{"own": "b\n\n— new\n"}]}`, left{}},
			"accused, and held":                           {`{"heads": [{"checkpoint": "b\n\n— old\n"}], "forks": [{"own": "b\n\n— new\n"}]}`, left{1, 1}},
		} {
			if got := call[left](t, js, "applyRound", map[string]any{"state": json.RawMessage(c.state), "proven": []string{"a\n\n— new\n"}}); got != c.want {
				t.Errorf("%s: got %+v", name, got)
			}
		}
	})
}
