package tessera

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
)

// TestTutorial runs the tutorial's shell blocks as they are, but on free ports,
// and wants the output that its text blocks show, in order.
func TestTutorial(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"bash", "curl", "python3"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s is not on the PATH", tool)
		}
	}
	const nodePorts = 24
	first := must.Get(procs.FreePorts(nodePorts + 1))
	page := regexp.MustCompile(`\b7[09]\d\d\b`).ReplaceAllStringFunc(string(must.Get(os.ReadFile("../../docs/tutorial.md"))), func(port string) string {
		return strconv.Itoa(first + min(must.Get(strconv.Atoi(port))-7000, nodePorts))
	})
	blocks := map[string][]string{}
	for _, block := range regexp.MustCompile("(?s)```(sh|text)\n(.*?)```").FindAllStringSubmatch(page, -1) {
		blocks[block[1]] = append(blocks[block[1]], block[2])
	}

	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute) // It may have to download and build Tessera.
	defer cancel()
	script := "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n" + strings.Join(blocks["sh"], "")
	shell := exec.CommandContext(ctx, "bash", "-e", "-c", script)
	shell.Dir, shell.Env = "../..", append(os.Environ(), "TMPDIR="+t.TempDir())
	shell.Cancel = func() error { return shell.Process.Signal(syscall.SIGTERM) }
	shell.WaitDelay = patience
	output, err := shell.CombinedOutput()
	if err != nil || len(blocks["text"]) == 0 {
		t.Fatalf("%v, with %d blocks of output:\n%s", err, len(blocks["text"]), output)
	}
	rest := string(output)
	for _, want := range blocks["text"] {
		var found bool
		if _, rest, found = strings.Cut(rest, want); !found {
			t.Fatalf("%q is missing from:\n%s", want, output)
		}
	}
}
