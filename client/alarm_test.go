package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestNoEditionEndsAnAlarm(t *testing.T) {
	rekeyed := head.LogConfig{Origin: victim.Origin(), Key: headtest.NewSigner("next").Config().Key}
	for change, listed := range map[string]head.LogConfig{"removed": other.Config(), "rekeyed": rekeyed} {
		for want, held := range map[error]head.Head{client.ErrConflict: victim, client.ErrForked: signer.Head(history.Tree(7))} {
			net := network{"one": accusing(accusation)}
			cfg := pinning(t, net)
			c := open(t, cfg)
			must.Do(c.UseDirectory(must.Get(directory.Sign(edition(1, "key", "one", signer.Config()), keeper)).Bytes()))
			must.Do(c.Add(held))
			for round := range 3 {
				if _, err := c.Pollinate(t.Context()); !errors.Is(err, want) || len(c.Forks()) != 1 {
					t.Errorf("%s, round %d: got %v, want %v", change, round, err, want)
				}
				net["one"] = nodeOf(must.Get(directory.Sign(edition(2, "key", "one", listed), keeper)), "key")
				c.Close()
				c = open(t, cfg)
			}
		}
	}
}

func TestSavedEvidenceIsToldBeforeAnyRound(t *testing.T) {
	cfg := config(network{"relay": accusing(accusation)}.relays("relay"), filepath.Join(t.TempDir(), "state"))
	c := open(t, cfg, victim)
	_, _ = c.Pollinate(t.Context())
	c.Close()
	c = open(t, cfg)
	for name, test := range map[string]struct {
		head      head.Head
		open, add error
	}{
		"the forked head":     {victim, client.ErrConflict, client.ErrConflict},
		"its tree, respelled": {signer.Head(victim.Tree(), "more"), client.ErrConflict, client.ErrConflict},
		"its successor":       {signer.Head(fork.Tree(15)), nil, client.ErrForked},
		"the public side":     {public, nil, client.ErrForked},
		"another log":         {other.Head(victim.Tree()), nil, nil},
	} {
		h, err := c.OpenHeld(t.Context(), test.head.Bytes())
		if added := c.Add(h); !errors.Is(err, test.open) || !errors.Is(added, test.add) {
			t.Errorf("%s: OpenHeld gives %v, and Add %v", name, err, added)
		}
	}
	c.Close()
	if held := open(t, cfg).Held(); len(held) != 5 {
		t.Errorf("only %v are saved", held)
	}
}

func TestEvidenceInStateOfVersion1(t *testing.T) {
	cfg := config(network{"relay": honestRelay()}.relays("relay"), filepath.Join(t.TempDir(), "state"))
	without := cfg
	without.Logs = headtest.Logs(other)
	own := must.Get(json.Marshal(string(victim.Bytes())))
	must.Do(os.WriteFile(cfg.StateFile, fmt.Appendf(nil, `{"version": 1, "rounds": 3, "heads": [{"checkpoint": %s, "rounds": 3}],
		"logs": [%q], "forks": [{"own": %s, "evidence": %s}]}`, own, victim.Origin(), own, accusation), 0o600))
	for i, step := range []struct {
		config client.Config
		want   string
	}{{without, "no known key verifies"}, {cfg, client.ErrConflict.Error()}, {without, client.ErrConflict.Error()}} {
		c := open(t, step.config)
		if _, err := c.Pollinate(t.Context()); err == nil || !strings.Contains(err.Error(), step.want) {
			t.Errorf("step %d: got %v, want %q", i, err, step.want)
		}
		c.Close()
	}
}

