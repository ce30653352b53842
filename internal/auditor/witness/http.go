package witness

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
)

// Register adds the routes of c2sp.org/tlog-witness, with the node's URL as
// both of its prefixes.
func (w *Witness) Register(mux *http.ServeMux) {
	mux.HandleFunc("POST /add-checkpoint", w.serveAddCheckpoint)
	mux.HandleFunc("GET /{origin}/checkpoint", w.judge.WhenReady(w.judge.CaughtUp, w.serveCheckpoint))
}

// refusal is an answer other than 200.
type refusal struct {
	code int
	text string
}

func (r refusal) Error() string { return r.text }

func (w *Witness) serveAddCheckpoint(rw http.ResponseWriter, r *http.Request) {
	line, err := w.addCheckpoint(r.Context(), http.MaxBytesReader(rw, r.Body, maxRequestSize))
	answer(rw, line, err)
}

func answer(rw http.ResponseWriter, body []byte, err error) {
	refused, isRefusal := errors.AsType[refusal](err)
	switch {
	case err == nil:
		rw.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = rw.Write(body)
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
	if err != nil && !w.judge.CaughtUp() { // A later edition may list the log or its key.
		return nil, w.whyCatchingUp()
	} else if err != nil {
		return nil, err
	}
	if line, err = w.cosignOnRequest(ctx, r, h); err != nil {
		// Whatever the answer, the log has signed the head, and the proof may show a fork.
		w.examining <- struct{}{}
		defer func() { <-w.examining }()
		w.judge.Refused(h, r.oldSize, r.proof)
		return nil, err
	}
	return w.cosigner.WithMLDSA(h, w.cosigner.ForItsLog(h, line)), nil
}

func (w *Witness) cosignOnRequest(ctx context.Context, r request, h head.Head) (line []byte, err error) {
	if !w.judge.CaughtUp() {
		return nil, w.whyCatchingUp()
	}
	if r.oldSize > h.Size() {
		return nil, refusal{http.StatusBadRequest, "the old size is larger than the checkpoint"}
	}
	var candidate head.Head
	if r.oldSize == 0 && len(r.proof) == 0 && h.Size() > 0 {
		candidate = h
	}
	// The search may outlast the wait, or slow peers would keep it from ever ending.
	waiting, cancel := context.WithTimeout(ctx, holderWait)
	defer cancel()
	for after := w.rounds.Load(); ; {
		if err = nil; !candidate.IsZero() || h.Log().Pin.N > 0 {
			err = w.judge.FindBranch(ctx, h.Log(), candidate)
		}
		if err == nil {
			var isVetted bool
			line, isVetted, err = w.try(waiting, &call{request: r, head: h, after: after})
			if isVetted { // The chain is at h now, even if this try has failed.
				r = request{oldSize: h.Size()}
			}
		}
		if _, refused := errors.AsType[refusal](err); err == nil || refused || !clock.Sleep(waiting, holderPause) {
			return line, err
		}
	}
}

func (w *Witness) whyCatchingUp() error {
	if problem := w.judge.Feed.Problem(); problem != "" {
		return fmt.Errorf("%w: %s", errCatchingUp, problem)
	}
	return errCatchingUp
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
	case refused.Reason == head.Malformed && (len(lines) < 3 || lines[1] != "0"):
		return h, refusal{http.StatusBadRequest, refused.Detail}
	case !known:
		return h, refusal{http.StatusNotFound, refused.Detail}
	case refused.Reason == head.Malformed && namesListedKey(logs, lines):
		return h, refusal{http.StatusUnprocessableEntity, refused.Detail}
	default:
		return h, refusal{http.StatusForbidden, refused.Detail}
	}
}

// namesListedKey is for the lines of a checkpoint of size 0 whose root is refused before its signatures are read.
func namesListedKey(logs *head.Logs, lines []string) bool {
	_, rest, _ := strings.Cut(lines[2], "\n")
	_, err := logs.Open([]byte(strings.Join([]string{lines[0], lines[1], head.EmptyRoot().String(), rest}, "\n")))
	refused, ok := errors.AsType[*head.Refusal](err)
	return !ok || refused.Reason != head.UnknownKey
}

var (
	errNeverCosigned = refusal{http.StatusNotFound, "this auditor has cosigned no checkpoint of that log"}
	errCatchingUp    = errors.New("the node is catching up")
	errNotRecalled   = errors.New("this auditor has not yet heard from its peers what it cosigned before it started")
	errLooseChain    = errors.New("the heads that this auditor cosigned earlier are not yet shown to be on one branch")
)

func (w *Witness) serveCheckpoint(rw http.ResponseWriter, r *http.Request) {
	log, listed := w.logOfHash(r.PathValue("origin"))
	if !listed {
		answer(rw, nil, errNeverCosigned)
		return
	}
	note, err := w.latestNote(r.Context(), log)
	answer(rw, note, err)
}

// logOfHash finds a log by the hash of its origin, which begins with its ID.
func (w *Witness) logOfHash(text string) (id head.LogID, listed bool) {
	given, _ := hex.DecodeString(text) // The comparison catches any error.
	copy(id[:], given)
	log, listed := w.env.Directory.Get().Logs().ByID(id)
	return id, listed && fmt.Sprintf("%x", sha256.Sum256([]byte(log.Origin))) == text
}

// latestNote returns a log's latest cosigned head. A pledge has no cosignature, so one from before the start is made again.
func (w *Witness) latestNote(ctx context.Context, log head.LogID) (note []byte, err error) {
	w.mu.Lock()
	last, recalled, inherited := w.last[log], w.recalled, w.inherited[log]
	w.mu.Unlock()
	switch {
	case last != nil:
		return last(), nil
	case !recalled:
		return nil, errNotRecalled
	case !inherited:
		return nil, errNeverCosigned
	}
	ctx, cancel := context.WithTimeout(ctx, holderWait)
	defer cancel()
	after := w.rounds.Load()
	err = w.inTurn(ctx, func() error {
		latest, known := w.latest(log)
		h, listed := w.pledgedHead(w.chains[log])
		if !known {
			return errLooseChain
		} else if !listed || h.Tree() != latest {
			return errors.New("the key that signed the last cosigned head has left the directory")
		}
		lines, err := w.advance(ctx, after, h)
		if err == nil {
			note = slices.Concat(h.Bytes(), w.cosigner.WithMLDSA(h, lines[0]))
		}
		return err
	})
	return note, err
}
