package witness

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestTheCosignaturesOfThousandsOfLogsComeInPages(t *testing.T) {
	const logs = 5000
	h := headtest.NewSigner("example.com/log").Head(head.Tree{N: 1})
	name := fmt.Sprintf("%063d", 0)
	line := head.NewCosigner(name, hosttest.Key(name)).Cosign(h, time.Now())
	w := &Witness{offered: map[head.LogID][]cosigned{}}
	for i := range logs * keptPerLog {
		log := head.LogID{byte(i % logs), byte(i % logs >> 8)}
		w.serial++
		w.offered[log] = append(w.offered[log], cosigned{key: entry.HeadKey(h), line: line, serial: w.serial})
	}
	got := 0
	for after := int64(0); after < w.serial; {
		batch, _ := w.serveCosignatures(t.Context(), "relay-0", Wanted{After: after})
		if size := len(peer.Encode(batch)); size > peer.MaxMessage {
			t.Fatalf("a reply has %d bytes", size)
		}
		decoded, err := peer.Decode[Batch](peer.Encode(batch))
		if err != nil {
			t.Fatal(err)
		}
		got, after = got+len(decoded.Items), decoded.Next
	}
	if batch, _ := w.serveCosignatures(t.Context(), "relay-0", Wanted{Logs: []head.LogID{{7}}}); len(batch.Items) != keptPerLog {
		t.Errorf("got %d cosignatures for one log", len(batch.Items))
	}
	if got != logs*keptPerLog {
		t.Errorf("got %d of %d cosignatures", got, logs*keptPerLog)
	}
}
