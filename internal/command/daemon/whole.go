package daemon

import (
	"context"
	"net/http"

	"keelstone.example/treepollen/internal/command/editions"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const lacksShards = "this node has only the short form of its directory, and no peer has sent the rest: " +
	"if that lasts, save a node's /v1/directory?shards=1 as its directory file"

// awaitShards holds back the role of a node that starts from a short form, and tells callers why.
func (n *node) awaitShards(ctx context.Context) error {
	if n.live.Get().IsWhole() {
		return nil
	}
	n.log.Info("asking peers for the directory's shards")
	routes := http.NewServeMux()
	routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "1")
		ledger.WriteError(w, http.StatusServiceUnavailable, lacksShards)
	})
	routes.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
		ledger.WriteJSON(w, http.StatusOK, api.Status{Name: n.self.Name, Role: string(n.self.Role), Directory: n.live.Get().Serial(), Problem: lacksShards})
	})
	waiting, done := context.WithCancel(ctx)
	defer done()
	err := runStages(waiting, stage{
		n.watchDirectoryFile,
		func(ctx context.Context) error {
			return serveHTTP(ctx, n.ports.public, n.ports.certificate.config(), newGuard(n.folder.Config.TrustedProxies), routes, n.log)
		},
		untilDone(func(ctx context.Context) {
			editions.AwaitWhole(ctx, *n.env)
			done()
		}),
	})
	if err != nil || !n.live.Get().IsWhole() {
		return err
	}
	n.ports.public, err = peer.Listen("tcp", n.folder.Config.Listen) // The server has closed it.
	return err
}
