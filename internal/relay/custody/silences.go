package custody

import (
	"maps"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// silencesKey holds the silences of overdue owners, so that custodians that often restart still take over from a dead one.
var silencesKey = kv.Key(kv.SpaceVault, []byte("silences"))

// loadSilences leaves each owner part of a lease to find that this relay is back.
func (v *vault) loadSilences() {
	stored, _ := v.env.Store.Get(silencesKey)
	v.silences, _ = peer.Decode[map[OwnerKey]time.Duration](stored) // Having none is normal.
	for t, a := range v.accounts {
		a.silence = min(v.silences[t.key], paceOf(v.env).keptSilence())
	}
}

func (p pace) keptSilence() time.Duration { return p.lease * 2 / 3 }

// saveSilences writes only when one passes a sixth of a lease, once a renewal is overdue.
func (v *vault) saveSilences() {
	pace, silences := paceOf(v.env), map[OwnerKey]time.Duration{}
	v.mu.Lock()
	for t, a := range v.accounts {
		if a.silence >= pace.lease*3/8 && v.isListed(t) {
			silences[t.key] = min(a.silence.Truncate(pace.lease/6), pace.keptSilence())
		}
	}
	v.mu.Unlock()
	if !maps.Equal(silences, v.silences) {
		var batch kv.Batch
		batch.Set(silencesKey, peer.Encode(silences))
		v.env.Store.WriteSync(&batch)
		v.silences = silences
	}
}
