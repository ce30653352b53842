package witness

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/judge"
	"keelstone.example/treepollen/internal/ledger"
	"keelstone.example/treepollen/internal/mirror"
)

const (
	maxProofLines  = 63
	maxRequestSize = head.MaxRawSize + 4096
)

// Register adds the routes of c2sp.org/tlog-witness, with the node's URL as
// both of its prefixes.
func (w *Witness) Register(mux *http.ServeMux) {
	mux.HandleFunc("POST /add-checkpoint", ledger.WhenReady(w.ledger.CaughtUp, w.serveAddCheckpoint))
	mux.HandleFunc("GET /{origin}/checkpoint", ledger.WhenReady(w.ledger.CaughtUp, w.serveCheckpoint))
}

// refusal is an answer other than 200.
type refusal struct {
	code int
	text string
}

func (r refusal) Error() string { return r.text }

type request struct {
	oldSize    int64
	proof      head.Proof
	checkpoint []byte
}

func parseRequest(body []byte) (r request, err error) {
	header, checkpoint, found := bytes.Cut(body, []byte("\n\n"))
	lines := strings.SplitN(string(header), "\n", maxProofLines+2)
	size, isOld := strings.CutPrefix(lines[0], "old ")
	r.oldSize, err = strconv.ParseInt(size, 10, 64)
	if !found || !isOld || err != nil || r.oldSize < 0 || strconv.FormatInt(r.oldSize, 10) != size {
		return r, errors.New(`the body must be "old SIZE", proof lines, an empty line and a checkpoint`)
	}
	if len(lines)-1 > maxProofLines {
		return r, fmt.Errorf("the proof has more than %d lines", maxProofLines)
	}
	for i, line := range lines[1:] {
		hash, err := tlog.ParseHash(line)
		if err != nil {
			return r, fmt.Errorf("line %d is not a base64 hash", i+2)
		}
		r.proof = append(r.proof, hash)
	}
	r.checkpoint = checkpoint
	return r, nil
}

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
	if w.ledger.Judge.Check(h.LogID(), h.Tree()) == judge.Conflicting {
		w.ledger.PublishFromLog(h)
	}
	if r.oldSize > h.Size() {
		return nil, refusal{http.StatusBadRequest, "the old size is larger than the checkpoint"}
	}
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

// vet makes sure that h extends the log's latest cosigned head, and is public.
func (w *Witness) vet(r request, h head.Head) error {
	base, known := w.latest(h.LogID())
	if !known {
		return errors.New("the heads that this auditor cosigned earlier are not yet shown to be on one branch")
	}
	if recent := w.ledger.Judge.Recent(h.LogID()); base.N == 0 && len(recent) > 0 && !w.branchOf(h.LogID())(h.Tree()) {
		// A chain that began anywhere else could never be tied to the branch.
		base = recent[len(recent)-1].Tree()
	}
	if r.oldSize != base.N {
		return refusal{http.StatusConflict, strconv.FormatInt(base.N, 10)}
	}
	link := mirror.Link{From: base, To: h, Proof: r.proof}
	if err := link.Check(); err != nil {
		w.expose(link)
		return refusal{http.StatusUnprocessableEntity, "the checkpoint is not shown to extend the old one"}
	}
	// A cosignature on a head that nobody else sees would make a perfect tag.
	if w.ledger.PublishFromLog(h); !w.ledger.Listed(h) {
		return refusal{http.StatusTooManyRequests, "the log has sent more checkpoints this hour than this auditor may publish"}
	}
	if base.N > 0 {
		w.ledger.UseLinkFromLog(link)
	}
	if _, verdict, _ := w.ledger.Judge.Lookup(entry.HeadKey(h)); verdict == judge.Conflicting {
		return refusal{http.StatusUnprocessableEntity, "the checkpoint conflicts with the branch that this auditor follows"}
	}
	return nil
}

// expose publishes a head whose link failed, since the log has signed it after
// the one that it should extend. If the proof leads to it from another old root,
// that is evidence at once.
func (w *Witness) expose(failed mirror.Link) {
	h := failed.To
	if h.Tree() == failed.From || failed.From.N == 0 {
		return
	}
	w.ledger.PublishFromLog(h)
	if root, ok := head.ImpliedRoot(failed.From.N, h.Tree(), failed.Proof); ok {
		failed.From.Hash = root
		w.ledger.UseLinkFromLog(failed)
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
