package clients

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestInJavaScriptAForkHidesNoOtherNews(t *testing.T) {
	keeper := nodedir.NewKey()
	_, strangers := forkAt(10)
	tell := func(string) api.Result { return api.Result{Status: api.Durable, Evidence: strangers} }
	before := scriptedEdition(t, keeper, 1, signer.Config(), tell)
	after := scriptedEdition(t, keeper, 2, headtest.NewSigner("other.example").Config(), tell)
	after["relays"] = []any{after["directory"]}
	given := must.Get(json.Marshal([]any{before, after, string(signer.Sign(history.Tree(5)))}))
	if got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
		const [before, after, note] = %s, storage = { getItem: () => storage.kept, setItem: (_, value) => (storage.kept = value) };
		await new Client({ ...before, storage }).add(note);
		await new Client({ ...before, storage }).pollinate().catch(() => {});
		const error = await new Client({ ...after, storage }).pollinate().catch((error) => error);
		console.log(error.name, ...error.also.map(({ name, setAside }) => name + setAside.length));`, given)); got != "ForkError RoundError1" {
		t.Errorf("the round throws %s", got)
	}
}

// besideAStuckStorage gives what a client's refresh returns while another's storage has this call, which never ends.
func besideAStuckStorage(t *testing.T, call string) string {
	return runInNode(t, `import { Client } from "./treepollen.js";
		const options = `+string(must.Get(json.Marshal(scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil))))+`;
		new Client({ ...options, timeout: 10, storage: { getItem: () => null, `+call+`: () => new Promise(() => {}) } }).refresh().catch(() => {});
		new Client(options).refresh().then(console.log);`)
}

func TestInJavaScriptAStuckStorageHoldsUpNoOtherClient(t *testing.T) {
	for _, call := range []string{"getItem", "setItem"} {
		if got := besideAStuckStorage(t, call); got != "true" {
			t.Errorf("beside a stuck %s, the client with a storage of its own gives %q", call, got)
		}
	}
}

func TestInJavaScriptALateWriteOverwritesNoHeadThatWasSaved(t *testing.T) {
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	var notes []string
	for size := range int64(3) {
		notes = append(notes, string(signer.Sign(history.Tree(5+size))))
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		got := call[[]string](t, js, "aroundALateWrite", map[string]any{"options": options, "notes": notes})
		if want := []string{"the storage took too long", "an earlier write to a client's storage has not ended", "saved", "3 heads"}; !slices.Equal(got, want) {
			t.Errorf("got %q", got)
		}
	})
}

func TestJavaScriptHoldsAHeadWhereThePageIsDeniedLocks(t *testing.T) {
	given := must.Get(json.Marshal([]any{scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil), string(signer.Sign(history.Tree(5)))}))
	if got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
		const [options, note] = %s, own = { getItem: () => own.kept, setItem: (_, value) => (own.kept = value) };
		const deny = () => Promise.reject(new DOMException("denied", "SecurityError"));
		Object.defineProperties(globalThis, { document: { value: {} }, navigator: { value: { locks: { request: deny, query: deny } } } });
		for (const storage of [undefined, own]) console.log(await new Client({ ...options, storage }).add(note).then(({ origin }) => origin, String));`, given)); got != "log.example\nlog.example" {
		t.Errorf("add gives %q", got)
	}
}
