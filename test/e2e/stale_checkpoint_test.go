package e2e

import (
	"io"
	"net/http"
	"testing"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAnIdleLogsNextCheckpointOverturnsTheForkThatItProvedForAClient(t *testing.T) {
	t.Parallel()
	log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.RFC6962, Size: 1000})
	branch := log.Fork("victim", 1000).Lead(10)
	log.Show(branch, "victim")
	w := worldOf(t, 3, 3, log, served(t, log, http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("second") != "1010" {
			log.ServeHTTP(to, r)
		} else if answer, err := log.Transport("victim").RoundTrip(r); err == nil {
			defer answer.Body.Close()
			to.WriteHeader(answer.StatusCode)
			_, _ = io.Copy(to, answer.Body) // An auditor may hang up.
		}
	})))
	w.awaitPollen()
	w.traffic(w.Relays...)
	victim := w.canonical(branch.Head())
	w.acknowledged(w.newClient(), w.Relays[0], victim)
	w.awaitVerdict(victim, api.Linked)

	honest := w.canonical(log.Grow(500))
	w.awaitProof(victim)
	w.awaitVerdict(honest, api.Consistent)
	w.awaitPollen()
}
