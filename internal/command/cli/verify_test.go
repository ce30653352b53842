package cli

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func forkOf(signer *headtest.Signer) string {
	history := headtest.NewHistory(5)
	_, e := evidence.Judge(signer.Head(history.Tree(5)), signer.Head(history.Fork(1, 5, "fork").Tree(5)), evidence.Link{})
	return string(must.Get(json.Marshal(e)))
}

func TestVerifyReadsEveryFileThatCarriesEvidence(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	good, foreign := forkOf(signer), forkOf(headtest.NewSigner("other.example"))
	damaged := strings.Replace(good, `"size":5`, `"size":4`, 1)
	for _, test := range []struct {
		file   string
		status int
		want   string
	}{
		{"\ufeff" + good + "\r\n", 0, "differ at size 5"},
		{`{"version": 1, "kind": "fork", "log": {"forks": 1}, "evidence": ` + good + `}`, 0, "differ at size 5"},
		{`{"forks": [` + foreign + "," + good + `], "next": "x"}`, 0, "piece 1, proves no fork under the keys given"},
		{`{"heads": [{"status": "durable"}, {"evidence": ` + good + `}]}`, 0, "differ at size 5"},
		{`{"forks": [{"evidence": ` + string(must.Get(json.Marshal(good))) + `}]}`, 0, "differ at size 5"},
		{"[" + good + "]\n" + good, 0, "differ at size 5"},
		{`{"forks": [` + good + "," + damaged + `]}`, 1, "piece 2, proves no fork"},
		{`{"forks": [` + foreign + `], "next": "0a"}`, 1, "fetch the next with after=0a"},
		{foreign, 1, "under the keys given"},
		{`{"forks": []}`, 1, "holds no evidence"},
		{`{"kind": "withholding", "heads": ["x"]}`, 1, "holds no evidence"},
		{good[:40], 1, "not JSON"},
		{good + "junk", 1, "not JSON"},
	} {
		expectRun(t, test.file, test.status, test.want, "verify", "--key", signer.Config().Key, "-")
		expectRun(t, test.file, test.status, test.want, "verify", "--logs", scratchLogsFile(t, signer.Config()), "-")
	}
	expectRun(t, good, 1, "--key", "verify", "--key", "nonsense", "-")
}

func TestABareKeyPassesOverALogThatItCannotName(t *testing.T) {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	der := base64.StdEncoding.EncodeToString(must.Get(x509.MarshalPKIXPublicKey(key.Public())))
	piece := strings.ReplaceAll(forkOf(headtest.NewSigner("log.example")), "log.example", "go.sum database tree")
	expectRun(t, piece, 1, "under the keys given", "verify", "--key", der, "-")
}

func TestReportSendsEachPieceAndNamesRefusals(t *testing.T) {
	piece := forkOf(headtest.NewSigner("log.example"))
	auditor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if string(must.Get(io.ReadAll(r.Body))) != piece || r.URL.Path != "/v1/evidence" {
			http.Error(w, `{"error": "no fork"}`, http.StatusUnprocessableEntity)
			return
		}
		must.Get(io.WriteString(w, `{"forked": "log.example"}`))
	}))
	defer auditor.Close()
	portal := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { must.Get(io.WriteString(w, "<p>Sign in")) }))
	defer portal.Close()
	expectRun(t, piece, 1, "not an auditor's", "report", "--auditor", portal.URL, "-")
	expectRun(t, `{"evidence":`+piece+`}`, 0, "is with", "report", "--auditor", auditor.URL, "-")
	expectRun(t, `{"roots": []}`, 1, "422: no fork", "report", "--auditor", auditor.URL, "-")
}

