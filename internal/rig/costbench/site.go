package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"keelstone.example/treepollen/internal/command/nodedir"
)

// makeSite gives the first relays a core each, and one nginx and URL. It returns nginx's address.
func (b *bench) makeSite(ctx context.Context) (string, error) {
	if b.behind < 1 || b.behind > pinnedCores || b.behind >= len(b.relays) {
		return "", fmt.Errorf("-behind must be from 1 to %d, and under -relays", pinnedCores)
	}
	var addrs []string
	for i, relay := range b.relays[:b.behind] {
		relay.cores, addrs = b.cores.pinned[i], append(addrs, relay.addr)
	}
	addr, err := b.startNginx(ctx, addrs...)
	if err != nil {
		return "", err
	}
	dir := filepath.Join(b.dir, "network")
	source, err := os.ReadFile(filepath.Join(dir, nodedir.SourceFile))
	for _, relay := range b.relays[:b.behind] {
		source = bytes.Replace(source, []byte(relay.URL), []byte("http://"+addr), 1)
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, nodedir.SourceFile), source, 0o600)
	}
	if err != nil {
		return "", err
	}
	if output, err := exec.CommandContext(ctx, b.product, "directory", "sign", "--unsigned", "--dir", dir).CombinedOutput(); err != nil {
		return "", fmt.Errorf("treepollen directory sign: %w\n%s", err, output)
	}
	signed, err := os.ReadFile(filepath.Join(dir, nodedir.DirectoryFile))
	for _, n := range slices.Concat(b.relays, b.auditors) {
		err = errors.Join(err, os.WriteFile(filepath.Join(n.Dir, nodedir.DirectoryFile), signed, 0o600))
	}
	return addr, err
}
