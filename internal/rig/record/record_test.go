package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"
)

func create(tb testing.TB, dir string) *Writer {
	tb.Helper()
	w, err := Create(dir)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		if err := w.Close(); err != nil {
			tb.Error(err)
		}
	})
	return w
}

func read(t *testing.T, dir string, writers ...*Writer) *Record {
	t.Helper()
	for _, w := range writers {
		if err := w.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	r, err := Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

var (
	fourHeads   = bytes.Fields(bytes.Repeat([]byte(fmt.Sprintf("%0200d %0200d ", 1, 2)), 2))
	fourDurable = Answer{Heads: slices.Repeat([]Result{{Status: Durable}}, 4)}
)

func usual(relay string, client int) HandIn {
	return HandIn{
		Relay: relay, Client: netip.AddrFrom4([4]byte{10, byte(client >> 16), byte(client >> 8), byte(client)}),
		Heads: fourHeads, Sent: time.Now(), Code: 200, Answer: fourDurable,
	}
}

func TestTrafficDoesNotGrowTheRecord(t *testing.T) {
	dir := t.TempDir()
	w := create(t, dir)
	for i := range 20_000 {
		w.HandIn(usual(fmt.Sprint("relay-", i%10), i))
	}
	r := read(t, dir, w)
	clients, busy := 0, 0
	for _, v := range r.Visits {
		if clients += len(v.Clients); v.Busy {
			busy++
		}
	}
	if r.HandIns != 20_000 || len(r.Outcomes) != 2*MaxRelays || len(r.Shapes) != 10 || clients != 10*BusyAfter || busy != 10 {
		t.Errorf("%d hand-ins, %d outcomes, %d shapes, %d clients, %d busy", r.HandIns, len(r.Outcomes), len(r.Shapes), clients, busy)
	}
}

func TestWhoCountsAsAClient(t *testing.T) {
	dir := t.TempDir()
	w := create(t, dir)
	now := time.Now()
	for client, body := range map[string]string{
		"10.0.0.1":        `{"heads": [{"status": "durable"}]}`,
		"::ffff:10.0.0.1": `{"heads": [{"status": "retry"}]}`,
		"2001:db8:1:1::1": `{"heads": [{"status": "refused", "reason": "head-rate"}]}`,
		"2001:db8:1:2::2": ``,
		"10.0.0.2":        `{"heads": [{"status": "refused", "reason": "bad-signature"}]}`,
	} {
		var answer Answer
		_ = json.Unmarshal([]byte(body), &answer) // one is no answer
		w.HandIn(HandIn{Relay: "relay", Client: netip.MustParseAddr(client), Heads: fourHeads[:1], Sent: now, Answer: answer})
	}
	clients := map[uint64]bool{}
	for _, v := range read(t, dir, w).Visits {
		for _, client := range v.Clients {
			clients[client] = true
		}
	}
	if len(clients) != 2 {
		t.Errorf("clients: %v", clients)
	}
}

func TestFilesMergeAndMayBeTorn(t *testing.T) {
	dir := t.TempDir()
	a, b := create(t, dir), create(t, dir+"/other-machine")
	a.Tag([]byte("head"), "a")
	b.Tag([]byte("head"), "b")
	if r := read(t, dir, a, b); len(r.Tags) != 2 || len(r.Blobs) != 1 || string(r.Blobs[r.Tags[1].Head]) != "head" {
		t.Fatalf("%+v", r)
	}
	whole, err := os.ReadFile(a.file.Name())
	if err != nil {
		t.Fatal(err)
	}
	for cut := range whole {
		if err := os.WriteFile(dir+"/torn"+suffix, whole[:cut], 0o600); err != nil {
			t.Fatal(err)
		}
		if r := read(t, dir); len(r.Tags) < 2 {
			t.Fatalf("cut at %d: %+v", cut, r)
		}
	}
	if _, err := Read(t.TempDir()); err == nil {
		t.Error("an empty folder passed for a record")
	}
}

func TestOutsideTheSampleOnlyRefusalsAndEvidenceAreKept(t *testing.T) {
	dir := t.TempDir()
	w := create(t, dir)
	for i := range 1000 {
		w.HandIn(HandIn{
			Heads:   [][]byte{fmt.Appendf(nil, "log\n%d", i), fmt.Appendf(nil, "log\n-%d", i), []byte("victim")},
			Answer:  Answer{Heads: []Result{{Status: Durable, Proof: []string{}}, {Status: Refused}, {Status: Durable, Evidence: []byte("{}")}}},
			Follows: func([]byte) bool { return false },
		})
	}
	if r := read(t, dir, w); len(r.Outcomes) != maxRefusals || len(r.Told) != 1 || len(r.Links) != 0 {
		t.Errorf("%d outcomes, %d pieces of evidence, %d proofs", len(r.Outcomes), len(r.Told), len(r.Links))
	}
}

func BenchmarkHandIn(b *testing.B) {
	w := create(b, b.TempDir())
	b.RunParallel(func(pb *testing.PB) {
		for i := 0; pb.Next(); i++ {
			w.HandIn(usual("relay", i))
		}
	})
}
