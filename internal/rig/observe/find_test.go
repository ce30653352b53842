package observe

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestTheSweepTellsAMissFromNoAnswer(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "example.com/ct", API: simlog.StaticCT, Size: 9})
	sought, twin := log.Head(), log.Tag(simlog.TagTimestamp, log.Head(), 1)
	resigned := log.Tag(simlog.TagSignature, sought, 1)
	for name, c := range map[string]struct {
		answer page
		want   []bool
	}{
		"other signature bytes":     {page{Heads: []listed{{Checkpoint: string(resigned.Note)}}}, []bool{true}},
		"another head of that tree": {page{Heads: []listed{{Checkpoint: string(twin.Note)}}}, []bool{false}},
		"a home is silent":          {page{Heads: []listed{{Checkpoint: string(twin.Note)}}, Partial: true}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(c.answer) }))
			down := httptest.NewServer(http.NotFoundHandler())
			defer up.Close()
			defer down.Close()
			dir := t.TempDir()
			w, err := record.Create(dir)
			if err != nil {
				t.Fatal(err)
			}
			o := New(w, Config{Lookups: []record.Node{{Name: "up", URL: up.URL}, {Name: "down", URL: down.URL}}})
			o.Find(sought.Note)
			o.Sweep(t.Context())
			if err := w.Close(); err != nil {
				t.Fatal(err)
			}
			facts, err := record.Read(dir)
			if err != nil || len(facts.Lookups) != len(c.want) || len(c.want) > 0 && facts.Lookups[0].Found != c.want[0] {
				t.Errorf("got %+v (%v), want %v", facts.Lookups, err, c.want)
			}
		})
	}
}

// observeFolding returns the record of an observer that has one auditor for each handler.
func observeFolding(t *testing.T, play func(*Observer), auditors ...http.HandlerFunc) *record.Record {
	t.Helper()
	var nodes []record.Node
	for _, handler := range auditors {
		server := httptest.NewServer(handler)
		defer server.Close()
		nodes = append(nodes, record.Node{Name: server.URL, Role: record.Auditor, URL: server.URL})
	}
	dir := t.TempDir()
	w, err := record.Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	play(New(w, Config{Nodes: nodes, Lookups: nodes, Window: time.Minute}))
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	facts, err := record.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	return facts
}

func TestEveryAuditorIsAskedForTheRootOfAHeadThatIsGone(t *testing.T) {
	h := simlog.New(simlog.Config{Origin: "example.com/log", Size: 9}).Head()
	for name, see := range map[string]func(*Observer){
		"sought":    func(o *Observer) { o.Find(h.Note) },
		"on a feed": func(o *Observer) { o.watchers[0].pollFeed(t.Context()) },
	} {
		t.Run(name, func(t *testing.T) {
			var folded atomic.Bool
			other := func(w http.ResponseWriter, _ *http.Request) {
				var p page
				if !folded.Load() {
					p.Heads = []listed{{string(h.Note), "unresolved"}}
				}
				_ = json.NewEncoder(w).Encode(p)
			}
			home := func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(page{Root: h.Root[:]}) }
			roots := observeFolding(t, func(o *Observer) {
				see(o)
				folded.Store(true)
				o.Sweep(t.Context())
			}, other, other, other, home).Roots
			if len(roots) != 1 || roots[0].Size != 9 || simlog.Hash(roots[0].Hash) != h.Root {
				t.Errorf("got %+v", roots)
			}
		})
	}
}

// lacking is an auditor without heads, which hangs for a while.
type lacking struct{ hangsFrom, hangsTo time.Time }

func (a lacking) RoundTrip(r *http.Request) (*http.Response, error) {
	if now := time.Now(); now.After(a.hangsFrom) && !sleepUntil(r.Context(), a.hangsTo) {
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	_, err := w.WriteString("{}")
	return w.Result(), err
}

func TestTheRecordSaysForHowLongNoLookUpWasAnswered(t *testing.T) {
	const window = 15 * time.Second
	h := simlog.New(simlog.Config{Origin: "example.com/log", Size: 9}).Head()
	for _, hang := range []time.Duration{0, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			dir, from := t.TempDir(), time.Now().Add(10*time.Second)
			w := must.Get(record.Create(dir))
			o := New(w, Config{
				Lookups: []record.Node{{Name: "auditor", URL: "http://auditor.test"}}, Window: window,
				Client: &http.Client{Transport: lacking{from, from.Add(hang)}},
			})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			o.Find(h.Note)
			o.Run(ctx)
			o.Sweep(t.Context())
			must.Do(w.Close())
			if got := must.Get(record.Read(dir)).Lookups; len(got) != 1 || got[0].Unwatched < hang || got[0].Unwatched > hang+window/2 {
				t.Errorf("after a hang of %v, got %+v", hang, got)
			}
		})
	}
}
