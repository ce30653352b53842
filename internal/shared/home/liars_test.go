package home

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/replica"
)

// lieAt has a relay's pages pass through change.
func (h *homes) lieAt(relay string, change func(context.Context, *replica.Reply)) {
	k := h.holders[relay]
	pull.Handle(k.env.Mux, func(ctx context.Context, from string, request replica.Request) (replica.Reply, error) {
		reply, err := k.servePull(ctx, from, request)
		if request.Fetch != nil {
			change(ctx, &reply)
		}
		return reply, err
	})
}

// refillFromFirst gives a node a new disk, which hears one peer a second before the others.
func (h *homes) refillFromFirst(name, first string) {
	h.lose(name)
	h.Net.Partition(func(from, to string) bool { return from == name && to != first })
	h.boot(name)
	time.Sleep(time.Second)
	h.Net.Partition(nil)
}

func (h *homes) relaysOf(key feed.Key) []string {
	return h.Directory().Shards(directory.Relay)[spotOfKey(key).Shard()].Present
}

func TestARelayThatTricklesFullPagesKeepsNoOtherPeerOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 7, 3)
		var key feed.Key
		for size := range int64(100) {
			signed := log.Head(head.Tree{N: 1 + size}, strings.Repeat("x", 60_000))
			key = entry.HeadKey(signed)
			must.Do(h.keep(h.holders["auditor-0"], signed))
		}
		time.Sleep(mendPause)
		liar, subject := h.relaysOf(key)[0], h.relaysOf(key)[1]
		var pages atomic.Int64
		h.lieAt(liar, func(ctx context.Context, _ *replica.Reply) {
			if pages.Add(1) > 1 {
				clock.Sleep(ctx, 8*time.Second)
			}
		})
		h.refillFromFirst(subject, liar)
		h.awaitRestored(lostAfter, subject)
	})
}

func TestARelayCannotBackdateACopyOffANewDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 7, 3)
		h.offer(h.Amend(func(spec *directory.Spec) { spec.Timing.Window = time.Hour }))
		key := must.Get(h.put("auditor-0", 1))
		time.Sleep(mendPause)
		liar, subject := h.relaysOf(key)[0], h.relaysOf(key)[1]
		h.lieAt(liar, func(_ context.Context, reply *replica.Reply) {
			for _, r := range reply.Records {
				clear(r.Value[:timeSize])
			}
		})
		h.refillFromFirst(subject, liar)
		time.Sleep(3 * time.Minute)
		if !slices.Contains(h.holding(key), subject) {
			t.Error("the new disk has dropped a head of three minutes ago")
		}
	})
}

func TestARelayCannotFillAnothersRoomWithUnstampedHeads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		h.budget = 120_000
		h.boot("relay-0")
		h.awaitRestored(lostAfter, "relay-0")
		for size := range int64(100) {
			_ = h.bring("relay-1", "relay-0", recordOf(Judged{Head: log.Head(head.Tree{N: 1 + size})})) // Most find no room.
		}
		if kept := h.holders["auditor-0"].Keep(t.Context(), []Judged{{Head: log.Head(head.Tree{N: 1000})}}); kept[0].Outcome != Deposited {
			t.Error("the log's next head without a proof gets no receipt")
		}
	})
}

func TestARelayCannotBringAnAuditorUnstampedHeadsWithoutEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		h.awaitRestored(lostAfter, "auditor-0")
		const count = 3000 // Half a minute's worth stands for "no bound".
		kept := 0
		for size := range int64(count) {
			signed := log.Head(head.Tree{N: 1 + size})
			if h.bring("relay-1", "auditor-0", recordOf(Judged{Head: signed})) == nil {
				kept++
			}
		}
		var symptom error
		if kept == count {
			symptom = fmt.Errorf("a complete auditor has taken all %d heads on one relay's word", count)
		}
		knownbug.Expect(t, "K132", symptom)
	})
}
