package loglist

import (
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
)

func TestAListsDistrustOfAKnownLogIsNamedOrTaken(t *testing.T) {
	for _, c := range []struct {
		base, listed, update, want bool
		note                       string
	}{
		{listed: true, note: "distrust; take that with --update"},
		{listed: true, update: true, want: true, note: "updated"},
		{base: true, update: true, want: true},
		{base: true, listed: true, want: true},
	} {
		base := headtest.NewSigner("log.example").Config()
		listed := base
		base.Distrusted, listed.Distrusted = c.base, c.listed
		var m Merger
		if c.update {
			m.Update = []string{base.Origin}
		}
		m.AddBase([]head.LogConfig{base})
		m.Add(List{Logs: []head.LogConfig{listed}})
		notes := strings.Join(m.Notes, "\n")
		if got := m.Logs()[0].Distrusted; got != c.want || !strings.Contains(notes, c.note) || c.note == "" && notes != "" {
			t.Errorf("%+v: distrusted is %v, with the notes %q", c, got, notes)
		}
	}
}
