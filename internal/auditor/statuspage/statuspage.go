// Package statuspage shows people what an auditor knows.
//
// It claims no more than is proven: evidence shows that two histories differ at a
// size, not where they parted, nor which is the true one.
package statuspage

import (
	_ "embed"
	"encoding/hex"
	"net/http"
	"strconv"

	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/auditor/lookout"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/page"
)

//go:embed auditor.html
var markup string

type site struct {
	env     host.Env
	judge   *judge.Judge
	status  func() api.Status
	history func() []lookout.Minute
	page    *page.Page
	// turn keeps a flood of visitors to one core, and one page's memory.
	turn chan struct{}
}

// Register adds the page at the root, and the files that it offers.
func Register(mux *http.ServeMux, env host.Env, j *judge.Judge, status func() api.Status, history func() []lookout.Minute) {
	p := &site{env: env, judge: j, status: status, history: history, page: page.New(markup, env.Log), turn: make(chan struct{}, 1)}
	mux.HandleFunc("GET /{$}", p.servePage)
	mux.HandleFunc("GET /v1/logs", page.LogsFile(env.Directory))
	mux.HandleFunc("GET /v1/evidence/{key}", j.FewAtOnce(p.serveEvidence))
}

func (p *site) servePage(w http.ResponseWriter, r *http.Request) {
	afterFork, forksOK := parseKey(r.FormValue("forks"))
	afterOpen, unresolvedOK := parseKey(r.FormValue("unresolved"))
	if !forksOK || !unresolvedOK {
		http.Error(w, "forks and unresolved must come from a link on the page", http.StatusBadRequest)
		return
	}
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-r.Context().Done():
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	v, found := p.view(selection{log: r.FormValue("log"), afterFork: afterFork, afterOpen: afterOpen})
	if !found {
		http.Error(w, "this auditor follows no such log", http.StatusNotFound)
		return
	}
	v.AllNodes, v.Query = r.FormValue("nodes") == "all", r.URL.Query().Encode()
	v.fillTable(r.FormValue("logs") == "all")
	v.Still, v.AfterOpen = v.Still || r.FormValue("still") != "", r.FormValue("unresolved")
	p.page.Serve(w, v)
}

func (p *site) serveEvidence(w http.ResponseWriter, r *http.Request) {
	key, _ := parseKey(r.PathValue("key"))
	record, _ := p.judge.Feed.Get(key)
	if _, ok := p.verify(record.Body); !ok {
		ledger.WriteError(w, http.StatusNotFound, "this auditor holds no such evidence")
		return
	}
	w.Header().Set("Content-Disposition", "attachment; filename="+strconv.Quote(evidenceFile(key)))
	page.Send(w, "application/json", record.Body)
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
