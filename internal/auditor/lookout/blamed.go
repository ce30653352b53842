package lookout

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
)

// blamedKey has the names of the relays that drop, which a restart must not clear.
var blamedKey = kv.Key(kv.SpaceLookout, []byte("blamed"))

// loadBlamed dates its findings back, so that those of any auditor which has stayed up prevail.
func (b *board) loadBlamed() {
	stored, _ := b.env.Store.Get(blamedKey)
	b.saved, _ = peer.Decode[[]string](stored) // A new disk blames none.
	for _, relay := range b.saved {
		b.findings[relay] = finding{Exposure: api.Exposure{State: api.Dropping, Detail: api.Drops}, made: time.Now().Add(-b.life() / 2)}
	}
}

func (b *board) saveBlamed() {
	var blamed []string
	for _, relay := range b.env.Directory.Get().Relays() {
		if b.blames(relay.Name) {
			blamed = append(blamed, relay.Name)
		}
	}
	if !slices.Equal(blamed, b.saved) {
		var batch kv.Batch
		batch.Set(blamedKey, peer.Encode(blamed))
		b.env.Store.WriteSync(&batch)
		b.saved = blamed
	}
}
