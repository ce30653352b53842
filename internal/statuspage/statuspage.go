// Package statuspage shows people what an auditor knows.
//
// Much of the page is written by logs, which are the suspects. So it has no
// script, loads nothing, and its content security policy allows only its own
// style sheet. It also claims no more than is proven: evidence shows that two
// histories differ at a size, not where they parted.
package statuspage

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"html/template"
	"net/http"
	"strconv"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/ledger"
)

var (
	//go:embed page.html
	markup string
	//go:embed page.css
	style string
)

var errNoLog = errors.New("this auditor follows no such log")

type page struct {
	env      host.Env
	ledger   *ledger.Ledger
	template *template.Template
	policy   string
	// turn keeps a flood of visitors to one core, and one page's memory.
	turn chan struct{}
}

// Register adds the page at the root, and the files that it offers.
func Register(mux *http.ServeMux, env host.Env, l *ledger.Ledger) {
	digest := sha256.Sum256([]byte(style))
	p := &page{
		env: env, ledger: l, turn: make(chan struct{}, 1),
		template: template.Must(template.New("page").Funcs(functions()).Parse(markup)),
		policy: "default-src 'none'; style-src 'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) +
			"'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
	}
	mux.HandleFunc("GET /{$}", p.servePage)
	mux.HandleFunc("GET /v1/logs", p.serveLogs)
	mux.HandleFunc("GET /v1/evidence/{key}", p.serveEvidence)
}

func (p *page) servePage(w http.ResponseWriter, r *http.Request) {
	afterFork, forksOK := parseKey(r.FormValue("forks"))
	afterOpen, unresolvedOK := parseKey(r.FormValue("unresolved"))
	if !forksOK || !unresolvedOK {
		http.Error(w, "forks and unresolved must come from a link on the page", http.StatusBadRequest)
		return
	}
	switch body, err := p.render(r.Context(), selection{log: r.FormValue("log"), afterFork: afterFork, afterOpen: afterOpen}); {
	case err == nil:
		p.send(w, "text/html; charset=utf-8", body)
	case errors.Is(err, errNoLog):
		http.Error(w, err.Error(), http.StatusNotFound)
	case r.Context().Err() != nil:
		w.WriteHeader(http.StatusServiceUnavailable)
	default:
		p.fail(w, err)
	}
}

func (p *page) render(ctx context.Context, s selection) ([]byte, error) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	v, found := p.view(s)
	if !found {
		return nil, errNoLog
	}
	var body bytes.Buffer
	err := p.template.Execute(&body, v)
	return body.Bytes(), err
}

func (p *page) serveLogs(w http.ResponseWriter, _ *http.Request) {
	file, err := head.FormatLogs(p.env.Directory.Get().Logs().Configs())
	if err != nil {
		p.fail(w, err)
		return
	}
	w.Header().Set("Content-Disposition", `attachment; filename="logs.toml"`)
	p.send(w, "application/toml", file)
}

func (p *page) serveEvidence(w http.ResponseWriter, r *http.Request) {
	key, _ := parseKey(r.PathValue("key"))
	record, _ := p.ledger.Feed.Get(key)
	if _, ok := p.verify(record.Body); !ok {
		ledger.WriteError(w, http.StatusNotFound, "this auditor holds no such evidence")
		return
	}
	w.Header().Set("Content-Disposition", "attachment; filename="+strconv.Quote(evidenceFile(key)))
	p.send(w, "application/json", record.Body)
}

func (p *page) send(w http.ResponseWriter, contentType string, body []byte) {
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Security-Policy", p.policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	_, _ = w.Write(body)
}

func (p *page) fail(w http.ResponseWriter, err error) {
	p.env.Log.Error("the status page failed", "err", err)
	http.Error(w, "the page could not be made", http.StatusInternalServerError)
}

// parseKey takes the empty text as the key before all others.
func parseKey(text string) (key feed.Key, ok bool) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != feed.KeySize {
		return key, text == ""
	}
	return feed.Key(raw), true
}

func formatKey(key feed.Key) string { return hex.EncodeToString(key[:]) }

// evidenceFile holds no outside text, so the command that names it is safe to paste.
func evidenceFile(key feed.Key) string {
	return "evidence-" + hex.EncodeToString(key[feed.KeySize-4:]) + ".json"
}
