package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

var accusation = func() json.RawMessage {
	_, e := evidence.Judge(victim, public, evidence.Link{Proof: history.Proof(10, 20)})
	return must.Get(e.MarshalJSON())
}()

// accusing gives the evidence for every head, whether or not it is part of it.
func accusing(piece json.RawMessage) *relay {
	return &relay{say: func(head.Head) api.Result { return api.Result{Status: api.Durable, Evidence: piece} }}
}

func knowingTheFork() *relay {
	r := honestRelay()
	r.forked = []string{victim.Origin()}
	r.routes = map[string]http.HandlerFunc{"/v1/forks": serving(api.Forks{Forks: []json.RawMessage{accusation}})}
	return r
}

func TestVictimKeepsItsEvidenceForGood(t *testing.T) {
	net := network{"accusing": accusing(accusation), "silent": saying(api.Durable)}
	cfg := config(net.relays("accusing", "silent"), filepath.Join(t.TempDir(), "state"))
	without := cfg
	without.Logs = headtest.Logs(other)
	for round := range 2 {
		c := open(t, cfg, victim)
		o, err := c.Pollinate(t.Context())
		if forks := c.Forks(); !errors.Is(err, client.ErrConflict) || o[0].Cause != client.Conflicts ||
			!bytes.Equal(must.Get(o[0].Conflict.MarshalJSON()), accusation) || len(forks) != 1 || forks[0].Own.ID() != victim.ID() {
			t.Errorf("round %d: %+v, %v", round, o, err)
		}
		c.Close()
		// A save without the log's key must not lose it.
		open(t, without, other.Head(history.Tree(1))).Close()
	}
}

func TestConflictIsReportedOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	net := network{"relay": {say: func(head.Head) api.Result {
		must.Do(os.RemoveAll(dir))
		return api.Result{Status: api.Durable, Evidence: accusation}
	}}}
	o, err := open(t, config(net.relays("relay"), filepath.Join(dir, "state")), victim).Pollinate(t.Context())
	if !errors.Is(err, client.ErrConflict) || !errors.Is(err, os.ErrNotExist) || o[0].Conflict == nil {
		t.Errorf("got %+v, %v", o, err)
	}
}

func TestOnlyAHeadInTheEvidenceConflicts(t *testing.T) {
	forged := bytes.Replace(accusation, []byte(`"size":10`), []byte(`"size":9`), 1)
	for name, test := range map[string]struct {
		piece json.RawMessage
		held  head.Head
		want  error
	}{
		"damaged evidence":       {forged, victim, nil},
		"another head":           {accusation, signer.Head(history.Tree(7)), client.ErrForked},
		"another log, same tree": {accusation, other.Head(victim.Tree()), nil},
	} {
		o, err := open(t, config(network{"relay": accusing(test.piece)}.relays("relay"), ""), test.held).Pollinate(t.Context())
		if !errors.Is(err, test.want) || errors.Is(err, client.ErrConflict) || o[0].Conflict != nil {
			t.Errorf("%s: %+v, %v", name, o, err)
		}
	}
}

func TestRivalsOfOneSizeNeedNoRelayAndThePublicOneIsAcquitted(t *testing.T) {
	net := network{}
	c := open(t, config(net.relays("relay"), ""), victim, signer.Head(history.Tree(10)))
	if _, err := c.Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) || len(c.Forks()) != 2 {
		t.Errorf("got %v, %v", err, c.Forks())
	}
	net["relay"] = honestRelay()
	if _, err := c.Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) || len(c.Forks()) != 1 || c.Forks()[0].Own != victim {
		t.Errorf("got %v, %v", err, c.Forks())
	}
}

func TestNewsOfAForkRevealsNeitherLogNorHead(t *testing.T) {
	for _, test := range []struct {
		held head.Head
		want error
	}{{public, client.ErrForked}, {other.Head(history.Tree(1)), nil}, {victim, client.ErrConflict}} {
		net := network{"relay": knowingTheFork()}
		c := open(t, config(net.relays("relay"), ""))
		for round := range 2 {
			if err := c.Add(test.held); (err != nil) != (round > 0 && test.held.ID() == victim.ID()) {
				t.Errorf("%v: Add gives %v", test.held, err)
			}
			if _, err := c.Pollinate(t.Context()); !errors.Is(err, test.want) {
				t.Errorf("%v: got %v", test.held, err)
			}
		}
		if asked := net["relay"].asked; !slices.Equal(asked, []string{"/v1/forks?brief=1"}) {
			t.Errorf("%v: asked for %q", test.held, asked)
		}
	}
}

func TestIdleClientHearsOfAForkButBelievesNoRumour(t *testing.T) {
	net := network{"relay": honestRelay()}
	net["relay"].forked = []string{public.Origin()}
	net["relay"].routes = map[string]http.HandlerFunc{"/v1/forks": serving(api.Forks{})}
	c := open(t, config(net.relays("relay"), ""), public)
	must.Get(c.Pollinate(t.Context()))
	net["relay"] = knowingTheFork()
	if o, err := c.Pollinate(t.Context()); len(o) > 0 || !errors.Is(err, client.ErrForked) || len(c.Forks()) != 1 {
		t.Errorf("got %+v, %v", o, err)
	}
}

func TestARumourFailsARoundOnlyIfNoRelayGivesItsList(t *testing.T) {
	net := network{"rumouring": honestRelay(), "listing": honestRelay()}
	net["rumouring"].forked = []string{public.Origin()}
	net["listing"].routes = map[string]http.HandlerFunc{"/v1/forks": serving(api.Forks{})}
	if _, err := open(t, config(net.relays("rumouring"), ""), public).Pollinate(t.Context()); err == nil || errors.Is(err, client.ErrForked) {
		t.Errorf("with no list, the round gives %v", err)
	}
	if _, err := open(t, config(net.relays("rumouring", "listing"), ""), public).Pollinate(t.Context()); err != nil {
		t.Errorf("with another relay's list, the round gives %v", err)
	}
	net["rumouring"].forked = []string{other.Config().Origin}
	if _, err := open(t, config(net.relays("rumouring"), ""), public).Pollinate(t.Context()); err != nil {
		t.Errorf("after a rumour of another log, the round gives %v", err)
	}
}

func TestAClientWhoseQueryIsDroppedHearsOfAFork(t *testing.T) {
	r := saying(api.Durable)
	r.routes = knowingTheFork().routes
	if _, err := open(t, config(network{"relay": r}.relays("relay"), ""), signer.Head(history.Tree(7))).Pollinate(t.Context()); !errors.Is(err, client.ErrForked) {
		t.Errorf("the round gives %v", err)
	}
}

func TestOnlyAnAuditorsAnswerMakesAReport(t *testing.T) {
	_, e := evidence.Judge(victim, public, evidence.Link{Proof: history.Proof(10, 20)})
	for answer, want := range map[string]bool{`{"forked": "` + e.Origin() + `"}`: true, "": false, "{}": false, "<p>Sign in": false} {
		relays := network{"auditor": {routes: map[string]http.HandlerFunc{"/v1/evidence": answering(http.StatusOK, answer).broken}}}.relays()
		if err := relays.Report(t.Context(), "http://auditor", e); (err == nil) != want {
			t.Errorf("after %q: %v", answer, err)
		}
	}
}
