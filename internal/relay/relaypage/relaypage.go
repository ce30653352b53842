// Package relaypage shows people a relay. The public page has only its status, which
// says nothing about pending heads. The private one adds the relay's traffic.
package relaypage

import (
	"crypto/sha256"
	_ "embed"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/page"
)

//go:embed relay.html
var markup string

// road names the parts whose metrics the private page shows, in a head's order.
var road = []string{"intake", "custody", "mix"}

type view struct {
	page.Summary
	Private bool
	Figures []figure
	Backlog backlog
}

// EvidenceFile names a log's evidence by a digest, since the name is pasted into a shell.
func (view) EvidenceFile(origin string) string {
	return fmt.Sprintf("forks-%.8x.json", sha256.Sum256([]byte(origin)))
}

type backlog struct {
	Heads              int64
	Oldest, SinceCrowd time.Duration
}

func backlogOf(figures []figure) (b backlog) {
	for _, f := range figures {
		switch f.Name {
		case "treepollen_mix_backlog_heads", "treepollen_mix_spare_heads":
			b.Heads += f.Value
		case "treepollen_mix_seconds_without_receipt":
			b.Oldest = time.Duration(f.Value) * time.Second
		case "treepollen_mix_seconds_since_crowd":
			b.SinceCrowd = time.Duration(f.Value) * time.Second
		}
	}
	return b
}

type figure struct {
	Name, Help string
	Value      int64
}

// Public serves the page for anyone.
func Public(status func() api.Status, log *slog.Logger) http.HandlerFunc {
	p := page.New(markup, log)
	return func(w http.ResponseWriter, _ *http.Request) { p.Serve(w, view{Summary: page.Summarize(status())}) }
}

// Private serves the page for the operator.
func Private(status func() api.Status, metrics prometheus.Gatherer, log *slog.Logger) http.HandlerFunc {
	p := page.New(markup, log)
	return func(w http.ResponseWriter, _ *http.Request) {
		found := figures(metrics)
		p.Serve(w, view{Summary: page.Summarize(status()), Private: true, Figures: found, Backlog: backlogOf(found)})
	}
}

func figures(metrics prometheus.Gatherer) (found []figure) {
	families, _ := metrics.Gather() // It returns all that it could gather.
	for _, part := range road {
		for _, family := range families {
			if !strings.HasPrefix(family.GetName(), "treepollen_"+part+"_") {
				continue
			}
			for _, metric := range family.GetMetric() {
				f := figure{family.GetName(), family.GetHelp(), int64(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())}
				for _, label := range metric.GetLabel() {
					f.Help = strings.TrimSuffix(f.Help, ".") + ": " + label.GetValue()
				}
				if f.Value > 0 || len(metric.GetLabel()) == 0 {
					found = append(found, f)
				}
			}
		}
	}
	return found
}
