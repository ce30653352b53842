package intake

import (
	"bytes"
	"context"
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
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
	r.wantCalls(t, "Admit 1 0 0 3 0 4")

	r.handIn(forged(2)).want(t, 422, api.BadSignature)
	r.wantCalls(t) // a visitor without a valid head is no part of a crowd
}

func TestAHeadThatFailsTheLastStepOfItsCheckIsRefusedAndCounted(t *testing.T) {
	r, signer := startRelay(t), headtest.NewSigner("notes.example/almost")
	r.logs.Store(headtest.Logs(signer))
	almost := signer.SignAlmost(head.Tree{N: 2})
	r.handIn(signer.Sign(head.Tree{N: 1}), almost, signer.Sign(head.Tree{N: 3})).want(t, 422, api.Durable, api.BadSignature, api.Durable)
	r.wantCalls(t, "Admit 1 0 3")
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
	if got := r.handIn(note(1)); got.Pollen != nil || got.Ticket != "" || got.Heads[0].Proof != nil {
		t.Errorf("nobody asked for pollen: %s", got.body)
	}
}

func TestOnlyTheTableSparesASignatureCheck(t *testing.T) {
	r := startRelay(t)
	r.settle(note(1))
	for round := 1; round <= 3; round++ {
		r.handIn(note(1), withJunk(note(1), 7), note(2)).want(t, 200, repeat(api.Durable, 3)...)
		if got := r.verified(); got != 2*round {
			t.Fatalf("%d checks after %d hand-ins: each has two heads that no earlier one may speed up", got, round)
		}
	}
}

func TestAnswersAreWhatEncodingJSONWrites(t *testing.T) {
	r := startRelay(t)
	evidence := json.RawMessage(`{"origin":"a"}`)
	results := []api.Result{
		{Status: api.Durable}, {Status: api.Retry}, {Status: api.Durable, Proof: head.Proof{}},
		{Status: api.Durable, Proof: noteLog.Proof(7, 900)}, {Status: api.Durable, OverBudget: true}, {Status: api.Durable, Evidence: evidence},
		{Status: api.Refused, Reason: api.HeadRate, Common: string(note(900)), Proof: head.Proof{}},
	}
	r.outcome = func(_ context.Context, h head.Head) api.Result { return results[h.Size()-1] }
	r.pollen.Store(&Pollen{Grains: []Grain{{Head: must.Get(r.Logs().Open(ctLog.Head().Note)), Note: []byte("a\n")}}, Forked: []string{`"x"`}})
	got := r.post(withPollen, note(1), note(2), note(3), note(4), note(5), note(6), note(7))
	want := must.Get(json.Marshal(api.Answer{Heads: results, Pollen: []string{"a\n"}, Forked: []string{`"x"`}, Ticket: "T"}))
	if got.code != 503 || got.header.Get("Retry-After") == "" || string(got.body) != string(want)+"\n" {
		t.Errorf("got %d %s\nwant %s", got.code, got.body, want)
	}
	if got := r.handIn(note(7)).want(t, 422, api.HeadRate); got.Forked != nil {
		t.Errorf("nobody asked for news: %s", got.body)
	}
}

func TestCollect(t *testing.T) {
	r := startRelay(t)
	want := api.Collection{Heads: []api.Collected{
		{State: api.Waiting}, {State: api.Held}, {State: api.Conflicting, Evidence: json.RawMessage(`{"a":1}`)},
		{State: api.Consistent, Common: string(note(9)), Proof: noteLog.Proof(7, 9)},
		{State: api.Consistent, Common: "a \"b\" \\ \t é\n", Proof: head.Proof{}},
		{State: api.Consistent, Reason: api.HeadRate, Common: string(note(9)), Proof: head.Proof{}},
	}}
	r.mu.Lock()
	r.tickets = map[string][]api.Collected{"T": want.Heads}
	r.mu.Unlock()
	var got api.Collection
	if reply := r.post(api.CollectPath, []byte("T\n")); reply.code != 200 || json.Unmarshal(reply.body, &got) != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %d %s", reply.code, reply.body)
	}
	r.post(api.CollectPath, []byte("U")).want(t, 404)
	r.post(api.CollectPath).want(t, 400)
	r.do("GET", api.CollectPath, nil).want(t, 405)
}