func TestNoRoundStartsWhereTheLastDid(t *testing.T) {
	spec, net := edition(1, "key", "", signer.Config()), network{}
	for i, node := range spec.Nodes {
		spec.Nodes[i].URL = "http://" + node.Name
	}
	d := must.Get(directory.Sign(spec, keeper))
	for _, host := range []string{"seed", "a", "b", "c"} {
		net[host] = nodeOf(d, "key")
	}
	for _, own := range [][]string{nil, {"a", "a", "b", "c"}} {
		cfg, last, seen := pinning(t, net), "", map[string]bool{}
		cfg.Relays = net.relays(own...)
		for round := range 40 {
			o, _, err := run(t, cfg)
			if err != nil || o.Relay == last {
				t.Fatalf("with the relays %q, round %d starts at %s after %s: %v", own, round, o.Relay, last, err)
			}
			last, seen[o.Relay] = o.Relay, true
		}
		if len(seen) != 3 {
			t.Errorf("with the relays %q, rounds start only at %v", own, seen)
		}
	}
}

func TestAHeadThatIsAddedUnderTwoKeysKeepsBoth(t *testing.T) {
	second, listed := headtest.NewSigner("next"), signer.Config()
	listed.Keys = []string{second.Config().Key}
	cfg := config(network{}.relays("relay"), "")
	cfg.Logs = must.Get(head.NewLogs([]head.LogConfig{listed}))
	held := open(t, cfg, victim, must.Get(cfg.Logs.Open(second.SignText(string(victim.Text()))))).Held()
	if len(held) != 1 || strings.Count(string(held[0].Head.Bytes()), "— ") != 2 {
		t.Errorf("the client holds %d heads, the first as %q", len(held), held[0].Head.Bytes())
	}
}

// A program may stop at any error from Add, and its heads must still reach a relay.
func TestNewsOfAForkKeepsNoOtherHeadFromItsRound(t *testing.T) {
	net := network{"relay": knowingTheFork()}
	cfg := config(net.relays("relay"), filepath.Join(t.TempDir(), "state"))
	for i, step := range []struct {
		head        head.Head
		want, round error
	}{
		{public, nil, client.ErrForked}, {public, nil, client.ErrForked}, {signer.Head(history.Tree(7)), nil, client.ErrForked},
		{signer.Head(history.Fork(5, 20, "second").Tree(12)), nil, client.ErrForked},
		{signer.Head(victim.Tree(), "more"), client.ErrForked, client.ErrConflict}, {victim, client.ErrConflict, client.ErrConflict},
	} {
		c := open(t, cfg)
		if err := c.Add(step.head); !errors.Is(err, step.want) {
			t.Errorf("step %d: Add gives %v, want %v", i, err, step.want)
		}
		if _, err := c.Pollinate(t.Context()); !errors.Is(err, step.round) || !slices.Contains(net["relay"].got, string(step.head.Bytes())) {
			t.Errorf("step %d: the round gives %v, and the relay has %q", i, err, net["relay"].got)
		}
		c.Close()
	}
}

func TestAnEditionInMidRoundLeavesTheVictimItsConflict(t *testing.T) {
	net := network{"one": accusing(accusation)}
	c := open(t, pinning(t, net))
	must.Do(c.UseDirectory(must.Get(directory.Sign(edition(1, "key", "one", signer.Config()), keeper)).Bytes()))
	must.Do(c.Add(victim))
	accuse := net["one"].say
	net["one"].say = func(h head.Head) api.Result {
		must.Do(c.UseDirectory(must.Get(directory.Sign(edition(2, "key", "one", other.Config()), keeper)).Bytes()))
		return accuse(h)
	}
	if _, err := c.Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) {
		t.Errorf("got %v", err)
	}
}

func TestADistrustIsToldOnceAcrossRestarts(t *testing.T) {
	listed := signer.Config()
	listed.Distrusted = true
	cfg := pinning(t, network{"one": nodeOf(must.Get(directory.Sign(edition(2, "key", "one", listed), keeper)), "key")})
	c := open(t, cfg)
	must.Do(c.UseDirectory(must.Get(directory.Sign(edition(1, "key", "one", signer.Config()), keeper)).Bytes()))
	must.Do(c.Add(signer.Head(history.Tree(30))))
	must.Do(c.Refresh(t.Context()))
	for _, want := range []error{client.ErrDistrusted, nil} {
		c.Close()
		c = open(t, cfg)
		if _, err := c.Pollinate(t.Context()); !errors.Is(err, want) || len(c.Held()) != 1 {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
