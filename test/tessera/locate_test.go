package tessera

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestLocateReadsACopyOfALogFromItsFolder(t *testing.T) {
	t.Parallel()
	for _, shared := range []int{0, 300} {
		log, dir := newLog(t), t.TempDir()
		log.serve()
		if shared > 0 {
			log.grow(quickly(), shared)
		}
		copied := log.fork()
		must.Do(os.WriteFile(filepath.Join(dir, "logs.toml"), must.Get(head.FormatLogs([]head.LogConfig{log.config})), 0o600))
		must.Do(os.WriteFile(filepath.Join(dir, "forked"), copied.grow(quickly(), 11), 0o600))
		must.Do(os.WriteFile(filepath.Join(dir, "public"), log.grow(quickly(), 400), 0o600))
		copied.grow(quickly(), 600)

		run := func(args ...string) string {
			cmd := exec.CommandContext(t.Context(), binary, append(args, "--logs", "logs.toml")...)
			cmd.Dir = dir
			output, err := cmd.CombinedOutput()
			if err != nil {
				t.Fatalf("%s: %v\n%s", args[0], err, output)
			}
			return string(output)
		}
		run("judge", "--ask", "--out", "evidence.json", "forked", "public")
		if got := run("locate", "evidence.json", log.config.URL, copied.dir); !strings.HasSuffix(got, fmt.Sprintf("at entry %d\n", shared)) {
			t.Errorf("the copies share %d entries, and locate says: %s", shared, got)
		}
	}
}
