package intake

import (
	"net/http"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/shared/api"
)

func TestOnlyAClientThatAsksGetsTheFullPollen(t *testing.T) {
	backend := newFakeBackend()
	f := newFront(t.Context(), Config{Backend: backend})
	startWorker(t, f.desk.checks, 1)
	backend.setPollen(note(5))
	full := backend.Pollen()
	backend.setPollen(note(7))
	backend.Pollen().Fuller = func() *Pollen { return full }
	for _, c := range [][2]string{{"?pollen=1&cosigners=all", `\n5\n`}, {"?pollen=1", `\n7\n`}} {
		x := routed(f, 0, api.PollinatePath+c[0], note(1))
		if x.status != http.StatusOK || !strings.Contains(string(x.answer), c[1]) {
			t.Errorf("%s gives %s", c[0], x.answer)
		}
		x.release()
	}
}
