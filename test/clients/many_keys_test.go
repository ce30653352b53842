package clients

import (
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestBothClientsKeepTheSameFourOfSixteenSignatures(t *testing.T) {
	config, text, lines := headtest.SignedByMany("log.example/many", history.Tree(5), 16)
	configs, note := []head.LogConfig{config}, text+"\n"+strings.Join(lines, "")
	want := string(must.Get(must.Get(head.NewLogs(configs)).Open([]byte(note))).Bytes())
	inEachEngine(t, func(t *testing.T, js engine) {
		got := call[[]struct{ Heads []string }](t, js, "files", map[string]any{"logs": configs, "cases": []string{note}})
		if len(got) != 1 || strings.Join(got[0].Heads, "") != want {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}
