package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// startNginx puts examples/nginx in front of some relays, with only its addresses changed.
func (b *bench) startNginx(ctx context.Context, relays ...string) (addr string, err error) {
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		nginx = "/usr/sbin/nginx"
	}
	module, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find examples/nginx: %w", err)
	}
	port, err := b.ports(1)
	if err != nil {
		return "", err
	}
	addr = loopback(port)
	ports := strings.NewReplacer("127.0.0.1:8080", addr, "127.0.0.1:7000", strings.Join(relays, " max_conns=850 max_fails=0; server "))
	for _, name := range []string{"nginx.conf", "relay.conf"} {
		config, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(module)), "examples/nginx", name))
		if err == nil {
			err = os.WriteFile(filepath.Join(b.dir, name), []byte(ports.Replace(string(config))), 0o600)
		}
		if err != nil {
			return "", err
		}
	}
	_, err = b.start(ctx, b.cores.shared, addr, nginx, "-p", b.dir, "-c", "nginx.conf", "-e", "stderr", "-g", fmt.Sprintf("worker_processes %d;", 2+2*len(relays)))
	return addr, err
}
