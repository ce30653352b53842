package witness

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// Register adds the routes of c2sp.org/tlog-witness, with the node's URL as
// both of its prefixes.
func (w *Witness) Register(mux *http.ServeMux) {
	mux.HandleFunc("POST /add-checkpoint", ledger.WhenReady(w.judge.CaughtUp, w.serveAddCheckpoint))
	mux.HandleFunc("GET /{origin}/checkpoint", ledger.WhenReady(w.judge.CaughtUp, w.serveCheckpoint))
}

// refusal is an answer other than 200.
type refusal struct {
	code int
	text string
}

func (r refusal) Error() string { return r.text }

func (w *Witness) serveAddCheckpoint(rw http.ResponseWriter, r *http.Request) {
	line, err := w.addCheckpoint(r.Context(), http.MaxBytesReader(rw, r.Body, maxRequestSize))
	refused, isRefusal := errors.AsType[refusal](err)
	switch {
	case err == nil:
		rw.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = rw.Write(line)
	case !isRefusal:
		rw.Header().Set("Retry-After", "1")
		http.Error(rw, err.Error(), http.StatusServiceUnavailable)
	case refused.code == http.StatusConflict:
		rw.Header().Set("Content-Type", "text/x.tlog.size")
		rw.WriteHeader(refused.code)
		_, _ = io.WriteString(rw, refused.text+"\n")
	default:
		http.Error(rw, refused.text, refused.code)
	}
}

func (w *Witness) addCheckpoint(ctx context.Context, from io.Reader) (line []byte, err error) {
	body, err := io.ReadAll(from)
	if err != nil {
		return nil, refusal{http.StatusRequestEntityTooLarge, "the request is too large, or was cut short"}
	}
	r, err := parseRequest(body)
	if err != nil {
		return nil, refusal{http.StatusBadRequest, err.Error()}
	}
	h, err := w.open(r.checkpoint)
	if err != nil {
		return nil, err
	}
	if w.judge.Check(h.LogID(), h.Tree()) == ledger.Conflicting {
		w.judge.Publish(h)
	}
	if r.oldSize > h.Size() {
		return nil, refusal{http.StatusBadRequest, "the old size is larger than the checkpoint"}
	}
	w.awaitKeepers(ctx)
	err = w.inTurn(ctx, func() (err error) {
		if err = w.vet(r, h); err == nil {
			// The caller's leaving must not keep the pledge from slow keepers.
			line, err = w.advance(context.WithoutCancel(ctx), h)
		}
		return err
	})
	return line, err
}

func (w *Witness) open(checkpoint []byte) (head.Head, error) {
	logs := w.env.Directory.Get().Logs()
	h, err := logs.Open(checkpoint)
	refused, ok := errors.AsType[*head.Refusal](err)
	if !ok {
		return h, err
	}
	lines := strings.SplitN(string(checkpoint), "\n", 3)
	switch _, known := logs.ByOrigin(lines[0]); {
	case refused.Reason == head.Malformed && len(lines) == 3 && lines[1] == "0":
		return h, refusal{http.StatusUnprocessableEntity, refused.Detail}
	case refused.Reason == head.Malformed:
		return h, refusal{http.StatusBadRequest, refused.Detail}
	case !known:
		return h, refusal{http.StatusNotFound, refused.Detail}
	default:
		return h, refusal{http.StatusForbidden, refused.Detail}
	}
}

func (w *Witness) serveCheckpoint(rw http.ResponseWriter, r *http.Request) {
	for _, log := range w.env.Directory.Get().Logs().All() {
		if hash := sha256.Sum256([]byte(log.Origin)); hex.EncodeToString(hash[:]) != r.PathValue("origin") {
			continue
		}
		w.mu.Lock()
		recent := slices.Clone(w.recent[log.ID()])
		w.mu.Unlock()
		if len(recent) > 0 {
			c := recent[len(recent)-1]
			rw.Header().Set("Content-Type", "text/plain; charset=utf-8")
			_, _ = rw.Write(slices.Concat(c.head.Bytes(), c.line))
			return
		}
	}
	http.Error(rw, "this auditor has cosigned no checkpoint of that log", http.StatusNotFound)
}
