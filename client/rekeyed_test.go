package client_test

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

// roundAfterANewKey accuses a bystander's true head for want of a proof, and then lists only a new key of its log.
func roundAfterANewKey(t *testing.T, signedByBoth bool, more ...head.Tree) error {
	rekeyed := headtest.NewCosigningLog(public.Origin(), public.Origin())
	_, newLine, _ := rekeyed.Sign(public.Tree(), time.Now())
	both, held := append(signer.Sign(public.Tree()), newLine...), public
	if signedByBoth {
		held = must.Get(headtest.Logs(signer).OpenHeld(both))
	}
	path := filepath.Join(t.TempDir(), "state")
	unsure := ticketing(collected(api.Collected{State: api.Waiting}))
	unsure.forked, unsure.routes["/v1/forks"] = []string{public.Origin()}, knowingTheFork().routes["/v1/forks"]
	before := open(t, config(network{"relay": unsure}.relays("relay"), path), held)
	if _, err := before.Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("without a proof, the round gives %v", err)
	}
	must.Do(before.Close())

	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: public.Origin(), Key: rekeyed.Ed25519Key}}))
	verdict := api.Collected{State: api.Consistent, Common: cosigned(must.Get(logs.Open(both)), auditorA, auditorB)}
	var heads []head.Head
	for _, tree := range more {
		_, line, _ := rekeyed.Sign(tree, time.Now())
		heads, verdict.Proof = append(heads, must.Get(logs.Open(append(signer.Sign(tree), line...)))), history.Proof(tree.N, public.Size())
	}
	proving := ticketing(collected(verdict))
	proving.broken = func(w http.ResponseWriter, _ *http.Request) { // The usual relay knows only the old key.
		_, _ = w.Write([]byte(`{"heads": [{"status": "durable"}], "ticket": "ticket"}`))
	}
	cfg := config(network{"relay": proving}.relays("relay"), path)
	cfg.Logs = logs
	after := open(t, cfg)
	for _, h := range heads {
		must.Do(after.Carry(h))
	}
	_, err := after.Pollinate(t.Context())
	return err
}

func TestAHeadThatIsProvenUnderANewKeyConflictsNoMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if err := roundAfterANewKey(t, true); errors.Is(err, client.ErrConflict) || !errors.Is(err, client.ErrForked) {
			t.Errorf("the round gives %v", err)
		}
	})
}

func TestATreeThatAQuorumCosignsUnderANewKeyConflictsNoMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if err := roundAfterANewKey(t, false, history.Tree(7)); errors.Is(err, client.ErrConflict) || !errors.Is(err, client.ErrForked) {
			t.Errorf("the round gives %v", err)
		}
	})
}

func TestATrueHeadUnderAnUnlistedKeyConflictsNoMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var symptom error
		if err := roundAfterANewKey(t, false); errors.Is(err, client.ErrConflict) {
			symptom = err
		}
		knownbug.Expect(t, "K572", symptom)
	})
}
