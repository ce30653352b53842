package clients

import "testing"

// Each relay takes longer than a whole turn over each portion of eight heads.
func TestJavaScriptGivesASlowRelayOneTurnAndALastOne(t *testing.T) {
	if got := runInNode(t, `import { Round } from "./round.js";
		const asked = [], request = async (relay, _, body) => {
			asked.push(relay);
			await new Promise((resolve) => setTimeout(resolve, 600));
			if (relay === "dead") throw new Error("no answer");
			return { status: 200, text: JSON.stringify({ heads: body.match(/^head/gm).map(() => ({ status: "durable" })) }) };
		};
		const round = new Round({ logs: { open: async () => null } }, request);
		for (let size = 0; size < 24; size++) round.outcomes.push({ head: { origin: "head", size, text: "head\n", checkpoint: "head\n\n— " + "a".repeat(999) + "\n" } });
		console.log(await round.handIn(["slow", "dead"], false, 500), ...asked);`); got != "true slow dead slow slow" {
		t.Errorf("got %q", got)
	}
}
