package home

import (
	"maps"
	"math"
	"slices"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/replica"
)

// isVoid finds a folded head whose stamp has ended with its key. No auditor gives a new stamp, and a relay
// would keep it as unproven, in the room of possible forks.
func (k *Holder) isVoid(from string, offered replica.Record) bool {
	l := k.layout()
	if !k.room.isLimited() || l.isAuditor(from) || len(l.Auditors()) < Copies {
		return false
	}
	r := parse(offered.Value)
	if !r.isProven() || r.time >= clock.Now().Add(-l.Timing().Window).Unix() {
		return false
	}
	_, stamped := k.stampOf(l.Directory, r.body)
	return !stamped
}

var siftedKey = noteKey("sifted")

// sifted spares a relay the void heads that it has seen before, by which it differs from its neighbours for good.
type sifted struct {
	// Basis changes with the holders, and with the keys that make a stamp valid.
	Basis uint64
	// Below has, for each relay, a time before which its proven heads were all taken or void. So a liar hides only its own.
	Below map[string]int64
}

// loadSifted starts afresh under an edition that may give this relay more to take. It needs the lock.
func (k *Holder) loadSifted() {
	basis := kv.Uint(k.under.edition.ID)
	for _, auditor := range k.under.Authors() {
		basis = slices.Concat(basis, auditor.Key, auditor.OldKey)
	}
	k.sifted = sifted{hashOf(basis), map[string]int64{}}
	if stored := readNote[sifted](k.env.Store, siftedKey); stored.Basis == k.sifted.Basis {
		maps.Copy(k.sifted.Below, stored.Below)
	} else if len(stored.Below) > 0 {
		writeNote(k.env.Store, siftedKey, k.sifted)
	}
}

// sieve is what one pull has left behind. It needs the Holder's lock.
type sieve struct {
	under                  *layout
	afterVoid, firstWanted int64
}

func (k *Holder) newSieve() *sieve { return &sieve{under: k.under, firstWanted: math.MaxInt64} }

// note is for one page, of which the records were offered, and the void ones not.
func (s *sieve) note(void, records []replica.Record, offers []replica.Offer) {
	for _, r := range void {
		s.afterVoid = max(s.afterVoid, timeOf(r.Value)+1)
	}
	for i, o := range offers {
		if o.Err != nil {
			s.firstWanted = min(s.firstWanted, rules{}.Height(records[i].Value))
		}
	}
}

// noteSifted is for a pull that has come to its end. It needs the lock.
func (k *Holder) noteSifted(relay string, s *sieve) {
	if below := min(s.afterVoid, s.firstWanted); below > k.sifted.Below[relay] && s.under == k.under {
		k.sifted.Below[relay] = below
		writeNote(k.env.Store, siftedKey, k.sifted)
		k.disk.written++
	}
}
