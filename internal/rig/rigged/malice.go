package rigged

import (
	"context"
	"errors"
	"net"
	"net/http"

	"keelstone.example/treepollen/internal/command/daemon"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/rig/hostile"
)

// Malice is what a malicious relay does. The zero value is an honest node.
type Malice = hostile.Config

func runDaemon(ctx context.Context, config Config, options daemon.Options) error {
	if len(config.Malice.Behave) == 0 {
		return daemon.Run(ctx, config.Dir, options)
	}
	for {
		if err := runMalicious(ctx, config, options); !errors.Is(err, daemon.ErrRekeyed) {
			return err
		}
	}
}

func runMalicious(ctx context.Context, config Config, options daemon.Options) error {
	node, err := nodedir.LoadConfig(config.Dir)
	if err != nil {
		return err
	}
	var dialer net.Dialer
	if node.DialFrom.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: node.DialFrom.AsSlice()}
	}
	// No proxy and no redirect: a flood goes to its target or nowhere.
	config.Malice.Doors = &http.Transport{DialContext: dialer.DialContext}
	relay, err := hostile.New(config.Malice)
	if err != nil {
		return err
	}
	options.Wrap, options.WrapBackend = relay.Wrap, relay.WrapBackend
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan error)
	go func() { ended <- relay.Run(ctx) }()
	err = daemon.RunUnderOneKey(ctx, config.Dir, options)
	cancel()
	return errors.Join(err, <-ended)
}
