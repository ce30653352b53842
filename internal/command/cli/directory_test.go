package cli

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"keelstone.example/treepollen/head/headtest"
)

func scratchNetwork(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	expectRun(t, "", 0, "relay-1", "init", "--dir", dir, "--logs", scratchLogsFile(t, headtest.NewSigner("log.example/a").Config()))
	return dir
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
