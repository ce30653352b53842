package sim_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// Each offer shows its head's relay to one more carrier, which may collude with the log.
func TestALogThatStallsOnlyItsTagsHasThemShownToNoMoreCarriers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const tags, firstTag, seconds, perSecond = 48, 8_000_000, 80, 40
		w, log := oldWorld(t, 5, 1, simlog.RFC6962)
		w.behind(refusing(http.StatusBadGateway, "", func(r *http.Request) bool {
			size, _ := strconv.Atoi(r.URL.Query().Get("first"))
			return size >= firstTag && size < firstTag+tags && !clock.Sleep(r.Context(), time.Hour)
		})).startBusy()
		relay, others := w.relays[:1], w.oldHeads(log, 1000, 1001, seconds*perSecond)
		for second := range seconds {
			w.giveAll(relay[0], others[second*perSecond:][:perSecond])
			if second == 5 {
				w.giveAll(relay[0], w.oldHeads(log, firstTag, 1, tags))
			}
			time.Sleep(time.Second)
		}
		first := w.countedAt(relay, "treepollen_road_first_offers_total")
		if first < tags+seconds*perSecond {
			t.Fatalf("only %v heads were offered", first)
		}
		if repeats := w.countedAt(relay, "treepollen_road_offers_total") - first; repeats > tags/10 {
			t.Errorf("%d tags brought %v more offers", tags, repeats)
		}
	})
}
