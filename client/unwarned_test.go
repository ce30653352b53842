package client_test

import (
	"errors"
	"fmt"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAClientHearsOfAForkWhoseLogWasRemovedBetweenItsRounds(t *testing.T) {
	roundUnder := func(listed head.LogConfig) error {
		node, knowing := nodeOf(must.Get(directory.Sign(edition(2, "key", "one", listed), keeper)), "key"), knowingTheFork()
		node.forked, node.routes["/v1/forks"] = knowing.forked, knowing.routes["/v1/forks"]
		c := open(t, pinning(t, network{"one": node}))
		must.Do(c.UseDirectory(must.Get(directory.Sign(edition(1, "key", "one", signer.Config()), keeper)).Bytes()))
		must.Do(c.Add(victim))
		must.Do(c.Refresh(t.Context()))
		_, err := c.Pollinate(t.Context())
		return err
	}
	if err := roundUnder(signer.Config()); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("while the log is listed, the round gives %v", err)
	}
	var symptom error
	if err := roundUnder(other.Config()); !errors.Is(err, client.ErrConflict) {
		symptom = fmt.Errorf("the victim hears of no fork; its round gives %q", fmt.Sprint(err))
	}
	knownbug.Expect(t, "K72", symptom)
}

func TestAddWarnsABystanderOfALaterHeadOfTheHiddenBranch(t *testing.T) {
	c := open(t, config(network{"relay": knowingTheFork()}.relays("relay"), ""), public)
	if _, err := c.Pollinate(t.Context()); !errors.Is(err, client.ErrForked) {
		t.Fatalf("the round gives %v", err)
	}
	var symptom error
	if err := c.Add(signer.Head(fork.Tree(15))); err == nil {
		symptom = errors.New("the head is added with no error")
	} else if !errors.Is(err, client.ErrForked) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "K73", symptom)
}

func TestAQuorumThatCosignsAHiddenBranchCannotTakeAVictimsHead(t *testing.T) {
	net := network{"honest": honestRelay(), "colluding": {
		pollen: []string{cosigned(signer.Head(fork.Tree(20)), auditorA, auditorB)},
		say:    func(h head.Head) api.Result { return api.Result{Status: api.Durable, Proof: fork.Proof(h.Size(), 20)} },
	}}
	c := open(t, config(net.relays("colluding", "honest"), ""), victim)
	must.Get(c.Pollinate(t.Context()))
	if len(net["colluding"].got) == 0 {
		t.Fatal("the first round did not reach the colluding relay")
	}
	var symptom error
	if _, err := c.Pollinate(t.Context()); err == nil && len(c.Held()) == 0 && len(net["honest"].got) == 0 {
		symptom = errors.New("the client has let go, and no head of the branch reaches an honest relay")
	}
	knownbug.Expect(t, "K212", symptom)
}

func TestAFormerKeepersKeyConvincesNoClientThatCanReachTheHandOver(t *testing.T) {
	next, nextPublic := keyOf("next keeper")
	first := must.Get(directory.Sign(edition(1, "key", "honest", signer.Config()), keeper))
	handedOver := must.Get(directory.Sign(must.Get(first.HandOver(keeper, nextPublic)), next))
	stolen := must.Get(directory.Sign(edition(9, "thief", "thief", signer.Config()), keeper))
	c := open(t, pinning(t, network{"seed": nodeOf(handedOver, "key"), "honest": nodeOf(handedOver, "key"), "thief": nodeOf(stolen, "thief")}))
	must.Do(c.UseDirectory(first.Bytes()))
	_ = c.UseDirectory(stolen.Bytes()) // It may refuse this at once, or give it up at the refresh.
	must.Do(c.Refresh(t.Context()))
	var symptom error
	if c.Serial() == stolen.Serial() {
		symptom = errors.New("the client stays with the thief's edition")
	} else if c.Serial() != handedOver.Serial() {
		t.Fatalf("the client has edition %d", c.Serial())
	}
	knownbug.Expect(t, "K209", symptom)
}

func TestAHeadUnderANewKeyOpensThoughAllRelaysHaveAnOldDirectory(t *testing.T) {
	old := must.Get(directory.Sign(edition(1, "key", "one", signer.Config()), keeper))
	latest := must.Get(directory.Sign(edition(2, "key", "one", other.Config()), keeper))
	c := open(t, pinning(t, network{"one": nodeOf(old, "key"), "seed": nodeOf(latest, "key")}))
	must.Do(c.UseDirectory(old.Bytes()))
	note := other.Sign(history.Tree(5))
	_, refusal := c.OpenHeld(t.Context(), note)
	knownbug.Expect(t, "K216", refusal)
	must.Do(c.UseDirectory(latest.Bytes()))
	must.Get(c.OpenHeld(t.Context(), note))
}

func TestTheStateStaysSmallWhileALogWithholds(t *testing.T) {
	cfg := config(network{"relay": saying(api.Durable)}.relays("relay"), "")
	cfg.HeadsPerLog = 4
	c := open(t, cfg)
	for size := range int64(3 * cfg.HeadsPerLog) {
		must.Do(c.Add(signer.Head(history.Tree(1 + size))))
		if _, err := c.Pollinate(t.Context()); err != nil && !errors.Is(err, client.ErrFull) {
			t.Fatal(err)
		}
	}
	var symptom error
	if held := len(c.Held()); held > cfg.HeadsPerLog {
		symptom = fmt.Errorf("the client holds %d heads, one more for each that it was given", held)
	}
	knownbug.Expect(t, "K202", symptom)
}
