// Package page is the frame of the pages that nodes show to people.
//
// Much of a page is written by logs, which are the suspects. So it has no script,
// loads nothing, and its content security policy allows only its own style sheet.
package page

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"html/template"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/api"
)

var (
	//go:embed frame.html
	frame string
	//go:embed page.css
	style string
)

// Page is the frame around one kind of content.
type Page struct {
	template *template.Template
	log      *slog.Logger
}

// New takes markup that defines the templates "answer", "content", "links" and "evidence link".
func New(markup string, log *slog.Logger) *Page {
	return &Page{template.Must(template.New("page").Funcs(functions()).Parse(frame + markup)), log}
}

// Summary is what the frame shows. A page's view embeds it.
type Summary struct {
	api.Status
	Now     time.Time
	Notices []api.Warning
	// Forked are the logs with evidence. Alarming are those of them that are still trusted, and Suspect the trusted ones with lesser faults.
	Forked, Alarming, Suspect []api.LogStatus
	// Query is the request's, encoded. The page reloads by its address, since a browser
	// that is at a fragment would otherwise only scroll.
	Query string
	// Still is set for a page that is being read closely, and so does not reload.
	Still bool
}

// Summarize sorts the status's logs: the forked first, the latest on top, and then the suspect.
func Summarize(status api.Status) Summary {
	s := Summary{Status: status, Now: clock.Now()}
	s.Notices = status.Warnings(s.Now)
	rank := func(log api.LogStatus) int {
		return slices.Index([]bool{log.Forks > 0, log.OverBudget || log.Withholding, log.PollError != "", true}, true)
	}
	slices.SortStableFunc(s.Logs, func(a, b api.LogStatus) int {
		return cmp.Or(rank(a)-rank(b), b.FirstFork.Compare(a.FirstFork))
	})
	for _, log := range s.Logs {
		if log.Forks > 0 {
			s.Forked = append(s.Forked, log)
		}
		switch {
		case log.Distrusted:
		case log.Forks > 0:
			s.Alarming = append(s.Alarming, log)
		case log.OverBudget || log.Withholding:
			s.Suspect = append(s.Suspect, log)
		}
	}
	return s
}

// AnswerTone is the class of the page's first answer, which is never green beside an alarm.
func (s Summary) AnswerTone() string {
	switch state := s.Exposure.State; {
	case state == api.Dropping:
		return "bad"
	case state == api.Late:
		return "warn"
	case s.Exposure.GetsOut() && len(s.Alarming)+len(s.Suspect)+len(s.Notices)+len(s.Relays(api.Unknown)) == 0:
		return "good"
	default:
		return "plain"
	}
}

// Serve answers with the page of a view.
func (p *Page) Serve(w http.ResponseWriter, view any) {
	var body bytes.Buffer
	if err := p.template.Execute(&body, view); err != nil {
		p.log.Error("the status page failed", "err", err)
		http.Error(w, "the page could not be made", http.StatusInternalServerError)
		return
	}
	Send(w, "text/html; charset=utf-8", body.Bytes())
}

var policy = func() string {
	digest := sha256.Sum256([]byte(style))
	return "default-src 'none'; style-src 'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) +
		"'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
}()

// Send answers with a page, or with a file that one offers.
func Send(w http.ResponseWriter, contentType string, body []byte) {
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	_, _ = w.Write(body)
}
