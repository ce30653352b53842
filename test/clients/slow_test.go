package clients

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/clock"
)

func TestJavaScriptWaitsWhileAnAnswerKeepsComing(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	first, options := twoEditions(t, signer)
	current, _ := options["directory"].(string)
	signed := get(t, current)
	options["timeout"] = 2000
	inEachEngine(t, func(t *testing.T, js engine) {
		for part, inTime := range map[int]bool{8 << 10: true, 1: false} {
			slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Access-Control-Allow-Origin", "*")
				for i := 0; i < 30 && clock.Sleep(r.Context(), 100*time.Millisecond); i++ {
					w.Write(bytes.Repeat([]byte("\n"), part))
					_ = http.NewResponseController(w).Flush()
				}
				w.Write(signed)
			}))
			options["directory"] = slow.URL
			argument := map[string]any{"options": options, "earlier": first, "note": string(signer.Sign(history.Tree(5)))}
			if failure := call[string](t, js, "staleHeads", argument); (failure == "") != inTime {
				t.Errorf("in parts of %d bytes: %q", part, failure)
			}
			slow.Close()
		}
	})
}
