package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"keelstone.example/treepollen/internal/procs"
)

// startNginx puts examples/nginx in front of the relay, with only its two ports changed.
func (b *bench) startNginx(ctx context.Context) (addr string, err error) {
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		if nginx, err = exec.LookPath("/usr/sbin/nginx"); err != nil {
			return "", errors.New("this row needs nginx")
		}
	}
	module, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find examples/nginx: %w", err)
	}
	port, err := procs.FreePorts(1)
	if err != nil {
		return "", err
	}
	addr = fmt.Sprintf("127.0.0.1:%d", port)
	ports := strings.NewReplacer("127.0.0.1:8080", addr, "127.0.0.1:7000", b.relay.addr)
	for _, name := range []string{"nginx.conf", "relay.conf"} {
		config, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(module)), "examples/nginx", name))
		if err == nil {
			err = os.WriteFile(filepath.Join(b.dir, name), []byte(ports.Replace(string(config))), 0o600)
		}
		if err != nil {
			return "", err
		}
	}
	cores := b.nginxCores()
	process, err := procs.Start(procs.Command{
		Path: "taskset",
		Args: []string{
			"-c", strings.Join(cores, ","),
			nginx, "-p", b.dir, "-c", "nginx.conf", "-e", "stderr", "-g", fmt.Sprintf("worker_processes %d;", len(cores)),
		},
		Output: os.Stderr,
	})
	if err != nil {
		return "", err
	}
	b.processes = append(b.processes, process)
	return addr, process.WaitReady(ctx, "http://"+addr)
}

// nginxCores are as many as the load has, from those after it. If there are
// none, nginx shares with the last servers.
func (b *bench) nginxCores() (cores []string) {
	used := slices.Concat(b.cores.servers, b.cores.load)
	spare, _ := allowedCores() // newBench has checked
	if spare = spare[slices.Index(spare, used[len(used)-1])+1:]; len(spare) == 0 {
		spare = b.cores.servers[len(b.cores.servers)/2:]
	}
	for _, core := range spare[:min(len(spare), b.loadCores)] {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	return cores
}

// orBusy also takes the "retry" of nginx, which has no results.
func orBusy(check checkFunc) checkFunc {
	return func(i, status int, answer []byte) (bool, error) {
		if status == http.StatusServiceUnavailable && string(answer) == `{"error":"the relay is busy or down"}`+"\n" {
			return false, nil
		}
		return check(i, status, answer)
	}
}
