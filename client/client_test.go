package client_test

import (
	"encoding/json"
	"errors"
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
)

var victim = signer.Head(fork.Tree(10))

func TestOnlyProvenHeadsAreLetGo(t *testing.T) {
	ahead := signer.Head(history.Tree(21))
	net := network{"relay": honestRelay()}
	c := open(t, config(net.relays("relay"), ""),
		victim, ahead, public, public, signer.Head(public.Tree(), "tag"), signer.Head(history.Tree(0)), signer.Head(history.Tree(8)))
	outcomes := must.Get(c.Pollinate(t.Context()))
	for _, o := range outcomes {
		kept := o.Head == victim || o.Head == ahead
		if o.Status != client.Durable || o.CoveredBy.IsZero() != kept {
			t.Errorf("%v: %+v", o.Head, o)
		}
	}
	if len(outcomes) != 6 || len(c.Held()) != 2 {
		t.Errorf("%d outcomes, still held: %v", len(outcomes), c.Held())
	}
}

func TestTagIsDroppedForACosignedCommonHead(t *testing.T) {
	net := network{"relay": {say: func(head.Head) api.Result {
		return api.Result{Status: api.Refused, Reason: api.HeadRate, Common: cosigned(public, auditorA, auditorB), Proof: history.Proof(7, 20)}
	}}}
	c := open(t, config(net.relays("relay"), ""), signer.Head(history.Tree(7), "tag"))
	if o := must.Get(c.Pollinate(t.Context()))[0]; o.CoveredBy.ID() != public.ID() || len(c.Held()) > 0 {
		t.Errorf("got %+v", o)
	}
}

// The lying relay works with the log, so it has valid heads and proofs of the hidden branch.
func TestLyingRelayCannotTakeTheEvidence(t *testing.T) {
	hidden, hiddenProof := signer.Head(fork.Tree(20)), fork.Proof(10, 20)
	outsider, _ := headtest.NewCosigner("outsider")
	vouched := cosigned(public, auditorA, auditorB)
	for name, lie := range map[string]struct {
		note  string
		proof head.Proof
	}{
		"its word alone":        {"", head.Proof{}},
		"no cosignature":        {cosigned(hidden), hiddenProof},
		"its own head":          {cosigned(victim), head.Proof{}},
		"one auditor twice":     {cosigned(hidden, auditorA, auditorA, outsider), hiddenProof},
		"borrowed cosignatures": {string(hidden.Bytes()) + vouched[len(public.Bytes()):], hiddenProof},
		"another log":           {cosigned(other.Head(hidden.Tree()), auditorA, auditorB), hiddenProof},
		"the public proof":      {vouched, history.Proof(10, 20)},
		"an empty proof":        {vouched, head.Proof{}},
		"a common ancestor":     {cosigned(signer.Head(history.Tree(3)), auditorA, auditorB), fork.Proof(3, 10)},
	} {
		for _, status := range []string{api.Durable, api.Refused, api.Retry} {
			net := network{"honest": honestRelay(), "liar": {pollen: []string{lie.note}, say: func(head.Head) api.Result {
				return api.Result{Status: status, Reason: api.HeadRate, Common: lie.note, Proof: lie.proof}
			}}}
			c := open(t, config(net.relays("liar", "honest"), ""), victim)
			// The public proof leads from another root, which is evidence.
			if _, err := c.Pollinate(t.Context()); errors.Is(err, client.ErrConflict) != (name == "the public proof") || err != nil && name != "the public proof" {
				t.Errorf("%s, %s: %v", name, status, err)
			}
			if passedOn := len(net["honest"].got) > 0; passedOn != (status != api.Durable) {
				t.Errorf("%s, %s: passed on in the first round = %v", name, status, passedOn)
			}
			_, _ = c.Pollinate(t.Context())
			if len(c.Held()) != 1 || !slices.Contains(net["honest"].got, string(victim.Bytes())) {
				t.Errorf("%s, %s: the evidence was lost", name, status)
			}
		}
	}
}

