package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// startScriptedRelay acknowledges valid heads, and proves them against the log's current head.
func startScriptedRelay(t *testing.T, log *simlog.Log, auditor *head.Cosigner) string {
	t.Helper()
	logs, err := head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key()}})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PollinatePath {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		body, _ := io.ReadAll(r.Body)
		tip, _ := logs.Open(log.Head().Note)
		answer := api.Answer{Pollen: []string{string(tip.Bytes()) + string(auditor.Cosign(tip, time.Now()))}}
		for raw := range head.Split(body) {
			said := api.Result{Status: api.Refused, Reason: api.Malformed, Detail: "\x1b[2J"}
			if h, err := logs.Open(raw); err == nil {
				if said = (api.Result{Status: api.Durable}); h.Size() <= tip.Size() {
					said.Proof = log.Proof(h.Size(), tip.Size())
				}
			}
			answer.Heads = append(answer.Heads, said)
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestSubmitSucceedsOnlyIfAllAreDurable(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "ct.example", API: head.APIRFC6962, Size: 100})
	auditor, _ := headtest.NewCosigner("auditor")
	broken := httptest.NewServer(http.NotFoundHandler())
	defer broken.Close()
	submit := []string{"submit", "--relay", broken.URL, "--relay", startScriptedRelay(t, log, auditor), "-"}
	note := string(log.Head().Note)
	sth, _ := json.Marshal(log.STH(log.Head()))

	expectRun(t, strings.ReplaceAll(note, "\n", "\r\n"), 0, "-: durable", append(submit, scratchFile(t, []byte(note+note)))...)
	expectRun(t, note+"junk", 1, `-, head 2: refused (malformed): \x1b[2J`, submit...)
	expectRun(t, "\n", 1, "holds no head", submit...)
	expectRun(t, string(sth), 1, "give --logs", submit...)
	expectRun(t, string(sth), 0, "-: durable", append(submit, "--logs", scratchFile(t, []byte(log.TOML(broken.URL, 120))))...)
	expectRun(t, note, 1, "HTTP 404", "submit", "--relay", broken.URL, "-")
	expectRun(t, note, 1, "want a URL", "submit", "--relay", "relay.example", "-")
}

func TestPollinateKeepsAForkedHeadBetweenRuns(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "log.example", Size: 100})
	logServer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(fmt.Sprint(r.Header), "pollen") {
			t.Errorf("the log can tell who is asking: %v", r.Header)
		}
		log.ServeHTTP(w, r)
	}))
	defer logServer.Close()
	keeper, auditorKey := nodedir.NewKey(), nodedir.NewKey()
	relay := startScriptedRelay(t, log, head.NewCosigner("auditor", auditorKey))
	spec := directory.Spec{
		Logs:  []head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: logServer.URL}},
		Nodes: []directory.Node{{Name: "auditor", Role: directory.Auditor, Key: nodedir.Public(auditorKey), Addr: "auditor:1"}},
	}
	for _, name := range []string{"a", "b", "c"} {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1", URL: relay})
	}
	d, err := directory.Sign(spec, keeper)
	if err != nil {
		t.Fatal(err)
	}
	state := filepath.Join(t.TempDir(), "state")
	byDirectory := []string{"pollinate", "--state", state, "--directory", scratchFile(t, d.Bytes()), "--keeper", directory.FormatKey(nodedir.Public(keeper))}
	byFlags := []string{
		"pollinate", "--state", state, "--logs", scratchLogsFile(t, spec.Logs...), "--relay", relay,
		"--auditor", head.CosignerKey("auditor", nodedir.Public(auditorKey)), "--quorum", "1",
	}

	// The relay cannot prove a head that is ahead of its own.
	expectRun(t, string(log.Fork("hidden", 10).Sign(150).Note), 0, "100   proven, let go", append(byDirectory, "-")...)
	for range worryingRounds - 2 {
		expectRun(t, "", 0, "150   kept", byFlags...)
	}
	logServer.Close()
	if out := expectRun(t, "", 1, "still unproven after 5 rounds", byDirectory...); !strings.Contains(out, "fetching the head") {
		t.Errorf("the dead log is not named in:\n%s", out)
	}
	if requests := log.Requests(); len(requests) != worryingRounds-1 {
		t.Errorf("the log was asked for more than its head: %+v", requests)
	}

	// The relay's proof for a smaller head leads from another root.
	expectRun(t, string(log.Fork("hidden", 10).Sign(50).Note), exitConflict, "your head conflicts", append(byDirectory, "-")...)
	expectRun(t, "", exitConflict, "50    CONFLICTS", append(byFlags, "--no-fetch")...)
	saved, _ := filepath.Glob(state + ".fork-*.json")
	if len(saved) != 1 {
		t.Fatalf("saved %q", saved)
	}
	for _, file := range []string{saved[0], state} {
		expectRun(t, "", 0, "differ at size 50", "verify", "--key", log.Key(), file)
	}
}
