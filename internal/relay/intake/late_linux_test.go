package intake

import (
	"context"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
)

// turnedAway has a full relay hang up on a head from each of some clients, and then on a fork. It returns what is read once the road has room.
func turnedAway(t *testing.T, clients []int) (calls []string) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		backend.full.Store(true)
		f, ordinary := newFront(t.Context(), Config{Backend: backend}), requestOf(api.PollinatePath, "", note(2))
		go f.desk.readLate(t.Context(), f.guard)
		for _, n := range clients {
			f.porch.turnsAway(client(n), ordinary, never)
		}
		f.porch.turnsAway(client(0), requestOf(api.PollinatePath, "", noteLog.Fork("old", 1).Sign(1001).Note), never)
		time.Sleep(time.Minute)
		backend.wantCalls(t)
		backend.full.Store(false)
		time.Sleep(2 * time.Minute)
		calls, _ = backend.takeCalls()
	})
	return calls
}

func TestAFloodFromOneAddressLeavesAFullRelayRoomForAnOldFork(t *testing.T) {
	if !slices.Contains(turnedAway(t, slices.Repeat([]int{1}, 10_000)), "Mix 1001") {
		t.Error("the fork was dropped unread")
	}
}

func TestAFullRelayReadsAnOldForkBehindThousandsOfClients(t *testing.T) {
	clients := make([]int, 10_000)
	for n := range clients {
		clients[n] = 1 + n
	}
	if !slices.Contains(turnedAway(t, clients), "Mix 1001") {
		t.Error("the fork was dropped unread, and needs its client's next try")
	}
}

// A veiledBackend has the heads of even sizes in its almanac. Each look-up takes as long as a veiled one.
type veiledBackend struct{ *fakeBackend }

const veil = 3 * time.Millisecond

func (b veiledBackend) Recall(queries []almanac.Query) {
	time.Sleep(veil)
	for i, q := range queries {
		if _, tree, _ := entry.Claim(q.Raw); tree.N%2 == 0 {
			queries[i].Entry = new(almanac.Entry)
		}
	}
}

func (b veiledBackend) Admit(ctx context.Context, in HandIn) ([]api.Result, string) {
	if in.Recalled == nil {
		time.Sleep(veil)
	}
	return b.fakeBackend.Admit(ctx, in)
}

func TestLookUpsInTheAlmanacDoNotStarveTheHeadsThatAreReadLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const clients, perSecond = 2000, 250
		backend := veiledBackend{newFakeBackend()}
		f := newFront(t.Context(), Config{Backend: backend})
		startReader(t, f.desk)
		request := requestOf(api.PollinatePath, "", slices.Concat(note(2), note(3), note(4), note(5)))
		for n := range clients {
			f.porch.turnsAway(client(n), request, func() bool { return true })
			time.Sleep(time.Second / perSecond)
		}
		time.Sleep(time.Second)
		backend.wantCalls(t, repeat("Mix 3 5", clients)...)
	})
}

func TestTheSpoolsReaderGivesWayBeforeAnybodyIsTurnedAway(t *testing.T) {
	readInASecond := func(wait time.Duration) (heads int) {
		bubble.Test(t, func(t *testing.T) {
			backend := slowBackend{newFakeBackend()}
			f := newFront(t.Context(), Config{Backend: backend})
			for range 5000 {
				backend.spool.Add(pack([]*item{{raw: note(2)}}))
			}
			startReader(t, f.desk)
			for range 100 {
				if f.porch.noteWait(socketState{silent: wait}) {
					t.Fatalf("a connection is late after %v", wait)
				}
				time.Sleep(100 * time.Millisecond)
			}
			calls, _ := backend.takeCalls()
			heads = len(calls) / 10
		})
		return heads
	}
	if calm, pressed := readInASecond(crowdedWait/2), readInASecond(2*crowdedWait); calm < 300 || pressed == 0 || pressed > 40 {
		t.Errorf("at a millisecond each, %d heads were read a second, and %d while connections waited", calm, pressed)
	}
}
