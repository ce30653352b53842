package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

const evidenceAtOnce = 4

const catchingUp = "the node is catching up with its peers"

// Routes returns the routes that relays and auditors share, for a node with that status.
func (l *Ledger) Routes(ready func() bool, status func() api.Status) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !ready() || l.Feed.Lags() {
			w.Header().Set("Retry-After", "1")
			WriteError(w, http.StatusServiceUnavailable, cmp.Or(status().Problem, catchingUp))
		} else if problem := l.hindrance(); problem != "" {
			WriteError(w, http.StatusServiceUnavailable, problem)
		} else {
			_, _ = io.WriteString(w, "ready\n")
		}
	})
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) { WriteJSON(w, http.StatusOK, status()) })
	mux.HandleFunc("GET /v1/feed", l.WhenReady(l.CaughtUp, l.serveFeed))
	mux.HandleFunc("GET /v1/forks", whenCaughtUp(l.Feed.HasVitals, l.FewAtOnce(l.Query(false, l.forks))))
	mux.HandleFunc("GET /v1/directory", l.serveDirectory)
	mux.HandleFunc("POST /v1/directory", l.takeDirectory)
	return mux
}

// WhenReady answers 503 in place of serve until the node has caught up, and once it is removed:
// a short list could then pass for the whole truth.
func (l *Ledger) WhenReady(ready func() bool, serve http.HandlerFunc) http.HandlerFunc {
	serve = whenCaughtUp(ready, serve)
	return func(w http.ResponseWriter, r *http.Request) {
		if cause := l.Feed.WhyRemoved(); cause != "" {
			WriteError(w, http.StatusServiceUnavailable, cause)
			return
		}
		serve(w, r)
	}
}

func whenCaughtUp(ready func() bool, serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !ready() {
			w.Header().Set("Retry-After", "1")
			WriteError(w, http.StatusServiceUnavailable, catchingUp)
			return
		}
		serve(w, r)
	}
}

// FewAtOnce bounds the memory of the routes that handle evidence, of which a piece can have megabytes.
func (l *Ledger) FewAtOnce(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case l.evidenceTurns <- struct{}{}:
			defer func() { <-l.evidenceTurns }()
			serve(w, r)
		case <-r.Context().Done():
			WriteError(w, http.StatusServiceUnavailable, "the node is busy")
		}
	}
}

// WriteJSON sends an answer.
func WriteJSON(w http.ResponseWriter, code int, answer any) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false) // A log could make its heads six times as long.
	if err := encoder.Encode(answer); err != nil {
		WriteError(w, http.StatusInternalServerError, "the answer cannot be encoded: "+err.Error())
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(code)
	w.Write(body.Bytes())
}

// WriteError sends the cause of a refusal.
func WriteError(w http.ResponseWriter, code int, cause string) {
	WriteJSON(w, code, map[string]string{"error": cause})
}

// serveDirectory spares the file a client that names its serial.
func (l *Ledger) serveDirectory(w http.ResponseWriter, r *http.Request) {
	d := l.env.Directory.Get()
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if !d.IsNewsTo(r.URL.Query()) {
		if cause := l.Feed.WhyRemoved(); cause != "" { // It cannot know that there is no later one.
			WriteError(w, http.StatusServiceUnavailable, cause)
		} else {
			w.WriteHeader(http.StatusNoContent)
		}
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	signed := l.env.Directory.ShortFor(r.URL.Query())
	if r.URL.Query().Get("shards") == "1" {
		signed = d.Bytes()
	}
	_, _ = w.Write(signed)
}

func (l *Ledger) takeDirectory(w http.ResponseWriter, r *http.Request) {
	signed, err := io.ReadAll(http.MaxBytesReader(w, r.Body, directory.MaxSize))
	if err != nil {
		WriteError(w, http.StatusRequestEntityTooLarge, "the directory is too large")
		return
	}
	switch err := l.env.Directory.Offer(signed); {
	case errors.Is(err, directory.ErrNotNewer):
		WriteError(w, http.StatusConflict, err.Error())
	case err != nil:
		WriteError(w, http.StatusBadRequest, err.Error())
	default:
		WriteJSON(w, http.StatusOK, map[string]uint64{"directory": l.env.Directory.Get().Serial()})
	}
}
