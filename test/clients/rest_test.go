package clients

import (
	"encoding/json"
	"fmt"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestJavaScriptStaysAwayForAsLongAsARelayAsksAndARandomPartMore(t *testing.T) {
	given := must.Get(json.Marshal([]any{scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil), string(signer.Sign(history.Tree(5)))}))
	for retryAfter, want := range map[string]int{"60": 60, "86400": 120} {
		// The clock moves only between rounds, and chance gives in turn nothing and nearly all.
		got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
			const [options, note] = %s, real = fetch, asked = [];
			let now = 0;
			performance.now = () => now;
			Math.random = () => (asked.length %% 2) * 0.999999;
			globalThis.fetch = async (url, init) => {
				if (!url.includes("/v1/pollinate")) return real(url, init);
				asked.push(now / 1000);
				return new Response("{}", { status: 503, headers: { "Retry-After": %q } });
			};
			const client = new Client({ ...options, relays: [options.directory] });
			await client.add(note);
			for (; asked.length < 4; now += 10_000) await client.pollinate().catch(() => {});
			const gaps = asked.slice(1).map((at, i) => at - asked[i]);
			console.log(Math.min(...gaps), Math.max(...gaps));`, given, retryAfter))
		var least, most int
		if _, err := fmt.Sscan(got, &least, &most); err != nil || least != want || most != want*3/2 {
			t.Errorf("after Retry-After: %s, the least and most seconds away were %s", retryAfter, got)
		}
	}
}
