package cli

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func serveLog(t *testing.T, log http.Handler) string {
	server := httptest.NewServer(log)
	t.Cleanup(server.Close)
	return server.URL
}

func serveOnly(t *testing.T, path, answer string) string {
	mux := http.NewServeMux()
	mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, answer) })
	return serveLog(t, mux)
}

func rootEntry(url string, key any) string {
	return fmt.Sprintf(`{"baseUrl": %q, "publicKey": {"rawBytes": %s}}`, url, asJSON(key))
}

// imported runs the command, which must print the words.
func imported(t *testing.T, list, want string, flags ...string) *head.Logs {
	t.Helper()
	out := filepath.Join(t.TempDir(), "logs.toml")
	expectRun(t, list, 0, want, append([]string{"logs", "import", "--out", out, "-"}, flags...)...)
	logs, err := head.LoadLogs(out)
	if err != nil {
		t.Fatal(err)
	}
	return logs
}

func TestImportAsksACTLogForItsAPI(t *testing.T) {
	for _, kind := range []simlog.API{simlog.StaticCT, simlog.RFC6962} {
		log := simlog.New(simlog.Config{Origin: "ct.example", API: kind, Size: 1000})
		url, id := serveLog(t, log), sha256.Sum256(must.Get(base64.StdEncoding.DecodeString(log.Key())))
		for _, list := range []string{
			`{"tlogs": [], "ctlogs": [` + rootEntry(url, log.Key()) + `]}`,
			fmt.Sprintf(`{"operators": [{"logs": [{"url": %q, "key": %q, "log_id": %s}]}]}`, url, log.Key(), asJSON(id[:])),
			fmt.Sprintf(`{"operators": [{"tiled_logs": [{"submission_url": %q, "monitoring_url": %[1]q, "key": %q, "log_id": %s}]}]}`, url, log.Key(), asJSON(id[:])),
		} {
			if got := imported(t, list, "").All()[0]; got.API != log.API() || !strings.HasPrefix(got.URL, url) {
				t.Errorf("%s in %s: got %+v", kind, list, got.Config())
			}
		}
	}
}

func TestImportFollowsEitherRekorWithAnyKey(t *testing.T) {
	tree := head.Tree{N: 5}
	for name, key := range headtest.RekorKeys() {
		t.Run(name, func(t *testing.T) {
			active, closed, tiled := key.Checkpoint("rekor.example - 2", tree), key.Checkpoint("rekor.example - 1", tree), key.Checkpoint("tiles.example", tree)
			v1 := serveOnly(t, "/api/v1/log", fmt.Sprintf(`{"signedTreeHead": %s, "inactiveShards": [{"signedTreeHead": %s}]}`, asJSON(active), asJSON(closed)))
			v2 := serveOnly(t, "/api/v2/checkpoint", tiled)
			logs := imported(t, `{"tlogs": [`+rootEntry(v1, key.DER())+","+rootEntry(v2, key.DER())+`]}`, "")
			for note, want := range map[string]string{active: "rekor false " + v1 + "/", closed: "rekor true " + v1 + "/", tiled: "tiles false " + v2 + "/api/v2/"} {
				if h, err := logs.Open([]byte(note)); err != nil || fmt.Sprintf("%s %v %s", h.Log().API, h.Log().Retired, h.Log().URL) != want {
					t.Errorf("want %s, got %+v, %v", want, logs.Configs(), err)
				}
			}
		})
	}
}

func TestImportGuessesNothingOfALogThatGivesNoHead(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "ct.example", API: simlog.StaticCT, Size: 10})
	url := serveLog(t, log)
	offline := imported(t, `{"ctlogs": [`+rootEntry(url, log.Key())+`]}`, "was not asked", "--offline")
	expectRun(t, "{}", 1, "was not asked", "verify", "--logs", scratchFile(t, []byte(`{"ctlogs": [`+rootEntry(url, log.Key())+`]}`)), "-")
	if requests := log.Requests(); len(requests) > 0 {
		t.Errorf("offline, the log was asked: %+v", requests)
	}
	otherKey := imported(t, `{"ctlogs": [`+rootEntry(url, headtest.RekorKeys()["P-256"].DER())+`]}`, "gave no head under its key")
	if offline.All()[0].URL != "" || otherKey.All()[0].URL != "" {
		t.Errorf("got %+v and %+v", offline.Configs(), otherKey.Configs())
	}
}

