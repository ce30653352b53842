package intake

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAFullRelayReadsAForkThatItsMirrorCannotJudge(t *testing.T) {
	r := startRelay(t)
	r.full.Store(true)
	r.handIn(noteLog.Fork("old", 1).Sign(1001).Note).want(t, 503, api.Retry)
	must.Do(r.stop())
	bubble.Test(t, func(t *testing.T) {
		restarted := newFakeBackend()
		restarted.spool = r.spool
		startDesk(t, restarted)
		time.Sleep(time.Second)
		restarted.wantCalls(t, "Mix 1001")
	})
}

// flood has some clients, from the first on, leave more junk than the pool takes.
func flood(d *desk, clients int) {
	for n := range 20_000 {
		d.readLater(exchangeOf(client(1+n%clients), nil), []*item{{raw: withJunk(make([]byte, 300), n)}})
	}
}

func TestWaitingHeadsLeaveRoomForThoseThatCanBeReadNow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		backend.full.Store(true)
		d := startDesk(t, backend)
		flood(d, 20)
		for n := range int64(20) {
			d.readLater(exchangeOf(client(1), nil), []*item{{raw: noteLog.Fork("victim", 100).Sign(200 + n).Note, conflicts: true}})
		}
		time.Sleep(time.Second)
		if calls, _ := backend.takeCalls(); len(calls) != 20 {
			t.Errorf("of 20 conflicts from a flooder's address, these were read: %q", calls)
		}
	})
}

func TestAFloodStaysOffTheDiskAndBehindOtherClients(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		backend.full.Store(true)
		d := startDesk(t, backend)
		for n := range int64(1000) {
			d.readLater(exchangeOf(client(1), nil), slices.Repeat([]*item{{raw: note(1 + n)}}, turnHeads))
			time.Sleep(time.Millisecond)
		}
		d.readLater(exchangeOf(client(2), nil), []*item{{raw: noteLog.Fork("old", 1).Sign(1001).Note}})
		time.Sleep(time.Second)
		if heads := backend.spool.Bytes() / len(note(1)); heads > 100 {
			t.Errorf("%d heads are in the spool", heads)
		}
		backend.full.Store(false)
		time.Sleep(time.Second)
		if calls, _ := backend.takeCalls(); !slices.Contains(calls, "Mix 1001") {
			t.Error("the fork was not read in a second")
		}
	})
}

func TestAClientsNextTriesAreKeptOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		backend.full.Store(true)
		d := startDesk(t, backend)
		for try := range 10 {
			d.statusOf(client(try%2), note(7))
			time.Sleep(time.Second)
		}
		backend.full.Store(false)
		time.Sleep(time.Second)
		backend.wantCalls(t, "Mix 7", "Mix 7") // One client's head has no effect on another's.
	})
}

func TestAFullPoolPassesLightSourcesHeadsToTheSpool(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const clients = 10_000
		backend, ordinary := newFakeBackend(), note(2)
		d := newDesk(backend, usual, newMetrics(nil))
		for n := range clients {
			d.readLater(exchangeOf(client(n), nil), []*item{{raw: ordinary}})
		}
		if backend.spool.Bytes() == 0 {
			t.Fatal("the pool is not full")
		}
		startReader(t, d)
		time.Sleep(time.Minute)
		backend.wantCalls(t, repeat("Mix 2", clients)...)
	})
}

func TestAHeadThatWasDroppedIsKeptAtItsClientsNextTry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		d := newDesk(backend, usual, newMetrics(nil))
		leave := func(raw []byte) { d.readLater(exchangeOf(client(1), nil), []*item{{raw: raw}}) }
		fillPool(d, 1)
		leave(note(2))
		startReader(t, d)
		time.Sleep(repeatLife / 3)
		backend.wantCalls(t)
		leave(note(2))
		time.Sleep(time.Second)
		backend.wantCalls(t, "Mix 2")
	})
}
