package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func (w *world) countedAt(names []string, metric string) (sum float64) {
	for _, name := range names {
		sum += w.counted(name, metric)
	}
	return sum
}

func TestReplaysBeyondALinksShareEndAtTheFirstHopAndARivalAmongThemDoesNot(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const relays, seconds, perSecond = 16, 5, 4000
		w, log, heads := pagedWorld(t, relays, simlog.Tiles)
		w.allRecall(10*time.Minute, heads...)
		liar, target := w.TwoFaced(w.relays[relays-1]), w.relays[:1]
		before := w.countedAt(w.auditors, "treepollen_receipts_total")
		flood, fork := slices.Repeat(heads, perSecond/len(heads)), oldFork(log, heads[4].Size())
		for second := range seconds {
			liar.Show(target, flood...)
			if second == seconds-1 {
				liar.Show(target, w.Open(fork.Note))
			}
			time.Sleep(time.Second)
		}
		w.exposed(5*time.Second, fork)
		carried, ended := w.countedAt(w.auditors, "treepollen_receipts_total")-before, w.countedAt(target, "treepollen_road_replays_total")
		const share = (seconds + 3) * 4096 / relays
		if offered := float64(seconds * len(flood)); carried > share || ended < offered-share {
			t.Errorf("of %v replays, %v were carried and %v ended", offered, carried, ended)
		}
	})
}

func TestARelayWithoutPagesGetsReceiptsForTheHeadsThatItsCarriersHaveInTheirs(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const seconds, perSecond = 4, 8
		var poor string
		w, _, heads := pagedWorld(t, 8, simlog.Tiles, func(w *world) {
			poor = w.relays[7]
			w.Prepare = func(env *host.Env) {
				if env.Self == poor {
					env.Pages = limitedPages{blobs.In(env.Store), 0}
				}
			}
		})
		for _, name := range w.relays[:7] {
			w.untilRecalled(name, heads)
		}
		before := w.counted(poor, "treepollen_mix_receipts_total")
		for range seconds * perSecond {
			w.giveAll(poor, heads)
			time.Sleep(time.Second / perSecond)
		}
		w.Within(10*time.Second, "each head has its receipt", func() bool {
			return w.counted(poor, "treepollen_mix_receipts_total")-before == float64(seconds*perSecond*len(heads))
		})
		if ended := w.countedAt(w.relays, "treepollen_road_replays_total"); ended > 0 {
			t.Errorf("%v offers were taken for replays", ended)
		}
	})
}
