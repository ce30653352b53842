package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestCommandsSendTheHeadOfEachFileAndNoMore(t *testing.T) {
	_, auditor := headtest.NewCosigner("auditor")
	policy := scratchFile(t, []byte("witness w "+auditor+"\nquorum w\n"))
	for _, kind := range []simlog.API{simlog.RFC6962, simlog.Sigsum, simlog.MLDSA} {
		log := simlog.New(simlog.Config{Origin: "log.example", API: kind, Size: 42})
		config := head.LogConfig{Origin: log.Origin(), Key: log.Key(), API: log.API()}
		h := must.Get(must.Get(head.NewLogs([]head.LogConfig{config})).Open(log.Head().Note))
		var handIns atomic.Int64
		relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body := must.Get(io.ReadAll(r.Body)); string(body) != string(h.Bytes()) {
				t.Errorf("%s: the relay got %.300q", kind, body)
			}
			handIns.Add(1)
			must.Get(io.WriteString(w, asJSON(api.Answer{Heads: []api.Result{{Status: api.Durable}}, Pollen: []string{"none"}})))
		}))
		t.Cleanup(relay.Close)
		logs := scratchLogsFile(t, config)
		for format, file := range headtest.Files(h) {
			state := filepath.Join(t.TempDir(), "state")
			expectRun(t, file, 0, "durable", "submit", "--relay", relay.URL, "--logs", logs, "--timeout", "1m", "-")
			expectRun(t, file, 0, "durable", "pollinate", "--relay", relay.URL, "--logs", logs, "--timeout", "1m", "--policy", policy, "--state", state, "--wait", "0", "-")
			if handIns.Swap(0) != 2 || strings.Contains(string(must.Get(os.ReadFile(state))), headtest.Private) {
				t.Errorf("%s, %s: not handed in once by each, or more than the head is stored", kind, format)
			}
		}
	}
}
