package sim_test

import (
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestATicketOutlivesTheRoomOfItsLookUps(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 3, simlog.Tiles)
		w.BootAll()
		heads := w.oldHeads(log, 5_000_001, 2, popularCount)
		w.Traffic(w.relays[:3], 60)
		w.makePopular(heads)
		w.untilRecalled(w.relays[0], heads)
		relay, room := w.Node(w.relays[0]).Relay, new(almanac.Room)
		handIn := func(heads ...head.Head) ([]api.Result, string) {
			room.Clear()
			in := intake.HandIn{Client: w.NewClient(), Heads: heads, Pollen: relay.Pollen()}
			for _, h := range heads {
				in.Recalled = append(in.Recalled, almanac.Query{Raw: h.Bytes(), Room: room})
			}
			relay.Recall(in.Recalled)
			return relay.Admit(t.Context(), in)
		}
		_, ticket := handIn(heads[0], w.Open(log.Sign(log.Size()+1000).Note))

		// These fill the room, and the last ones find none.
		results, _ := handIn(heads[1:]...)
		grain, _ := relay.Pollen().Of(heads[0].LogID())
		for i, h := range heads[1:] {
			if err := head.CheckConsistency(h.Tree(), grain.Head.Tree(), results[i].Proof); err != nil {
				t.Errorf("head %d: %v", i, err)
			}
		}
		if got, _ := relay.Collect(ticket); len(got) != 2 || got[0].State != api.Consistent {
			t.Errorf("the ticket gives %+v", got)
		}
	})
}
