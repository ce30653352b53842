package ledger

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// An answer lists at most PageSize items, and ends once it has passed pageBytes.
const (
	PageSize  = 1000
	pageBytes = 192 << 10
)

const badAfter = `after must be the "next" of an earlier answer`

// Question is the parameters of a request for a list.
type Question struct {
	Logs   []*head.Log
	After  feed.Key
	Values url.Values
}

// ErrUnavailable marks the failure of a Question that may succeed later.
var ErrUnavailable = errors.New("try again")

// Query serves a list.
func (l *Ledger) Query(needsOrigin bool, answer func(context.Context, Question) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		logs := l.env.Directory.Get().Logs()
		q := Question{Logs: logs.All(), Values: r.URL.Query()}
		if origin := q.Values.Get("origin"); origin != "" {
			log, known := logs.ByOrigin(origin)
			if !known {
				WriteError(w, http.StatusNotFound, fmt.Sprintf("no log has the origin %.200q", origin))
				return
			}
			q.Logs = []*head.Log{log}
		} else if needsOrigin {
			WriteError(w, http.StatusBadRequest, "the origin parameter is missing")
			return
		}
		after, err := hex.DecodeString(q.Values.Get("after"))
		if err != nil || len(after) != 0 && len(after) != feed.KeySize {
			WriteError(w, http.StatusBadRequest, badAfter)
			return
		}
		copy(q.After[:], after)
		switch result, err := answer(r.Context(), q); {
		case errors.Is(err, ErrUnavailable):
			w.Header().Set("Retry-After", "1")
			WriteError(w, http.StatusServiceUnavailable, err.Error())
		case err != nil:
			WriteError(w, http.StatusBadRequest, err.Error())
		default:
			WriteJSON(w, http.StatusOK, result)
		}
	}
}

// HeadsPage builds an answer that lists heads.
type HeadsPage struct {
	api.Heads
	bytes int
}

// NewHeadsPage returns an empty page.
func NewHeadsPage() *HeadsPage { return &HeadsPage{Heads: api.Heads{Heads: []api.HeldHead{}}} }

// Add lists a stored head, and reports whether there is room for another. If not, Next is set.
func (p *HeadsPage) Add(e feed.Entry, verdict string) (room bool) {
	// A head was verified when it was stored, and the store has checksums.
	if body, err := entry.Decode(e.Body); err == nil {
		p.add(string(body.Checkpoint), verdict)
	}
	if room = p.hasRoom(); !room {
		p.Next = hex.EncodeToString(e.Key[:])
	}
	return room
}

// AddJudged is page.Add with the verdict that is shown for a stored one. A relay shows none.
func (l *Ledger) AddJudged(page *HeadsPage, e feed.Entry, stored Verdict) (room bool) {
	if !l.judged {
		return page.Add(e, "")
	}
	shown, at := l.Shown(e.Key, stored), len(page.Heads.Heads)
	verdict, provisional := shown.String(), stored == Unresolved && shown != Unresolved
	if provisional { // An idle log that proves only a victim's head looks just like one behind a stale cache.
		verdict = map[Verdict]string{Consistent: api.Linked, Conflicting: api.Contested}[shown]
	}
	if room = page.Add(e, verdict); at < len(page.Heads.Heads) {
		page.Heads.Heads[at].Provisional = provisional
	}
	return room
}

func (p *HeadsPage) add(checkpoint, verdict string) {
	p.Heads.Heads = append(p.Heads.Heads, api.HeldHead{Checkpoint: checkpoint, Verdict: verdict})
	p.bytes += len(checkpoint)
}

func (p *HeadsPage) hasRoom() bool { return len(p.Heads.Heads) < PageSize && p.bytes < pageBytes }

func (l *Ledger) serveFeed(w http.ResponseWriter, r *http.Request) {
	var cursor feed.Cursor
	if after := r.FormValue("after"); after != "" {
		if _, err := fmt.Sscanf(after, "%x.%x", &cursor.Life, &cursor.Position); err != nil {
			WriteError(w, http.StatusBadRequest, badAfter)
			return
		}
	}
	position, _ := l.Feed.Resume(cursor)
	page := NewHeadsPage()
	for _, listing := range l.Feed.List(position, PageSize) {
		if position = listing.Position; listing.Key[0] == entry.KindEvidence && !l.judged && !l.addHeadsOf(page, listing.Key) {
			break
		}
		if listing.Key[0] != entry.KindHead {
			continue
		}
		record, _ := l.Feed.Get(listing.Key)
		if !l.AddJudged(page, record.Entry, VerdictOf(record)) {
			break
		}
	}
	cursor = l.Feed.CursorAt(position)
	page.Next = fmt.Sprintf("%x.%x", cursor.Life, cursor.Position)
	WriteJSON(w, http.StatusOK, page.Heads)
}

// addHeadsOf lists the heads in a piece of evidence, which a relay has nowhere else, and reports whether there is room for more.
func (l *Ledger) addHeadsOf(page *HeadsPage, key feed.Key) (room bool) {
	if key == entry.OutsizedEvidenceKey(entry.LogOf(key)) {
		return true
	}
	var piece struct {
		Heads []string `json:"heads"`
	}
	record, _ := l.Feed.Get(key)
	_ = json.Unmarshal(record.Body, &piece) // This node has verified and encoded it.
	for _, checkpoint := range piece.Heads {
		page.add(checkpoint, "")
	}
	return page.hasRoom()
}

// ClientNews dates this node's list of forks, if that is read afterwards. It does not set Partial, but isStale says when that is due.
func (l *Ledger) ClientNews() (news api.News, isStale func() bool) {
	d, bulletin := l.env.Directory.Get(), l.Feed.Bulletin()
	news = api.News{AsOf: bulletin.At.UTC().Truncate(time.Second), Withheld: bulletin.Withheld, Edition: d.Edition()}
	return news, func() bool { return bulletin.IsStale() || l.env.Directory.Get() != d }
}

// forks shows what a node that is cut off has, but not that there is none.
func (l *Ledger) forks(_ context.Context, q Question) (any, error) {
	cause := l.Feed.WhyPartial() // The list must be no older than what dates it.
	news, _ := l.ClientNews()
	page := l.pageOfForks(q)
	if q.Values.Get("brief") == "1" {
		page.News = news
	}
	if page.Partial = cause != ""; page.Partial && len(page.Forks) == 0 && q.After == (feed.Key{}) {
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, cause)
	}
	return page, nil
}

func (l *Ledger) pageOfForks(q Question) api.Forks {
	page, size := api.Forks{Forks: []json.RawMessage{}}, 0
	// A piece for each log lets a client check the news without naming the logs that it uses.
	if q.Values.Get("brief") == "1" {
		for _, log := range q.Logs {
			for _, fork := range l.briefForks(log.ID()) {
				page.Forks = append(page.Forks, fork.Dated())
			}
		}
		return page
	}
	l.walkForks(q.Logs, q.After, func(fork Fork) bool {
		page.Forks, size = append(page.Forks, fork.Dated()), size+len(fork.JSON)
		if size >= pageBytes {
			page.Next = hex.EncodeToString(fork.Key[:])
		}
		return page.Next == ""
	})
	return page
}
