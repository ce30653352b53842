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

func TestTheGoClientInstallsFromGitWithoutTheServersModules(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	app, host := t.TempDir(), t.TempDir()
	// Nothing leaves the machine: git reads a folder, and other modules come from this build's cache.
	for name, value := range map[string]string{
		"GIT_CONFIG_GLOBAL": os.DevNull, "GIT_CONFIG_COUNT": "1", "GIT_ALLOW_PROTOCOL": "https:file",
		"GIT_CONFIG_KEY_0": "url.file://" + host + "/.insteadOf", "GIT_CONFIG_VALUE_0": "https://git.invalid/you/",
		"GOPROXY":   "file://" + outputIn(t, ".", "go", "env", "GOMODCACHE") + "/cache/download",
		"PATH":      filepath.Join(outputIn(t, ".", "go", "env", "GOROOT"), "bin") + ":" + os.Getenv("PATH"),
		"GONOPROXY": "git.invalid", "GOSUMDB": "off", "GOMODCACHE": t.TempDir(), "GOFLAGS": "-modcacherw -buildvcs=false",
	} {
		t.Setenv(name, value)
	}
	repository := filepath.Join(host, "treepollen.git")
	outputIn(t, host, "git", "init", "--bare", "--initial-branch=main", repository)
	for _, line := range []string{"add go.mod go.sum client evidence head internal test", "-c user.name=test -c user.email=test@git.invalid commit -m copy"} {
		outputIn(t, "../..", "git", append([]string{"--git-dir", repository, "--work-tree", "."}, strings.Fields(line)...)...)
	}

	const program = `package main; import "keelstone.example/treepollen/client"; func main() { _, _ = client.Open(client.Config{}) }`
	must.Do(os.WriteFile(filepath.Join(app, "main.go"), []byte(program), 0o600))
	for _, line := range []string{
		"mod init example.com/app", "mod edit -replace keelstone.example/treepollen=git.invalid/you/treepollen.git@main",
		"mod tidy -e", // The cache may lack what only the tests of other people's modules import.
		"run .",
	} {
		outputIn(t, app, "go", strings.Fields(line)...)
	}
	beside := []string{"git.invalid/you/treepollen.git", "github.com/stretchr/testify", "go.yaml.in/yaml/v3"} // flock's tests use the last two.
	for line := range strings.Lines(string(must.Get(os.ReadFile(filepath.Join(app, "go.sum"))))) {
		if module := strings.Fields(line)[0]; !isForClients(module) && !slices.Contains(beside, module) {
			t.Errorf("a user's go.sum has %s: one of the client's packages, or a test of one, imports it", module)
		}
	}
}

func isForClients(module string) bool {
	allowed := []string{"keelstone.example/treepollen", "github.com/gofrs/flock", "github.com/pelletier/go-toml/v2", "github.com/cloudflare/circl"}
	return slices.Contains(allowed, module) || strings.HasPrefix(module, "golang.org/x/")
}

func TestTheGoClientNeedsNoneOfTheServersModules(t *testing.T) {
	for module := range strings.FieldsSeq(outputIn(t, "../..", "go", "list", "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}", "./client")) {
		if !isForClients(module) {
			t.Errorf("the client needs %s", module)
		}
	}
}
