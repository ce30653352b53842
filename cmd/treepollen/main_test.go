package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// user runs commands in a folder that holds a logs.toml.
type user struct {
	t   *testing.T
	dir string
}

func newUser(t *testing.T) user {
	t.Parallel()
	u := user{t, t.TempDir()}
	u.write("logs.toml", string(must.Get(head.FormatLogs([]head.LogConfig{headtest.NewSigner("log.example/a").Config()}))))
	return u
}

func (u user) path(name string) string { return filepath.Join(u.dir, name) }
func (u user) read(name string) string { return string(must.Get(os.ReadFile(u.path(name)))) }
func (u user) write(name, text string) { must.Do(os.WriteFile(u.path(name), []byte(text), 0o600)) }

func (u user) try(line string) (stdout, stderr string, err error) {
	var out, errOut bytes.Buffer
	cmd := exec.Command(must.Get(os.Executable()), strings.Fields(line)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = u.dir, &out, &errOut
	err = cmd.Run()
	return out.String(), errOut.String(), err
}

func (u user) run(line string) string {
	u.t.Helper()
	stdout, stderr, err := u.try(line)
	if err != nil {
		u.t.Fatalf("treepollen %s: %v\n%s", line, err, stderr)
	}
	return stdout
}

func (u user) fails(line, cause string) {
	u.t.Helper()
	if _, stderr, err := u.try(line); err == nil || !strings.Contains(stderr, cause) {
		u.t.Errorf("treepollen %s: got %v and %q, want a failure with %q", line, err, stderr, cause)
	}
}

// start runs "treepollen command folder" with its output in folder.log.
func (u user) start(command, folder string) *procs.Process {
	p := must.Get(procs.Start(procs.Command{
		Path: must.Get(os.Executable()), Args: []string{command, u.path(folder)}, LogFile: u.path(folder + ".log"),
	}))
	u.t.Cleanup(func() {
		procs.StopAll(p)
		if u.t.Failed() {
			u.t.Logf("%s %s said:\n%s", command, folder, u.read(folder+".log"))
		}
	})
	return p
}

func (u user) await(text string, look func() string) {
	u.t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(look(), text); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			u.t.Fatalf("no %q in:\n%s", text, look())
		}
	}
}

func (u user) awaitStatus(url, text string) {
	u.t.Helper()
	u.await(text, func() string {
		stdout, stderr, _ := u.try("status " + url)
		return stdout + stderr
	})
}
