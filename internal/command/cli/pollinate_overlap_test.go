package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestPollinateKeepsItsHeadWhileAnEarlierRunWaits(t *testing.T) {
	signer, history := headtest.NewSigner("log.example"), headtest.NewHistory(9)
	_, auditor := headtest.NewCosigner("auditor")
	waiting, secondDone := make(chan struct{}), make(chan struct{})
	firstWaits := sync.OnceFunc(func() { close(waiting) })
	var handIns atomic.Int32
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PollinatePath {
			answer := api.Answer{Pollen: []string{"none"}, Ticket: "ticket"}
			for range handIns.Add(1) { // The second run offers both heads.
				answer.Heads = append(answer.Heads, api.Result{Status: api.Durable})
			}
			_ = json.NewEncoder(w).Encode(answer)
			return
		}
		firstWaits()
		<-secondDone
		http.NotFound(w, r)
	}))
	defer relay.Close()
	state := filepath.Join(t.TempDir(), "state")
	args := []string{"pollinate", "--state", state, "--logs", scratchLogsFile(t, signer.Config()), "--relay", relay.URL, "--auditor", auditor, "--quorum", "1", "--timeout", "1m", "-"}

	var first sync.WaitGroup
	first.Go(func() {
		defer firstWaits()
		expectRun(t, string(signer.Sign(history.Tree(5))), 0, "", args...)
	})
	<-waiting
	func() {
		defer first.Wait()
		defer close(secondDone)
		expectRun(t, string(signer.Sign(history.Tree(6))), 0, "", append([]string{"pollinate", "--wait", "0"}, args[1:]...)...)
	}()
	for _, size := range []int64{5, 6} {
		if saved := string(must.Get(os.ReadFile(state))); !strings.Contains(saved, history.Tree(size).Hash.String()) {
			t.Errorf("the head of size %d is not kept in:\n%s", size, saved)
		}
	}
}
