package intake

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/api"
)

const withPollen = api.PollinatePath + "?pollen=1"

func TestEachHeadGetsItsOwnResult(t *testing.T) {
	r := startRelay(t)
	r.settle(note(1))
	got := r.handIn(note(1), forged(2), strangeLog.Head().Note, note(3), []byte("no checkpoint\n\n"), note(4)).
		want(t, 422, api.Durable, api.BadSignature, api.UnknownKey, api.Durable, api.Malformed, api.Durable)
	if got.Heads[1].Detail == "" {
		t.Error("a refusal has no detail")
	}
	r.wantCalls(t, "Settled", "Settled", "Settled", "Admit 2+1")

	r.handIn(forged(2)).want(t, 422, api.BadSignature)
	r.wantCalls(t) // a visitor without a valid head is no part of a crowd
}

func TestAHeadThatFailsTheLastStepOfItsCheckIsRefusedAndCounted(t *testing.T) {
	r, signer := startRelay(t), headtest.NewSigner("notes.example/almost")
	r.logs.Store(headtest.Logs(signer))
	almost := signer.SignAlmost(head.Tree{N: 2})
	r.handIn(signer.Sign(head.Tree{N: 1}), almost, signer.Sign(head.Tree{N: 3})).want(t, 422, api.Durable, api.BadSignature, api.Durable)
	r.wantCalls(t, "Settled", "Settled", "Admit 2+0")
	for sent := 0; r.handIn(bytes.Repeat(almost, api.MaxHeads)).code != 429; sent += api.MaxHeads {
		if sent > 20*floodBurst {
			t.Fatal("the flood was never refused")
		}
	}
	r.wantCalls(t)
}

func TestUntidyBodiesWorkLikeCleanOnes(t *testing.T) {
	r := startRelay(t)
	body := slices.Concat([]byte("\uFEFF"), note(1), []byte("\n\n"), bytes.TrimSpace(note(2)))
	r.handIn(bytes.ReplaceAll(body, []byte("\n"), []byte("\r\n"))).want(t, 200, api.Durable, api.Durable)
}

func TestOutcomesBecomeResults(t *testing.T) {
	r := startRelay(t)
	r.outcome = func(_ context.Context, h head.Head) Outcome {
		switch h.Size() {
		case 1:
			return Outcome{Status: api.Retry}
		case 900:
			return Outcome{Status: api.Refused, Common: note(900)}
		}
		return Outcome{Status: api.Refused, Common: note(900), Proof: noteLog.Proof(h.Size(), 900)}
	}
	r.setPollen(note(1000))
	got := r.post(withPollen, note(7), note(900)).want(t, 422, api.HeadRate, api.HeadRate)
	if result := got.Heads[0]; result.Common != string(note(900)) || head.CheckConsistency(noteLog.Tree(7), noteLog.Tree(900), result.Proof) != nil {
		t.Errorf("the refusal does not lead to the common head: %+v", result)
	}
	if got.Heads[1].Proof == nil {
		t.Error("an empty proof was left out")
	}
	if got := r.handIn(note(1), forged(2)).want(t, 503, api.Retry, api.BadSignature); got.header.Get("Retry-After") == "" {
		t.Error("no Retry-After")
	}
}

func TestHeadsArePassedOnButNotAcknowledgedBeforeReady(t *testing.T) {
	r := startRelay(t)
	r.settle(note(1))
	r.handIn(note(1)).want(t, 200, api.Durable)
	r.notReady.Store(true)
	r.handIn(note(1), note(2), forged(3)).want(t, 503, api.Retry, api.Retry, api.BadSignature)
	r.wantCalls(t, "Settled", "Visit 1", "Settled", "Admit 1+1")
}

func TestSettledHeadsAreVerifiedOnce(t *testing.T) {
	r := startRelay(t)
	r.settle(note(1), note(2))
	r.handIn(note(1), note(2)).want(t, 200, api.Durable, api.Durable)
	r.wantCalls(t, "Settled", "Settled", "Visit 2")
	r.handIn(note(2), note(1)).want(t, 200, api.Durable, api.Durable)
	r.wantCalls(t, "Visit 2")
}

