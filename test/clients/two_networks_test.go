package clients

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"testing"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestJavaScriptClientsOfTwoNetworksMayShareAStorage(t *testing.T) {
	one := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	other := scriptedEdition(t, nodedir.NewKey(), 1, headtest.NewSigner("other.example").Config(), nil)
	got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
		const [one, other, note] = %s, storage = { getItem: () => storage.kept, setItem: (_, value) => (storage.kept = value) };
		await new Client({ ...one, storage }).add(note);
		console.log(await new Client({ ...other, storage }).pollinate().then(() => 0, (error) => error.setAside.length));`,
		must.Get(json.Marshal([]any{one, other, string(signer.Sign(history.Tree(5)))}))))
	var symptom error
	if got != "0" {
		symptom = errors.New("a round tells that the other network's head is set aside")
	}
	knownbug.Expect(t, "K743", symptom)
}

func TestJavaScriptClientsOfTwoNetworksKeepTheirOwnDirectoriesAndTurns(t *testing.T) {
	var mu sync.Mutex
	var asked []string
	take := func(relay string) api.Result {
		mu.Lock()
		defer mu.Unlock()
		asked = append(asked, relay)
		return api.Result{Status: api.Durable}
	}
	keeper, stranger := nodedir.NewKey(), headtest.NewSigner("other.example")
	one, unlisting := scriptedEdition(t, keeper, 1, signer.Config(), take), scriptedEdition(t, keeper, 2, headtest.NewSigner("third.example").Config(), nil)
	one["relays"] = []any{one["directory"], scriptedEdition(t, keeper, 1, signer.Config(), take)["directory"]}
	unlisting["relays"] = []any{unlisting["directory"]}
	other := scriptedEdition(t, nodedir.NewKey(), 1, stranger.Config(), func(string) api.Result { return api.Result{Status: api.Durable} })
	got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
		const [networks, notes, unlisting] = %s, storage = { getItem: () => storage.kept, setItem: (_, value) => (storage.kept = value) };
		const clients = networks.map((options) => new Client({ ...options, storage, timeout: 60_000 }));
		const round = (client) => client.pollinate().then(({ length }) => length, (error) => error.setAside?.map((note) => note.split("\n")[0]).join() ?? error.name);
		await Promise.all(clients.map((client) => client.refresh()));
		await Promise.all(clients.map((client, i) => client.add(notes[i])));
		for (let i = 0; i < 2; i++) console.log(...(await Promise.all(clients.map(round))));
		console.log(await round(new Client({ ...unlisting, storage, timeout: 60_000 })));`,
		must.Get(json.Marshal([]any{[]any{one, other}, []string{string(signer.Sign(history.Tree(5))), string(stranger.Sign(history.Tree(5)))}, unlisting}))))
	mu.Lock()
	defer mu.Unlock()
	if got != "1 1\n1 1\nlog.example" || len(asked) != 2 || asked[0] == asked[1] {
		t.Errorf("the rounds give %q, and the first network's start at %q", got, asked)
	}
}

// setAsideAfter adds a head, runs the steps, and says how many heads two rounds call set aside under an edition without its log.
func setAsideAfter(t *testing.T, steps string) string {
	t.Helper()
	keeper := nodedir.NewKey()
	one, unlisting := scriptedEdition(t, keeper, 1, signer.Config(), nil), scriptedEdition(t, keeper, 2, headtest.NewSigner("third.example").Config(), nil)
	unlisting["relays"] = []any{unlisting["directory"]}
	other := scriptedEdition(t, nodedir.NewKey(), 1, headtest.NewSigner("other.example").Config(), nil)
	return runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
		const [one, other, unlisting, note] = %s, storage = { getItem: () => storage.kept, setItem: (_, value) => (storage.kept = value) };
		const client = (options) => new Client({ ...options, storage, timeout: 60_000 });
		const round = (options) => client(options).pollinate().then(() => 0, (error) => error.setAside.length);
		await client(one).add(note);
		%s
		console.log(await round(unlisting), await round(unlisting));`,
		must.Get(json.Marshal([]any{one, other, unlisting, string(signer.Sign(history.Tree(5)))})), steps))
}

func TestAnotherNetworksRoundDoesNotUseUpTheNewsThatAHeadIsSetAside(t *testing.T) {
	if got := setAsideAfter(t, "await round(other);"); got != "1 0" {
		t.Errorf("two rounds tell of %s heads that are set aside, want 1 0", got)
	}
}

func TestTheHeadsOwnNetworkTellsThatItIsSetAsideAfterAnother(t *testing.T) {
	var symptom error
	if got := setAsideAfter(t, "await client(unlisting).refresh(unlisting.relays); await round(other);"); got == "0 0" {
		symptom = errors.New("only the other network has told that the head is set aside")
	} else if got != "1 0" {
		t.Errorf("two rounds tell of %s heads that are set aside", got)
	}
	knownbug.Expect(t, "K932", symptom)
}
