package rigged

import (
	"context"
	"errors"

	"keelstone.example/treepollen/internal/daemon"
	"keelstone.example/treepollen/internal/rig/hostile"
)

// Malice is what a malicious relay does. The zero value is an honest node.
type Malice = hostile.Config

func runDaemon(ctx context.Context, config Config, options daemon.Options) error {
	if len(config.Malice.Behave) == 0 {
		return daemon.Run(ctx, config.Dir, options)
	}
	relay, err := hostile.New(config.Malice)
	if err != nil {
		return err
	}
	options.Wrap, options.WrapBackend = relay.Wrap, relay.WrapBackend
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan error)
	go func() { ended <- relay.Run(ctx) }()
	err = daemon.Run(ctx, config.Dir, options)
	cancel()
	return errors.Join(err, <-ended)
}
