package daemon

import (
	"context"
	"net/http"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const healthPause = 15 * time.Second

// withCheck adds the route that "treepollen check" asks.
func withCheck(routes http.Handler, status func() api.Status) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/", routes)
	mux.HandleFunc("GET "+api.CheckPath, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		ledger.WriteJSON(w, http.StatusOK, api.Check{Status: status(), Arrival: visitor.ArrivalOf(r.Context())})
	})
	return mux
}

// logHealth logs each of the node's warnings when it begins, and when it ends.
func (n *node) logHealth(ctx context.Context, status func() api.Status) {
	for before := map[string]bool{}; clock.AwaitBeat(ctx, healthPause); {
		now := map[string]bool{}
		for _, w := range status().Warnings(clock.Now()) {
			if now[w.Title] = true; !before[w.Title] {
				n.log.Warn(w.Title, "detail", w.Detail)
			}
		}
		for title := range before {
			if !now[title] {
				n.log.Info("a warning is over", "warning", title)
			}
		}
		before = now
	}
}
