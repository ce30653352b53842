package loglist

import (
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

// rootWith is a trusted root whose entries of a kind all have one address. Each is a key's name and its validity.
func rootWith(kind string, entries ...[2]string) List {
	var objects []string
	for _, e := range entries {
		objects = append(objects, fmt.Sprintf(`{"baseUrl": "https://log.example", "publicKey": {"rawBytes": %q, "validFor": {%s}}}`, ctKey(e[0]), e[1]))
	}
	return must.Get(Parse("f", fmt.Appendf(nil, `{%q: [%s]}`, kind, strings.Join(objects, ","))))
}

var (
	expired   = [2]string{"expired", `"start": "1990-01-01T00:00:00Z", "end": "1995-01-01T00:00:00Z"`}
	earlier   = [2]string{"earlier", `"start": "1994-01-01T00:00:00Z"`}
	inService = [2]string{"in service", `"start": "1995-01-01T00:00:00Z"`}
	toCome    = [2]string{"to come", `"start": "2995-01-01T00:00:00Z"`}
)

func TestKeysThatShareAnAddressAreNotOneLog(t *testing.T) {
	for kind, count := range map[string]int{"ctlogs": 4, "tlogs": 1} {
		list := rootWith(kind, expired, toCome, earlier, inService, expired)
		logs := must.Get(head.NewLogs(list.Logs))
		for _, c := range list.Logs {
			if len(keysOf(c)) != 1 {
				t.Errorf("%s: %q has %d keys", kind, c.Origin, len(keysOf(c)))
			}
		}
		serving, _ := logs.ByOrigin("log.example")
		if serving.Config().Key != rootWith(kind, inService).Logs[0].Key || serving.Retired {
			t.Errorf("%s: the address went to %+v", kind, serving.Config())
		}
		if len(list.Logs) != count || len(list.Notes) != 4-count {
			t.Errorf("%s: each key needs a log or a note, but there are %d logs and %q", kind, len(list.Logs), list.Notes)
		}
	}
}

func TestNoUpdateGivesACTLogASecondKey(t *testing.T) {
	m := Merger{Update: []string{"log.example"}}
	m.Add(rootWith("ctlogs", earlier))
	m.Add(rootWith("ctlogs", inService))
	if logs := m.Logs(); len(logs) != 1 || len(keysOf(logs[0])) != 1 || !strings.Contains(strings.Join(m.Notes, ""), "several logs") {
		t.Errorf("got %+v and %q", logs, m.Notes)
	}
}

func TestNoUpdateJoinsTwoRekorsAtOneAddress(t *testing.T) {
	m := Merger{Update: []string{"log.example"}}
	m.AddBase(rootWith("tlogs", expired).Logs)
	m.Add(rootWith("tlogs", expired, inService).Ask(t.Context(), Nobody))
	if logs := m.Logs(); len(logs) != 1 || len(keysOf(logs[0])) != 1 {
		t.Errorf("got %+v and %q", logs, m.Notes)
	}
}

func TestACTLogKeepsItsOriginWhenItsAddressGetsAnotherKey(t *testing.T) {
	var renamed error
	for _, c := range rootWith("ctlogs", earlier, inService).Logs {
		if before := rootWith("ctlogs", earlier).Logs[0]; c.Key == before.Key && c.Origin != before.Origin {
			renamed = fmt.Errorf("%q is now %q, so its held heads no longer open", before.Origin, c.Origin)
		}
	}
	knownbug.Expect(t, "K385", renamed)
}

func TestNoUpdateJoinsTwoRekorsThatNameThemselves(t *testing.T) {
	asked := func(published List) List {
		settled := List{selfNamed: map[int]bool{}}
		settled.settle(published, 0, finding{asked: true, logs: []head.LogConfig{published.questions[0].entry(published.Logs[0], "own.example")}})
		return settled
	}
	m := Merger{Update: []string{"own.example"}}
	m.AddBase(asked(rootWith("tlogs", expired)).Logs)
	m.Add(asked(rootWith("tlogs", expired, inService)))
	if logs := m.Logs(); len(logs) != 1 || len(keysOf(logs[0])) != 1 {
		t.Errorf("got %+v and %q", logs, m.Notes)
	}
}
