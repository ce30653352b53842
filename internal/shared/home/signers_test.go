package home

import (
	"encoding/base64"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

// Memory stands for time here, since the simulated clock does not see work.
func TestMadeUpSignersCostLittleBeforeTheyAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, signed := newHomes(t, 7, 3), log.Head(head.Tree{N: 1})
		k := h.holders["auditor-0"]
		must.Do(h.keep(k, signed))
		r := recordOf(proven(signed))
		r.Value = slices.Clone(r.Value)
		for signer := range uint32(5000) {
			id := append(binary.BigEndian.AppendUint32(nil, signer), 0, 0)
			r.Value = append(r.Value, peer.Encode([]byte(base64.StdEncoding.EncodeToString(id)))...)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		has := k.has(r)
		_, err := k.check(k.layout(), "relay-0", r)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; has || err == nil || spent > 4<<20 {
			t.Errorf("a record of %d bytes took %d; known: %v; checked: %v", len(r.Value), spent, has, err)
		}
	})
}
