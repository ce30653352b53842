package sim_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// withholders is a relay's network on which some neighbours never vouch for one key. It counts the questions to the first.
type withholders struct {
	peer.Network
	liars     []string
	key       heartbeat.Key
	questions *atomic.Int64
}

func (n withholders) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, method, request)
	if err != nil || method != string(heartbeat.Beat) || !slices.Contains(n.liars, to) {
		return reply, err
	}
	if to == n.liars[0] {
		n.questions.Add(1)
	}
	a := must.Get(peer.Decode[heartbeat.Answer](reply))
	a.Vouched = slices.DeleteFunc(a.Vouched, func(key heartbeat.Key) bool { return key == n.key })
	return peer.Encode(a), nil
}

func TestNeighboursThatWithholdAWordDoNotSeeWhenItsHeadIsHandedIn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 12, 3, simlog.Tiles)
		door, watched := w.relays[0], w.Open(log.Head().Note)
		ring := w.Directory().After(door, directory.Relay)
		var questions atomic.Int64
		w.Net.Delay = 10 * time.Millisecond
		w.Prepare = func(env *host.Env) {
			if env.Self == door {
				env.Net = withholders{env.Net, []string{ring[0].Name, ring[1].Name}, entry.HeadKey(watched).Short(), &questions}
			}
		}
		w.BootAll()
		w.Traffic([]string{door}, 10)
		w.Within(time.Minute, "the watched head is settled", func() bool { return w.Node(door).Relay.Settled(watched) })
		other := w.Open(log.Grow(77).Note)
		w.Within(time.Minute, "another head ends at the door", func() bool { return w.isAnsweredAtOnce(door, []head.Head{other}) })
		const handIns = 20
		questionsFor := func(h head.Head) int64 {
			questions.Store(0)
			for range handIns {
				w.HandIn(door, w.NewClient(), h)
				time.Sleep(300 * time.Millisecond)
			}
			return questions.Load()
		}
		if usual, got := questionsFor(other), questionsFor(watched); got > usual+handIns/2 {
			t.Errorf("%d hand-ins of it bring a liar %d questions, and as many of another head %d", handIns, got, usual)
		}
	})
}