func TestHeadsAreFoundInOtherProgramsFiles(t *testing.T) {
	note := string(headtest.NewSigner("log.example").Sign(headtest.NewHistory(5).Tree(5)))
	quoted := string(must.Get(json.Marshal(note)))
	bundle := `{"verificationMaterial": {"tlogEntries": [{"logIndex": "1", "inclusionProof": {"checkpoint": {"envelope": ` + quoted + `}}}]}}`
	lookup := "42\nexample.com/m v1.0.0 h1:AAAA=\nexample.com/m v1.0.0/go.mod h1:BBBB=\n\n" + note
	for _, file := range []string{note, bundle, bundle + "\n" + bundle, "[" + bundle + "]", `{"signedTreeHead": ` + quoted + `}`, lookup, strings.ReplaceAll(lookup, "\n", "\r\n")} {
		if pieces, err := headfile.Find(nil, []byte(file)); err != nil || len(pieces) != 1 || string(pieces[0]) != note {
			t.Errorf("%s\ngave %q, %v", file, pieces, err)
		}
	}
	if _, err := headfile.Find(nil, []byte(`{"verificationMaterial": {}}`)); err == nil || !strings.Contains(err.Error(), "no inclusion proof") {
		t.Errorf("got %v", err)
	}
}

func FuzzFiles(f *testing.F) {
	f.Add([]byte(`[{"forks": [{"evidence": {"roots": "a\n\n— b"}}]}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if pieces, err := headfile.Find(nil, data); (err == nil) == (len(pieces) == 0) {
			t.Errorf("got %q, %v", pieces, err)
		}
		for _, piece := range evidenceIn(data, 0) {
			if !json.Valid(piece) {
				t.Errorf("found %q", piece)
			}
		}
	})
}

func TestVerifyReadsOnlyTheDocumentedNames(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	members := strings.Trim(forkOf(signer), "{}")
	lie := strings.Replace(members, `"size":5`, `"size":4`, 1)
	for file, status := range map[string]int{
		`{` + members + `, "Origin": "mail", "HEADS": 1, "Version": 7, "x": 1, "x": 2}`: 0,
		`{"evidence": {` + members + `}, "Evidence": 1, "Roots": []}`:                   0,
		`{` + lie + `, "Size": 5}`:                                   1,
		`{` + lie + `, "ſize": 5}`:                                   1,
		`{` + lie + `, "size": 5}`:                                   1,
		`{"evidence": {` + lie + `}, "Evidence": {` + members + `}}`: 1,
		`{"evidence": {` + members + `}, "evidence": {` + lie + `}}`: 1,
	} {
		expectRun(t, file, status, "fork", "verify", "--key", signer.Config().Key, "-")
	}
}

func TestVerifyReadsWhatJudgePrinted(t *testing.T) {
	signer, history := headtest.NewSigner("log.example"), headtest.NewHistory(5)
	logs := scratchLogsFile(t, signer.Config())
	printed := expectRun(t, string(signer.Sign(history.Tree(5))), 0, "fork: ", "judge", "--logs", logs, "-", scratchFile(t, signer.Sign(history.Fork(1, 5, "fork").Tree(5))))
	for _, file := range []string{printed, strings.ReplaceAll(printed, "\n", "\r\n"), printed + printed} {
		expectRun(t, file, 0, "differ at size 5", "verify", "--logs", logs, "-")
	}
}

func TestTheDocumentedVerifyCommandsAskForAllOfOneLogsForks(t *testing.T) {
	for name, text := range map[string]string{"the help": newVerifyCommand().Example, "the manual": string(must.Get(os.ReadFile("../../../docs/auditor-api.md")))} {
		commands := regexp.MustCompile(`curl .*/v1/forks.*treepollen verify`).FindAllString(text, -1)
		isPartial := func(command string) bool {
			return !strings.Contains(command, "origin=") || strings.Contains(command, "brief")
		}
		if len(commands) == 0 || slices.ContainsFunc(commands, isPartial) {
			t.Errorf("%s has %q, but other logs' forks can fill a page, and a brief one leaves long pieces out", name, commands)
		}
	}
}
