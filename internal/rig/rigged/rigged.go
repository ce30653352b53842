// Package rigged runs the product's own daemon in surroundings that the rig controls: a disk that
// fills up, hangs and forgets, a clock that can be stepped, a peer port that can be cut off or slowed,
// and a will of its own if the node is to be malicious. None of that is reachable from
// the product's binary.
package rigged

import (
	"context"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/command/daemon"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/faultfs"
	"keelstone.example/treepollen/internal/rig/gate"
)

// Config says how a node differs from one that the product's binary runs.
type Config struct {
	Dir       string
	FaultDisk bool   // keep the store on a faultfs
	Gate      string // the address at which a gate stands in for the peer port
	Malice    Malice
}

// Run runs a node until ctx ends.
func Run(ctx context.Context, config Config) error {
	var options daemon.Options
	s := &surroundings{dir: config.Dir, disk: faultfs.New(vfs.Default)}
	if config.FaultDisk {
		options.FS = s.disk
	}
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, Reload)
	if err := s.apply(); err != nil {
		return err
	}
	go s.follow(reloads)
	if config.Gate != "" {
		if err := s.openGate(ctx, config.Gate); err != nil {
			return err
		}
	}
	return runDaemon(ctx, config, options)
}

type surroundings struct {
	dir  string
	disk *faultfs.FS
	gate gate.Gate
}

func (s *surroundings) apply() error {
	c, err := readConditions(s.dir)
	if err != nil {
		return err
	}
	clock.SetSkew(time.Duration(c.SkewMillis) * time.Millisecond)
	s.disk.SetFull(c.DiskFull)
	s.disk.SetHung(c.DiskHung)
	s.gate.Block(c.Blocked)
	s.gate.Slow(c.Kbits)
	return nil
}

func (s *surroundings) follow(reloads <-chan os.Signal) {
	for range reloads {
		if err := s.apply(); err != nil {
			// Carrying on would pass a scenario whose fault never struck.
			slog.Error("cannot read the rig's conditions", "err", err)
			os.Exit(1)
		}
	}
}

func (s *surroundings) openGate(ctx context.Context, address string) error {
	node, err := nodedir.LoadConfig(s.dir)
	if err != nil {
		return err
	}
	ln, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	go s.gate.Serve(ctx, ln, node.PeerListen)
	return nil
}
