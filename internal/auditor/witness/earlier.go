package witness

import (
	"crypto/ed25519"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A log's last head may have reached too few auditors for a quorum, and those can never cosign the pollen below it again.
// So the cosignatures of a log that stands still are stored, and a later life offers them once more.

// standing is what this life has done about one log's stored cosignatures. Only Run uses it.
type standing struct {
	isRecalled bool
	// These are the serials of the last offer at the last sweep, and of the last one stored.
	seen, stored int64
}

type storedOffers struct {
	Cosigner []byte
	Offers   []Cosignature
}

func offersKey(log head.LogID) []byte { return kv.Key(kv.SpaceJudge, []byte("offers"), log[:]) }

// tendOffers writes nothing for a log that moves at every sweep, unless this is the last.
func (w *Witness) tendOffers(logs map[head.LogID]standing, isLast bool) {
	var b kv.Batch
	for _, log := range w.env.Directory.Get().Logs().All() {
		w.mu.Lock()
		offered := slices.Clone(w.offered[log.ID()])
		w.mu.Unlock()
		if len(offered) == 0 {
			continue
		}
		s, newest := logs[log.ID()], offered[len(offered)-1].serial
		if !s.isRecalled {
			w.recallOffers(log.ID(), offered[0].key)
		}
		if s.stored != newest && (s.seen == newest || isLast) {
			b.Set(offersKey(log.ID()), peer.Encode(w.offersOf(log.ID())))
			s.stored = newest
		}
		logs[log.ID()] = standing{isRecalled: true, seen: newest, stored: s.stored}
	}
	if b.Len() > 0 {
		w.env.Store.Write(&b)
	}
}

func (w *Witness) offersOf(log head.LogID) storedOffers {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := storedOffers{Cosigner: w.publicKey()}
	for _, c := range w.onOffer(log) {
		all.Offers = append(all.Offers, Cosignature{Key: c.key, Line: c.line})
	}
	return all
}

// recallOffers takes none unless this life's first offer is among them: then the log has not moved, and the branch is the same.
func (w *Witness) recallOffers(log head.LogID, first feed.Key) {
	value, _ := w.env.Store.Get(offersKey(log))
	stored, _ := peer.Decode[storedOffers](value) // A new disk has none.
	if !slices.Equal(stored.Cosigner, w.publicKey()) || !slices.ContainsFunc(stored.Offers, func(c Cosignature) bool { return c.Key == first }) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range stored.Offers {
		if entry.SizeOf(c.Key) < entry.SizeOf(first) {
			w.serial++
			w.earlier[log] = append(w.earlier[log], cosigned{key: c.Key, line: c.Line, serial: w.serial})
		}
	}
}

// onOffer lists a log's last offers, of earlier lives too. It needs the lock.
func (w *Witness) onOffer(log head.LogID) []cosigned {
	earlier, offered := w.earlier[log], w.offered[log]
	if room := keptPerLog - len(offered); room > 0 && len(earlier) > 0 {
		return slices.Concat(earlier[max(len(earlier)-room, 0):], offered)
	}
	return offered
}

func (w *Witness) publicKey() []byte { return w.env.Key[ed25519.SeedSize:] }
