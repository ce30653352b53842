package cli

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestTheDocumentedVerifyCommandFindsAForkOnALogsSecondPage(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	first, second := forkOf(headtest.NewSigner("other.example")), forkOf(signer)
	auditor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("after") == "0a" {
			must.Get(fmt.Fprintf(w, `{"forks": [%s]}`, second))
		} else {
			must.Get(fmt.Fprintf(w, `{"forks": [%s], "next": "0a"}`, first))
		}
	}))
	defer auditor.Close()
	documented := regexp.MustCompile(`(?m)^(curl .*/v1/forks.*)\| treepollen verify`).FindSubmatch(must.Get(os.ReadFile("../../../docs/auditor-api.md")))
	if documented == nil {
		t.Fatal("the manual has no such command")
	}
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip(err)
	}
	fetch := exec.CommandContext(t.Context(), "sh", "-c", string(documented[1]))
	fetch.Env = []string{"PATH=" + os.Getenv("PATH"), "AUDITOR=" + auditor.URL, "ORIGIN=log.example"}
	fetched := string(must.Get(fetch.Output()))
	status, want, symptom := 0, "differ at size 5", error(nil)
	if !strings.Contains(fetched, second) {
		status, want, symptom = 1, "fetch the next with after=0a", errors.New("the command reads only the first page, and finds no fork")
	}
	expectRun(t, fetched, status, want, "verify", "--key", signer.Config().Key, "-")
	knownbug.Expect(t, "K807", symptom)
}
