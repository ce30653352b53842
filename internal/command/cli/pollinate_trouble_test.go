package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestPollinateOffersItsHeadsWhateverElseFails(t *testing.T) {
	signer, history := headtest.NewSigner("log.example"), headtest.NewHistory(9)
	held, named := signer.Sign(history.Tree(5)), signer.Sign(history.Tree(6))
	_, auditor := headtest.NewCosigner("auditor")
	// Each answer alone is in time, and asks for another try.
	slowLog := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Done():
		case <-time.After(14 * time.Second):
		}
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	t.Cleanup(slowLog.Close)
	slow := signer.Config()
	slow.URL = slowLog.URL

	for want, spoil := range map[string]func(t *testing.T, state string) (args []string){
		"holds no head": func(t *testing.T, _ string) []string { return []string{scratchFile(t, nil)} },
		"no such file":  func(_ *testing.T, state string) []string { return []string{state + ".missing"} },
		"another client": func(t *testing.T, state string) []string {
			lock := flock.New(state + ".lock")
			must.Do(lock.Lock())
			t.Cleanup(func() { _ = lock.Unlock() })
			return nil
		},
		"damaged": func(_ *testing.T, state string) []string {
			must.Do(os.Truncate(state, must.Get(os.Stat(state)).Size()-10))
			return nil
		},
		"--directory wants": func(_ *testing.T, state string) []string {
			return []string{"--keeper", "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo=", "--directory", state + ".missing"}
		},
		"fetching the head": func(t *testing.T, _ string) []string {
			return []string{"--logs", scratchLogsFile(t, slow)}
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			var seen sync.Map
			relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				for raw := range head.Split(body) {
					seen.Store(string(raw), true)
				}
				w.WriteHeader(http.StatusBadGateway)
			}))
			defer relay.Close()
			state := filepath.Join(t.TempDir(), "state")
			args := []string{"pollinate", "--state", state, "--logs", scratchLogsFile(t, signer.Config()), "--relay", relay.URL, "--auditor", auditor, "--quorum", "1", "--timeout", "1m", "-"}
			expectRun(t, string(held), 1, "HTTP 502", args...)
			seen.Clear()

			args = append(args, spoil(t, state)...)
			before, start := string(must.Get(os.ReadFile(state))), time.Now()
			expectRun(t, string(named), 1, want, args...)
			for _, note := range [][]byte{held, named} {
				if _, ok := seen.Load(string(note)); !ok || time.Since(start) > time.Minute {
					t.Errorf("after %v, offered %v:\n%s", time.Since(start), ok, note)
				}
			}
			after := string(must.Get(os.ReadFile(state)))
			if untouchable := want == "damaged" || want == "another client"; untouchable && after != before || !untouchable && !strings.Contains(after, history.Tree(6).Hash.String()) {
				t.Errorf("the state file is now:\n%s", after)
			}
		})
	}
}
