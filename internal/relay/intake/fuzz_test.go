package intake

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/shared/api"
)

// fuzzHandIn wants the same answer with a full table as with none. That is all
// that the fast paths promise.
func fuzzHandIn(f *testing.F, seeds [][]byte, handle func(*testing.T, *desk, *exchange)) {
	for _, seed := range seeds {
		f.Add(seed)
	}
	backend, blank := newFakeBackend(), newFakeBackend()
	backend.settle(note(1), ctLog.Head().Note, ctLog2.Head().Note)
	backend.setPollen(note(1000), ctLog.Head().Note)
	blank.pollen.Store(backend.Pollen())
	warm, cold := startDesk(f, backend), startDesk(f, blank)
	answer := func(t *testing.T, d *desk, body []byte) *exchange {
		clear(d.flood.emptyAt[:])
		x := exchangeOf(client(1), body)
		handle(t, d, x)
		return x
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		defer backend.takeCalls()
		defer blank.takeCalls()
		fast, slow := answer(t, warm, body), answer(t, cold, body)
		if fast.status != slow.status || !bytes.Equal(fast.answer, slow.answer) {
			t.Fatalf("with the table: %d %s\nwithout: %d %s", fast.status, fast.answer, slow.status, slow.answer)
		}
		var got api.Answer
		if err := json.Unmarshal(fast.answer, &got); err != nil || len(got.Heads) > api.MaxHeads {
			t.Fatalf("%v in %s", err, fast.answer)
		}
	})
}

func FuzzCheckpoints(f *testing.F) {
	seeds := [][]byte{note(1), slices.Concat(withJunk(note(1), 1), forged(1), note(2), ctLog.Head().Note)}
	fuzzHandIn(f, seeds, func(t *testing.T, d *desk, x *exchange) { d.pollinate(t.Context(), x, wishes{pollen: true}) })
}

func FuzzSTHs(f *testing.F) {
	seeds := [][]byte{ctBody("sths", named(ctLog), named(ctLog2)), ctBody("v1", unnamed(ctLog)), ctBody("v2", `{"a":"}"}`)}
	fuzzHandIn(f, seeds, func(t *testing.T, d *desk, x *exchange) { d.pollinateCT(t.Context(), x) })
}

func FuzzForwardedFor(f *testing.F) {
	f.Add([]byte("192.0.2.9, 10.0.0.2"), []byte("[::1]:80,"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		proxy, real := client(1), netip.MustParseAddr("192.0.2.1")
		if got := testProxies.Client(proxy, [][]byte{first, second}); !got.IsValid() {
			t.Error("no client")
		}
		// Whatever a client writes, the proxy adds the truth after it.
		if got := testProxies.Client(proxy, [][]byte{first, slices.Concat(second, []byte(", 192.0.2.1"))}); got != real {
			t.Errorf("the client passed as %v", got)
		}
	})
}
