package observe

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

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