func TestAnImportedLogCannotTakeAnothersOrigin(t *testing.T) {
	liar, honest := headtest.RekorKeys()["P-256"], headtest.RekorKeys()["Ed25519"]
	down := serveLog(t, http.NotFoundHandler())
	origin := strings.TrimPrefix(down, "http://")
	forged := liar.Checkpoint(origin, head.Tree{N: 5})
	list := `{"tlogs": [` + rootEntry(serveOnly(t, "/api/v2/checkpoint", forged), liar.DER()) + "," + rootEntry(down, honest.DER()) + `]}`
	if _, err := imported(t, list, "another log of the list", "--update", origin).Open([]byte(forged)); err == nil {
		t.Error("its head counts as the other's")
	}
}

func TestAnImportedLogCannotTakeAnOriginFromAnotherList(t *testing.T) {
	liar, honest := headtest.RekorKeys()["P-256"], headtest.NewSigner("honest.example").Config()
	forged := liar.Checkpoint(honest.Origin, head.Tree{N: 5})
	list := `{"tlogs": [` + rootEntry(serveOnly(t, "/api/v2/checkpoint", forged), liar.DER()) + `]}`
	base, later := scratchLogsFile(t, honest), scratchFile(t, []byte("logs/v0\nvkey "+honest.Key+"\nqpd 1\n"))
	for _, args := range [][]string{{later}, {later, "--update", honest.Origin}, {"--base", base, "--update", honest.Origin}} {
		if _, err := imported(t, list, "", args...).Open([]byte(forged)); err == nil {
			t.Errorf("with %q, its head counts as the other's", args)
		}
	}
}

func TestAnImportedLogCannotTakeAnothersShard(t *testing.T) {
	liar, honest := headtest.RekorKeys()["P-256"], headtest.RekorKeys()["Ed25519"]
	url := serveLog(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"signedTreeHead": %s}`, asJSON(honest.Checkpoint(r.Host+" - 1", head.Tree{N: 4})))
	}))
	forged := liar.Checkpoint(strings.TrimPrefix(url, "http://")+" - 1", head.Tree{N: 5})
	first := serveOnly(t, "/api/v1/log", `{"signedTreeHead": `+asJSON(forged)+`}`)
	list := `{"tlogs": [` + rootEntry(first, liar.DER()) + "," + rootEntry(url, honest.DER()) + `]}`
	if _, err := imported(t, list, "another log").Open([]byte(forged)); err == nil {
		t.Error("its head counts as the other's")
	}
}

func TestImportCorrectsAnAPIOnlyWhenAsked(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "ct.example", API: simlog.StaticCT, Size: 10})
	url := serveLog(t, log)
	list := `{"tlogs": [], "ctlogs": [` + rootEntry(url, log.Key()) + `]}`
	base := scratchLogsFile(t, head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: url, API: head.APIRFC6962})
	kept, updated := imported(t, list, "the api tiles", "--base", base), imported(t, list, "updated", "--base", base, "--update", log.Origin())
	if kept.All()[0].API != head.APIRFC6962 || updated.All()[0].API != head.APITiles {
		t.Errorf("got %+v and %+v", kept.Configs(), updated.Configs())
	}
}

func TestImportLeavesNothingOutInSilence(t *testing.T) {
	base := scratchLogsFile(t, headtest.NewSigner("mine").Config())
	good := rootEntry("https://log.example", headtest.RekorKeys()["Ed25519"].DER())
	for list, want := range map[string]string{
		`{"operators": [{"name": "a"}], "issuers": [{"base_url": "https://ca.example"}]}`:         `"https://ca.example" issues Merkle Tree Certificates`,
		`{"operators": [{"name": "a", "new_logs": [{}]}]}`:                                        `all of "new_logs"`,
		`{"operators": [{"name": "a"}]}`:                                                          "has no log",
		`{"tlogs": [` + good + "," + rootEntry("https://log.example", "MAAA") + `]}`:              "has a key that cannot be used",
		`{"tlogs": [{"baseUrl": "https://a.example", "publicKey": {"keyDetails": "ML_DSA_65"}}]}`: "ML-DSA-65 is not supported",
		`{"tlogs": [{"publicKey": {}}]}`:                                                          `no "baseUrl"`,
	} {
		expectRun(t, list, 0, want, "logs", "import", "--offline", "--base", base, "-")
		expectRun(t, "{}", 1, want, "verify", "--logs", scratchFile(t, []byte(list)), "-")
	}
}

func TestTwoChecksumDatabasesAreNeverJoined(t *testing.T) {
	private := head.LogConfig{Origin: "go.sum database tree", Key: headtest.NewSigner("sum.corp.example").Config().Key}
	out := expectRun(t, "", 0, "another checksum database", "logs", "add", "go", "--base", scratchLogsFile(t, private), "--update", private.Origin)
	if strings.Contains(out, "sum.golang.org+") || strings.Contains(out, "--update") {
		t.Errorf("it printed:\n%s", out)
	}
	expectRun(t, "", 1, "can follow only one", "logs", "add", "lvfs", "--base", scratchLogsFile(t, private, private))
}
