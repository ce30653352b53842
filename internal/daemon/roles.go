package daemon

import (
	"context"
	"os"
	"runtime/debug"

	"keelstone.example/treepollen/internal/auditor"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/intake"
	"keelstone.example/treepollen/internal/relay"
)

// relayMemoryLimit leaves room in 256 MiB for what the Go runtime does not
// count, chiefly the pages of the binary itself.
const relayMemoryLimit = 200 << 20

// role is what differs between a relay's process and an auditor's.
type role struct {
	servePublic task
	work        stage
}

func (n *node) makeRole() role {
	if n.self.Role == directory.Relay {
		return n.makeRelay()
	}
	return n.makeAuditor()
}

func (n *node) makeRelay() role {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(relayMemoryLimit)
	}
	r := relay.New(*n.env)
	config := intake.Config{
		Backend:        r,
		Other:          r.Handler(),
		TrustedProxies: n.folder.Config.TrustedProxies,
		TLS:            n.ports.certificate.config(),
		Log:            n.log,
		Metrics:        n.registry,
	}
	if n.options.WrapBackend != nil {
		config.Backend = n.options.WrapBackend(r)
	}
	return role{
		servePublic: func(ctx context.Context) error { return intake.Serve(ctx, n.ports.public, config) },
		work:        stage{untilDone(r.Run)},
	}
}

func (n *node) makeAuditor() role {
	a := auditor.New(*n.env)
	handler := a.Handler()
	return role{
		servePublic: func(ctx context.Context) error {
			return serveHTTP(ctx, n.ports.public, n.ports.certificate.config(), handler, n.log)
		},
		work: stage{untilDone(a.Run)},
	}
}