func TestPendingHeadTakesThePathOfAnUnseenOne(t *testing.T) {
	r := startRelay(t)
	r.setPollen(note(1000))
	first := r.post(withPollen, note(5)).want(t, 200, api.Durable)
	r.wantCalls(t, "Settled", "Admit 1+0", "Prove")
	again := r.post(withPollen, note(5))
	r.wantCalls(t, "Settled", "Admit 1+0", "Prove")
	if !bytes.Equal(first.body, again.body) {
		t.Errorf("unseen: %s\npending: %s", first.body, again.body)
	}
}

func TestBadCopyAndGoodCopyIgnoreEachOther(t *testing.T) {
	r := startRelay(t)
	r.settle(note(1))
	for range 2 {
		r.handIn(forged(1)).want(t, 422, api.BadSignature)
		r.handIn(note(1)).want(t, 200, api.Durable)
	}
}

func TestRemovedLogIsForgotten(t *testing.T) {
	r := startRelay(t)
	r.settle(note(1))
	r.handIn(note(1)).want(t, 200, api.Durable)
	r.logs.Store(logsOf(ctLog))
	r.handIn(note(1)).want(t, 422, api.UnknownKey)
}

func TestPollen(t *testing.T) {
	r := startRelay(t)
	if got := r.do("GET", api.PollenPath, nil).want(t, 200); len(got.body) > 0 {
		t.Errorf("pollen before there is any: %q", got.body)
	}
	notes := [][]byte{withJunk(note(500), 1), ctLog.Head().Note}
	r.setPollen(notes...)
	if got := r.do("GET", api.PollenPath, nil); !bytes.Equal(got.body, slices.Concat(notes...)) {
		t.Errorf("pollen is %q", got.body)
	}
	if got := r.post(withPollen, note(1)); !slices.Equal(got.Pollen, []string{string(notes[0]), string(notes[1])}) {
		t.Errorf("pollen is %q", got.Pollen)
	}
	if got := r.handIn(note(1)); got.Pollen != nil || got.Heads[0].Proof != nil {
		t.Errorf("nobody asked for pollen: %s", got.body)
	}
}

func TestOnlyLinkedHeadsHaveProofs(t *testing.T) {
	r := startRelay(t)
	r.setPollen(note(500))
	fork := noteLog.Fork("victim", 100)
	got := r.post(withPollen, note(77), note(500), note(501), fork.Sign(200).Note, fork.Sign(500).Note, ctLog.Head().Note).
		want(t, 200, repeat(api.Durable, 6)...)
	if err := head.CheckConsistency(noteLog.Tree(77), noteLog.Tree(500), got.Heads[0].Proof); err != nil {
		t.Error(err)
	}
	if proof := got.Heads[1].Proof; proof == nil || len(proof) > 0 {
		t.Errorf("the pollen's own tree has the proof %v, want []", proof)
	}
	for i, result := range got.Heads[2:] {
		if result.Proof != nil {
			t.Errorf("head %d has a proof", i+2)
		}
	}
}

func TestProofsAreBuiltOnceAndFollowThePollen(t *testing.T) {
	r := startRelay(t)
	var notes [][]byte
	for size := range int64(api.MaxHeads) {
		notes = append(notes, note(size+1))
	}
	r.settle(notes...)
	for _, pollenSize := range []int64{500, 600} {
		r.setPollen(note(pollenSize))
		r.post(withPollen, notes...)
		r.takeCalls()
		for i, result := range r.post(withPollen, notes...).want(t, 200, repeat(api.Durable, len(notes))...).Heads {
			if err := head.CheckConsistency(noteLog.Tree(int64(i+1)), noteLog.Tree(pollenSize), result.Proof); err != nil {
				t.Fatalf("size %d to %d: %v", i+1, pollenSize, err)
			}
		}
		r.wantCalls(t, "Visit 256")
	}
}
