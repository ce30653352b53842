package procs

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func shell(script string) Command { return Command{Path: "/bin/sh", Args: []string{"-c", script}} }

func TestMain(m *testing.M) {
	if os.Getenv("PROCS_TEST_PARENT") == "" {
		os.Exit(m.Run())
	}
	command := shell("exec sleep 60")
	command.Output = os.Stdout
	child, err := Start(command)
	fmt.Println(err)
	_ = child.Wait()
}

// startAndRead starts a command and waits for its first line. The rest of the
// output ends only when all processes that share it are gone.
func startAndRead(t *testing.T, command Command) (p *Process, first string, rest io.Reader) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	defer w.Close()
	command.Output = w
	if p, err = Start(command); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	if err := r.SetReadDeadline(time.Now().Add(30 * time.Second)); err != nil {
		t.Fatal(err)
	}
	output := bufio.NewReader(r)
	if first, err = output.ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	return p, first, output
}

func TestChildDiesWithAKilledParent(t *testing.T) {
	parent, first, rest := startAndRead(t, Command{Path: os.Args[0], Env: []string{"PROCS_TEST_PARENT=1"}})
	if first != "<nil>\n" {
		t.Fatalf("the child did not start: %s", first)
	}
	parent.Kill()
	if _, err := io.ReadAll(rest); err != nil {
		t.Errorf("the child lives on: %v", err)
	}
}

func TestStopLetsAPausedProcessEndCleanly(t *testing.T) {
	p, _, _ := startAndRead(t, shell("trap 'exit 0' TERM; echo up; while :; do sleep 0.02; done"))
	p.Pause()
	if err := p.Stop(); err != nil {
		t.Error(err)
	}
}

func TestWaitReady(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" || asked.Add(1) < 3 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := WaitReady(ctx, server.URL+"/"); err != nil || asked.Load() != 3 {
		t.Errorf("got %v after %d requests", err, asked.Load())
	}
	p, _, _ := startAndRead(t, shell("echo up; exit 3"))
	if err := p.WaitReady(ctx, server.URL+"/never"); err == nil || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("for a process that ended: %v", err)
	}
}
