// Package clients tests the Go package, the cron command and the JavaScript
// client against real node processes, the last in Node and in Chromium.
package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"

	"github.com/chromedp/chromedp"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// engine calls a function of testdata/calls.js, with JSON each way.
type engine func(function string, argument []byte) ([]byte, error)

func call[Result any](t *testing.T, js engine, function string, argument any) (result Result) {
	t.Helper()
	answer, err := js(function, must.Get(json.Marshal(argument)))
	if err == nil {
		err = json.Unmarshal(answer, &result)
	}
	if err != nil {
		t.Fatalf("%s: %v", function, err)
	}
	return result
}

func inEachEngine(t *testing.T, test func(*testing.T, engine)) {
	for name, start := range map[string]func(*testing.T, string) engine{"node": startNode, "chromium": startChromium} {
		t.Run(name, func(t *testing.T) {
			path, err := exec.LookPath(name)
			if err != nil {
				t.Skipf("%s is not on the PATH", name)
			}
			test(t, start(t, path))
		})
	}
}

func startNode(t *testing.T, path string) engine {
	storage := t.TempDir()
	return func(function string, argument []byte) ([]byte, error) {
		node := exec.CommandContext(t.Context(), path, "testdata/node.js", function, storage)
		node.Stdin, node.Stderr = bytes.NewReader(argument), t.Output()
		return node.Output()
	}
}

func startChromium(t *testing.T, path string) engine { return startTabs(t, path, 1)[0] }

// startTabs opens pages of one origin, which is no node's.
func startTabs(t *testing.T, path string, count int) (tabs []engine) {
	site := httptest.NewServer(http.FileServer(http.Dir("../..")))
	t.Cleanup(site.Close)
	ctx, cancel := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	for range count {
		tab, cancel := chromedp.NewContext(ctx)
		t.Cleanup(cancel)
		must.Do(chromedp.Do(tab, chromedp.Navigate(site.URL+"/test/clients/testdata/")))
		ctx, tabs = tab, append(tabs, engineOf(tab)) // The next opens in the same browser.
	}
	return tabs
}

func engineOf(tab context.Context) engine {
	return func(function string, argument []byte) ([]byte, error) {
		script := fmt.Sprintf(`import("./calls.js").then(calls => calls.%s(%s)).then(JSON.stringify)`, function, argument)
		answer, err := chromedp.Run(tab, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
		return []byte(answer), err
	}
}
