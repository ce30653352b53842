package cli

import (
	"bytes"
	"encoding/json"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// expectRun runs a command in this process, and checks its exit status and that it printed want.
func expectRun(t *testing.T, stdin string, status int, want string, args ...string) string {
	t.Helper()
	var out bytes.Buffer
	if got := Main(args, strings.NewReader(stdin), &out, &out); got != status || !strings.Contains(out.String(), want) {
		t.Errorf("%q: exit %d, want %d and %q; it printed:\n%s", args, got, status, want, &out)
	}
	return out.String()
}

func scratchFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func scratchLogsFile(t *testing.T, configs ...head.LogConfig) string {
	t.Helper()
	text, err := head.FormatLogs(configs)
	if err != nil {
		t.Fatal(err)
	}
	return scratchFile(t, text)
}

func TestJudgeAndVerifyRealPairs(t *testing.T) {
	logs := scratchLogsFile(t, headtest.RealLogs(t).Configs()...)
	for _, pair := range headtest.RealList[headtest.RealPair](t, "pairs.json") {
		out := filepath.Join(t.TempDir(), "evidence.json")
		args := []string{"judge", "--logs", logs, "--out", out, headtest.RealPath(t, pair.New), headtest.RealPath(t, pair.Old)}
		proof, _ := json.Marshal(pair.Proof)
		if pair.Proof != nil {
			args = append(args, "--proof", "-", "--root", pair.ImpliedOldRoot.String())
		}
		status := map[string]int{"unproven": 1, "different-logs": 1}[pair.Verdict]
		expectRun(t, string(proof), status, pair.Verdict+": ", args...)
		if pair.Verdict == "fork" {
			expectRun(t, "", 0, "signed two histories", "verify", "--logs", logs, out)
		} else {
			expectRun(t, "", 1, "no such file", "verify", "--logs", logs, out)
		}
	}
}

func TestJudgeAsksTheLogOnlyWhenTold(t *testing.T) {
	for _, api := range []simlog.API{head.APITiles, head.APIRFC6962, head.APISumDB, head.APIRekor, head.APISigsum} {
		log := simlog.New(simlog.Config{Origin: "log.example", API: api, Size: 1000})
		server := httptest.NewServer(log)
		defer server.Close()
		logs, latest := scratchFile(t, []byte(log.TOML(server.URL, 120))), scratchFile(t, log.Head().Note)
		judge := []string{"judge", "--logs", logs, latest, "-"}

		if expectRun(t, string(log.Sign(700).Note), 1, "give --proof or --ask", judge...); len(log.Requests()) > 0 {
			t.Error("the log was asked")
		}
		for _, size := range []int64{512, 700} {
			expectRun(t, string(log.Sign(size).Note), 0, "consistent: ", append(judge, "--ask")...)
			out := expectRun(t, string(log.Fork("hidden", 100).Sign(size).Note), 0, "fork: ", append(judge, "--ask")...)
			_, proof, _ := strings.Cut(out, "\n{")
			expectRun(t, "{"+proof, 0, "fork: ", "verify", "--logs", logs, "-")
			expectRun(t, "{"+strings.Replace(proof, `\n1000\n`, `\n1001\n`, 1), 1, "bad-signature", "verify", "--logs", logs, "-")
		}
		server.Close()
		expectRun(t, string(log.Sign(700).Note), 1, "the log gave no proof", append(judge, "--ask")...)
	}
}

func TestJudgeReadsEachFormOfProof(t *testing.T) {
	signer, history := headtest.NewSigner("log.example"), headtest.NewHistory(8)
	judge := []string{
		"judge", "--logs", scratchLogsFile(t, signer.Config()), "--proof", "-",
		scratchFile(t, signer.Sign(history.Fork(1, 4, "hidden").Tree(4))), scratchFile(t, signer.Sign(history.Tree(8))),
	}
	hash := history.Proof(4, 8)[0].String()
	for _, proof := range []string{"\ufeff" + hash + "\r\n\r\n", `["` + hash + `"]`, `{"consistency": ["` + hash + `"]}`} {
		expectRun(t, proof, 1, "only with --root", judge...)
		expectRun(t, proof, 0, "fork: ", append(judge, "--root", history.Tree(4).Hash.String())...)
	}
	expectRun(t, hash+"\nabc", 1, `hash 2, "abc"`, judge...)
	expectRun(t, `{"error": "busy"}`, 1, "want base64 hashes", judge...)
	expectRun(t, hash, 1, "exists", append(judge, "--root", history.Tree(4).Hash.String(), "--out", scratchFile(t, nil))...)
}

func FuzzProofFile(f *testing.F) {
	f.Add([]byte(`{"consistency": ["` + head.EmptyRoot().String() + `"]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if proof, _ := parseProofFile(data); len(proof)*len(head.EmptyRoot().String()) > len(data) {
			t.Fatalf("%d hashes came out of %d bytes", len(proof), len(data))
		}
	})
}