// A head that everybody refuses takes each round through all relays. That must
// not bring every round back to the same first one.
func TestRefusedHeadDoesNotPinTheOthers(t *testing.T) {
	say := func(h head.Head) api.Result {
		if h.Origin() != victim.Origin() {
			return api.Result{Status: api.Refused}
		}
		return api.Result{Status: api.Durable}
	}
	net := network{"liar": {say: say}, "honest": {say: say}}
	c := open(t, config(net.relays("liar", "honest"), ""), victim, other.Head(history.Tree(1)))
	for range 2 {
		if _, err := c.Pollinate(t.Context()); err == nil {
			t.Error("a head that no relay took was not reported")
		}
	}
	if !slices.Contains(net["honest"].got, string(victim.Bytes())) {
		t.Error("the evidence never reached the second relay")
	}
}

func TestOnlyOwnCanonicalHeadsAreHandedIn(t *testing.T) {
	net := network{"relay": honestRelay()}
	marked := must.Get(logs.Open([]byte(cosigned(victim, auditorA))))
	c := open(t, config(net.relays("relay"), ""), marked, signer.Head(history.Tree(5)))
	must.Get(c.Pollinate(t.Context()))
	net["relay"].got = nil
	must.Get(c.Pollinate(t.Context()))
	if got := net["relay"].got; !slices.Equal(got, []string{string(victim.Bytes())}) {
		t.Errorf("the second round handed in %q", got)
	}
}

func TestRoundsRotateAcrossRestarts(t *testing.T) {
	net := network{"a": saying(api.Durable), "b": saying(api.Durable), "c": saying(api.Durable)}
	cfg := config(net.relays("a", "b", "c"), filepath.Join(t.TempDir(), "state"))
	open(t, cfg, victim).Close()
	for round, want := range cfg.Relays.URLs {
		c := open(t, cfg)
		if _, err := client.Open(cfg); !errors.Is(err, client.ErrLocked) {
			t.Errorf("a second client got %v", err)
		}
		if o := must.Get(c.Pollinate(t.Context()))[0]; o.Relay != want || o.Rounds != round+1 || o.Head.ID() != victim.ID() {
			t.Errorf("round %d: %+v", round, o)
		}
		if c.Close(); !errors.Is(c.Add(public), client.ErrClosed) {
			t.Error("a closed client wrote to a file that it no longer locks")
		}
	}
	if mode := must.Get(os.Stat(cfg.StateFile)).Mode(); mode.Perm() != 0o600 {
		t.Errorf("the state file has mode %v", mode)
	}
}

func TestHeadsOutliveTheirKeysAbsence(t *testing.T) {
	cfg := config(network{}.relays("relay"), filepath.Join(t.TempDir(), "state"))
	open(t, cfg, victim).Close()
	without := cfg
	without.Logs = headtest.Logs(other)
	c := open(t, without, other.Head(history.Tree(1)))
	if c.SetAside() != 1 || len(c.Held()) != 1 {
		t.Errorf("%d set aside, held: %v", c.SetAside(), c.Held())
	}
	c.Close()
	if held := open(t, cfg).Held(); len(held) != 2 {
		t.Errorf("held: %v", held)
	}
}

func TestFullClientDropsAndRefusesNothing(t *testing.T) {
	net := network{"relay": saying(api.Durable)}
	c := open(t, config(net.relays("relay"), ""))
	for size := range int64(client.DefaultHeadsPerLog) {
		must.Do(c.Add(signer.Head(history.Tree(30 + size))))
	}
	must.Get(c.Pollinate(t.Context()))
	must.Do(c.Add(victim))
	_, err := c.Pollinate(t.Context())
	if !errors.Is(err, client.ErrFull) || len(c.Held()) != client.DefaultHeadsPerLog+1 || !slices.Contains(net["relay"].got, string(victim.Bytes())) {
		t.Errorf("got %v with %d heads held", err, len(c.Held()))
	}
}

