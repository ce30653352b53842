package cli

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func scratchNetwork(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	expectRun(t, "", 0, "relay-1", "init", "--dir", dir, "--logs", scratchLogsFile(t, headtest.NewSigner("log.example/a").Config()))
	return dir
}

func TestPushSendsNothingThatItCouldNotCheck(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Error("the edition was sent")
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	expectRun(t, "", 1, "answered 502", "directory", "push", "--dir", scratchNetwork(t), proxy.URL)
}

func TestPushIsNotFooledByAWebServer(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/old/") {
			http.Redirect(w, r, "/new"+directoryPath, http.StatusMovedPermanently)
		}
	}))
	defer site.Close()
	dir := scratchNetwork(t)
	expectRun(t, "", 1, "answered 301: it redirects to /new/v1/directory", "directory", "push", "--dir", dir, site.URL+"/old")
	expectRun(t, "", 1, "did not answer as a node does", "directory", "push", "--dir", dir, site.URL)
}

func TestInterruptEndsTheWaitForInput(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	silent, typist := io.Pipe()
	defer typist.Close()
	root := newRootCommand()
	root.SetIn(silent)
	root.SetArgs([]string{"logs", "import", "-"})
	if err := root.ExecuteContext(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestTheFirstSignAfterAHandOverNeedsTheHandOverLine(t *testing.T) {
	dir, logs := t.TempDir(), scratchLogsFile(t, headtest.NewSigner("log.example/a").Config())
	key := regexp.MustCompile(`\S{43}=`).FindString(expectRun(t, "", 0, "=", "directory", "init", "--dir", dir, "--logs", logs))
	source := expectRun(t, "", 0, "hand-over", "directory", "handover", "--dir", scratchNetwork(t), "--to", key)
	sign := func(source string, status int, want string) {
		must.Do(os.WriteFile(filepath.Join(dir, "directory.toml"), []byte(source), 0o600))
		expectRun(t, "", status, want, "directory", "sign", "--dir", dir)
	}
	sign(regexp.MustCompile(`# treepollen keeper hand-over.*`).ReplaceAllString(source, ""), 1, "without its hand-over lines")
	sign(source, 0, "Signed directory 2")
}

func TestSignCarriesARemovedKeyThroughLaterEditionsAndAHandOver(t *testing.T) {
	old, dir, signer := scratchNetwork(t), t.TempDir(), headtest.NewSigner("log.example/a")
	key := regexp.MustCompile(`\S{43}=`).FindString(expectRun(t, "", 0, "=", "directory", "init", "--dir", dir, "--logs", scratchLogsFile(t, signer.Config())))
	sign := func(dir, source string) {
		must.Do(os.WriteFile(filepath.Join(dir, "directory.toml"), []byte(source), 0o600))
		expectRun(t, "", 0, "Signed", "directory", "sign", "--dir", dir)
	}
	source := strings.Replace(string(must.Get(os.ReadFile(filepath.Join(old, "directory.toml")))), "log.example/a", "log.example/b", 1)
	sign(old, source)
	sign(old, source)
	sign(dir, expectRun(t, "", 0, "hand-over", "directory", "handover", "--dir", old, "--to", key))
	d := must.Get(nodedir.ReadDirectory(filepath.Join(dir, "directory"), must.Get(directory.ParseKey(key))))
	note := signer.Head(head.Tree{N: 1}).Bytes()
	if _, err := d.Logs().Open(note); err == nil {
		t.Error("the removed log is still listed")
	}
	if _, err := d.Known().Open(note); err != nil || len(d.Spec().Former) != 1 {
		t.Errorf("the former keys are %v: %v", d.Spec().Former, err)
	}
}
