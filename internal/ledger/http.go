package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/judge"
)

// PageSize is how many items an answer lists at most.
const PageSize = 1000

// Routes returns the routes that relays and auditors share.
func (l *Ledger) Routes(ready func() bool) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /readyz", WhenReady(ready, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "ready\n")
	}))
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
		WriteJSON(w, http.StatusOK, l.Status(ready()))
	})
	mux.HandleFunc("GET /v1/feed", WhenReady(ready, l.serveFeed))
	mux.HandleFunc("GET /v1/directory", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = w.Write(l.env.Directory.Get().Bytes())
	})
	mux.HandleFunc("POST /v1/directory", l.takeDirectory)
	return mux
}

// WhenReady answers 503 in place of serve until the node has caught up: before
// that, a short list could pass for the whole truth.
func WhenReady(ready func() bool, serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !ready() {
			w.Header().Set("Retry-After", "1")
			WriteError(w, http.StatusServiceUnavailable, "the node is catching up with its peers")
			return
		}
		serve(w, r)
	}
}

// WriteJSON sends an answer.
func WriteJSON(w http.ResponseWriter, code int, answer any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(answer) //nolint:errchkjson // It fails only if the client has gone.
}

// WriteError sends the cause of a refusal.
func WriteError(w http.ResponseWriter, code int, cause string) {
	WriteJSON(w, code, map[string]string{"error": cause})
}

var verdictNames = map[judge.Verdict]string{
	judge.Consistent: api.Consistent, judge.Conflicting: api.Conflicting, judge.Unresolved: api.Unresolved,
}

// Describe lists the heads of keys that this node holds.
func (l *Ledger) Describe(keys []feed.Key) []api.HeldHead {
	heads := []api.HeldHead{}
	for _, key := range keys {
		// A head was verified when it was stored, and the store has checksums.
		record, _ := l.Feed.Get(key)
		if stamped, err := entry.Decode(record.Body); err == nil {
			held := api.HeldHead{Checkpoint: string(stamped.Checkpoint)}
			if l.role == directory.Auditor {
				held.Verdict = verdictNames[judge.VerdictOf(record)]
			}
			heads = append(heads, held)
		}
	}
	return heads
}

func (l *Ledger) serveFeed(w http.ResponseWriter, r *http.Request) {
	var cursor feed.Cursor
	if after := r.FormValue("after"); after != "" {
		if _, err := fmt.Sscanf(after, "%x.%x", &cursor.Life, &cursor.Position); err != nil {
			WriteError(w, http.StatusBadRequest, `after must be the "next" of an earlier answer`)
			return
		}
	}
	position, _ := l.Feed.Resume(cursor)
	var keys []feed.Key
	for _, listing := range l.Feed.List(position, PageSize) {
		switch position = listing.Position; listing.Key[0] {
		case entry.KindHead:
			keys = append(keys, listing.Key)
		case entry.KindEvidence:
			keys = append(keys, l.Judge.UnlistedHeads(listing.Key)...)
		}
	}
	cursor = l.Feed.CursorAt(position)
	WriteJSON(w, http.StatusOK, api.Heads{Heads: l.Describe(keys), Next: fmt.Sprintf("%x.%x", cursor.Life, cursor.Position)})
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