// The file is as the first release wrote it.
func TestReleasedStateOpensWhole(t *testing.T) {
	cfg := config(network{"relay": honestRelay()}.relays("relay"), filepath.Join(t.TempDir(), "state"))
	checkpoint := must.Get(json.Marshal(string(victim.Bytes())))
	must.Do(os.WriteFile(cfg.StateFile, []byte(`{"version": 1, "rounds": 12, "heads": [{"checkpoint": `+string(checkpoint)+`, "rounds": 2}]}`), 0o600))
	if o := must.Get(open(t, cfg).Pollinate(t.Context())); len(o) != 1 || o[0].Head.ID() != victim.ID() || o[0].Rounds != 3 {
		t.Errorf("got %+v", o)
	}
}

func TestUnreadableStateIsLeftAlone(t *testing.T) {
	cfg := config(network{}.relays("relay"), filepath.Join(t.TempDir(), "state"))
	for content, want := range map[string]string{`{"version": 1, "heads": [`: "damaged", `{"name": "x"}`: "damaged", `{"version": 3}`: "version 3"} {
		must.Get(0, os.WriteFile(cfg.StateFile, []byte(content), 0o600))
		if _, err := client.Open(cfg); err == nil || !strings.Contains(err.Error(), want) || string(must.Get(os.ReadFile(cfg.StateFile))) != content {
			t.Errorf("%s: got %v", content, err)
		}
	}
}

func TestLinkedStateFileStaysOneFile(t *testing.T) {
	dir, relays := t.TempDir(), network{}.relays("relay")
	target, link := filepath.Join(dir, "state"), filepath.Join(dir, "link")
	must.Do(open(t, config(relays, target), public).Close())
	must.Do(os.Symlink("state", link))
	linked := open(t, config(relays, link), victim)
	if _, err := client.Open(config(relays, target)); !errors.Is(err, client.ErrLocked) {
		t.Errorf("a second client got %v", err)
	}
	must.Do(linked.Close())
	if held := open(t, config(relays, target)).Held(); len(held) != 2 {
		t.Errorf("the file behind the link holds %v", held)
	}
}

// A save would put a plain file in the place of a device such as /dev/null.
func TestStateFileMustBeAPlainFile(t *testing.T) {
	if _, err := client.Open(config(network{}.relays("relay"), t.TempDir())); err == nil || !strings.Contains(err.Error(), "not a plain file") {
		t.Errorf("got %v", err)
	}
}

func TestFailedWriteIsReported(t *testing.T) {
	dir := t.TempDir()
	c := open(t, config(network{}.relays("relay"), filepath.Join(dir, "state")))
	must.Get(0, os.RemoveAll(dir))
	for range 2 {
		if err := c.Add(victim); err == nil {
			t.Error("a head that is not on disk was said to be")
		}
	}
	must.Do(os.Mkdir(dir, 0o700))
	must.Do(errors.Join(c.Add(victim), c.Close()))
	if held := open(t, config(network{}.relays("relay"), filepath.Join(dir, "state"))).Held(); len(held) != 1 {
		t.Errorf("once it could be written, the file holds %v", held)
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(string(must.Get(json.Marshal(api.Answer{
		Heads:  []api.Result{{Status: api.Durable, Proof: history.Proof(10, 20)}},
		Pollen: honestRelay().pollen,
	}))))
	f.Fuzz(func(t *testing.T, answer string) {
		c := open(t, config(network{"relay": answering(200, answer)}.relays("relay"), ""), victim)
		if outcomes, _ := c.Pollinate(t.Context()); len(outcomes) != 1 || len(c.Held()) != 1 {
			t.Fatal("the evidence was lost")
		}
	})
}

func FuzzStateFile(f *testing.F) {
	f.Add([]byte(`{"version": 1, "rounds": 3, "heads": [{"checkpoint": ` + string(must.Get(json.Marshal(cosigned(victim)))) + `}]}`))
	cfg := config(network{}.relays("relay"), filepath.Join(f.TempDir(), "state"))
	f.Fuzz(func(t *testing.T, content []byte) {
		must.Get(0, os.WriteFile(cfg.StateFile, content, 0o600))
		c, err := client.Open(cfg)
		if err != nil {
			return
		}
		defer c.Close()
		for _, held := range c.Held() {
			if held.Head.ID() != victim.ID() {
				t.Fatalf("holds %v, which was never signed", held.Head)
			}
		}
	})
}
