package daemon

import (
	"context"
	"net/http"

	"keelstone.example/treepollen/internal/auditor"
	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/relay"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/relay/relaypage"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/page"
)

// role is what differs between a relay's process and an auditor's.
type role struct {
	servePublic task
	work        stage
	status      func() api.Status
	// privatePage is nil if the role has none.
	privatePage http.Handler
}

func (n *node) makeRole() role {
	if n.self.Role == directory.Relay {
		return n.makeRelay()
	}
	return n.makeAuditor()
}

func (n *node) makeRelay() role {
	n.env.Memory = limitMemory()
	r := relay.New(*n.env)
	routes := withCheck(r.Handler(), r.Status)
	routes.Handle("GET /{$}", relaypage.Public(r.Status, n.log))
	routes.Handle("GET /v1/logs", page.LogsFile(n.env.Directory))
	config := intake.Config{
		Backend:        r,
		Elsewhere:      r.CollectElsewhere,
		Other:          routes,
		Memory:         n.env.Memory,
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
		work:        stage{untilDone(r.Run), untilDone(alert.New(*n.env, r.PrivateStatus, nil, n.alertSinks()).Run)},
		status:      r.PrivateStatus,
		privatePage: relaypage.Private(r.PrivateStatus, n.registry, n.log),
	}
}

func (n *node) makeAuditor() role {
	a := auditor.New(*n.env)
	handler, config := withCheck(a.Handler(), a.Status), n.folder.Config
	alerts := alert.New(*n.env, a.Status, a, n.alertSinks())
	return role{
		servePublic: func(ctx context.Context) error {
			return serveHTTP(ctx, n.ports.public, n.ports.certificate.config(), newGuard(config.TrustedProxies), handler, n.log)
		},
		work:   stage{untilDone(a.Run), untilDone(alerts.Run), untilDone(func(ctx context.Context) { a.Lookout.Run(ctx, n.env.LogClient) })},
		status: a.Status,
	}
}

func (n *node) alertSinks() []alert.Sink {
	return alert.Sinks(n.folder.Config.AlertCommand, n.folder.Dir, n.folder.Config.AlertWebhook)
}
