package clients

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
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
