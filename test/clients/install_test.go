package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func outputIn(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, &complaints)
	}
	return strings.TrimSpace(string(output))
}

func TestThePackedJavaScriptClientHasATypeForEachExport(t *testing.T) {
	if _, err := exec.LookPath("npm"); err != nil {
		t.Skip("npm is not installed")
	}
	app := t.TempDir()
	npm := func(args ...string) string {
		return outputIn(t, app, "npm", append(args, "--offline", "--no-audit", "--no-update-notifier", "--prefix", app, "--cache", t.TempDir())...)
	}
	npm("install", "./"+npm("pack", must.Get(filepath.Abs("../../client/js"))))
	exported := outputIn(t, app, "node", "--input-type=module", "-e", `console.log(Object.keys(await import("treepollen")).join(" "))`)

	var typed []string
	types := must.Get(os.ReadFile(filepath.Join(app, "node_modules/treepollen/treepollen.d.ts")))
	for _, match := range regexp.MustCompile(`(?m)^export (?:class|function) (\w+)`).FindAllSubmatch(types, -1) {
		typed = append(typed, string(match[1]))
	}
	if slices.Sort(typed); strings.Join(typed, " ") != exported {
		t.Errorf("the package exports %s, and has types for %s", exported, typed)
	}
}

func TestTheGoClientNeedsNoneOfTheServersModules(t *testing.T) {
	allowed := []string{"keelstone.example/treepollen", "github.com/gofrs/flock", "github.com/pelletier/go-toml/v2", "github.com/cloudflare/circl"}
	for module := range strings.FieldsSeq(outputIn(t, "../..", "go", "list", "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}", "./client")) {
		if !slices.Contains(allowed, module) && !strings.HasPrefix(module, "golang.org/x/") {
			t.Errorf("the client needs %s", module)
		}
	}
}
