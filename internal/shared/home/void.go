package home

import (
	"context"
	"maps"
	"math"
	"slices"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/replica"
)

// isVoid finds a segment or a folded head whose stamp has ended with its key. A relay could not tell the one from
// a liar's, and would keep the other as unproven, in the room of possible forks.
func (k *Holder) isVoid(from string, offered replica.Record) bool {
	l := k.layout()
	if isSegment(offered.Key) && headsIn(offered) > 0 { // A header may come from an auditor that has just been removed.
		return !l.isAuditor(from) && k.signerOf(l, offered) == ""
	}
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

// sift parts the void records from the rest. An auditor takes a void segment's heads on the relay's word, and it
// stays among the rest if some cannot be taken yet.
func (k *Holder) sift(ctx context.Context, from string, records []replica.Record, endTurn func()) (rest, void []replica.Record, err error) {
	for _, r := range records {
		isVoid := k.isVoid(from, r)
		if isVoid && !k.room.isLimited() {
			if err = k.open(ctx, from, r, endTurn); isForgery(err) {
				return nil, nil, err
			}
			isVoid = err == nil
		}
		if isVoid {
			void = append(void, r)
		} else {
			rest = append(rest, r)
		}
	}
	return rest, void, nil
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
