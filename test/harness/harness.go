// Package harness runs real node processes for tests. The test binary acts as
// treepollen, which saves a build and keeps the race detector on in the nodes.
package harness

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/cli"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
)

// Patience is generous, since the tests check what happens and not how fast.
const Patience = 90 * time.Second

const asProgram = "TREEPOLLEN_TEST_AS_PROGRAM"

// Main is the body of a package's TestMain.
func Main(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	must.Do(os.Setenv(asProgram, "1"))
	must.Do(os.Setenv("GORACE", "atexit_sleep_ms=0 halt_on_error=1"))
	m.Run()
}

// Start returns once every node is ready. It fills in the binary, and the folder
// if there is none. The nodes stop with the test, which fails if one has crashed.
func Start(t *testing.T, config localnet.Config) *localnet.Network {
	t.Helper()
	if config.Binary = must.Get(os.Executable()); config.Dir == "" {
		config.Dir = t.TempDir()
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	network, err := localnet.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		network.Stop()
		for _, node := range network.Nodes() {
			output := must.Get(os.ReadFile(filepath.Join(node.Dir, "output.log")))
			if bytes.Contains(output, []byte("DATA RACE")) || bytes.Contains(output, []byte("panic:")) || t.Failed() {
				t.Errorf("%s said:\n%s", node.Name, output)
			}
		}
	})
	return network
}

// Await fails the test unless holds comes true within Patience.
func Await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > Patience {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// Do sends a request and reads the whole answer.
func Do(client *http.Client, request *http.Request) (status int, answer []byte) {
	response, err := client.Do(request)
	must.Do(err)
	defer response.Body.Close()
	return response.StatusCode, must.Get(io.ReadAll(response.Body))
}

// Never fails the test if holds comes true within d.
func Never(t *testing.T, what string, d time.Duration, holds func() bool) {
	t.Helper()
	for start := time.Now(); time.Since(start) < d; time.Sleep(50 * time.Millisecond) {
		if holds() {
			t.Fatalf("it happened that %s", what)
		}
	}
}
