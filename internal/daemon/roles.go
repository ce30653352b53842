package daemon

import (
	"context"
	"errors"

	"keelstone.example/treepollen/internal/alert"
	"keelstone.example/treepollen/internal/auditor"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/intake"
	"keelstone.example/treepollen/internal/relay"
)

// role is what differs between a relay's process and an auditor's.
type role struct {
	servePublic task
	work        stage
	ready       func() bool
}

// checkAlertSettings keeps an operator from waiting for alerts that a relay never sends.
func (n *node) checkAlertSettings() error {
	cause := errors.New("only auditors send alerts, and this node is a relay")
	switch config := n.folder.Config; {
	case n.self.Role == directory.Relay && len(config.AlertCommand) > 0:
		return n.folder.Blame("alert_command", cause)
	case n.self.Role == directory.Relay && config.AlertWebhook != "":
		return n.folder.Blame("alert_webhook", cause)
	default:
		return nil
	}
}

func (n *node) makeRole() role {
	if n.self.Role == directory.Relay {
		return n.makeRelay()
	}
	return n.makeAuditor()
}

func (n *node) makeRelay() role {
	limitMemory()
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
		ready:       r.Ready,
	}
}

func (n *node) makeAuditor() role {
	a := auditor.New(*n.env)
	handler, config := a.Handler(), n.folder.Config
	alerts := alert.New(*n.env, a, alert.Sinks(config.AlertCommand, n.folder.Dir, config.AlertWebhook))
	return role{
		servePublic: func(ctx context.Context) error {
			return serveHTTP(ctx, n.ports.public, n.ports.certificate.config(), handler, n.log)
		},
		work:  stage{untilDone(a.Run), untilDone(alerts.Run)},
		ready: a.Ready,
	}
}
