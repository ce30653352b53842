package road

import (
	"testing"

	"keelstone.example/treepollen/internal/shared/ledger"
)

func TestAHeadsCourseAtItsHome(t *testing.T) {
	for what, c := range map[string]struct {
		standing
		want step
	}{
		"that the mirror proves":   {standing{verdict: ledger.Consistent, asked: true}, conclude},
		"that the mirror refutes":  {standing{verdict: ledger.Conflicting, asked: true}, conclude},
		"from before the mirror":   {standing{asked: true}, askLog},
		"ahead of the mirror":      {standing{asked: true, ahead: true}, awaitPoll},
		"that every auditor holds": {standing{asked: true, public: true}, conclude},
		"of a log without a URL":   {standing{ahead: true}, conclude},
	} {
		if got := next(c.standing); got != c.want {
			t.Errorf("a head %s takes step %d, want %d", what, got, c.want)
		}
	}
}
