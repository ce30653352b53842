package receipt

import (
	"encoding/binary"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
)

// A receipt speaks of the moment at which it was signed, and a relay on the road can keep it until
// the copies are gone. So its salt begins with a mark and that time. A nonce would let every hop link a head's offers.
const (
	datedMark, undepositedMark = 0xd7ed, 0xd7ee
	timeAt                     = 2

	// shelfLife outlasts an honest receipt's wait at its home, at the entry and on the way back.
	shelfLife = 30 * time.Second
	// roadsOfDoubt is how many roads of one head, in a row, must bring old receipts before the
	// clocks are taken to differ. Liars are on too few roads for that.
	roadsOfDoubt = 5
	// maxDoubts bounds the heads that are followed at a time.
	maxDoubts = 64
)

func (r *Receipt) date(now time.Time, undeposited bool) {
	mark := uint16(datedMark)
	if undeposited {
		mark = undepositedMark
	}
	binary.BigEndian.PutUint16(r.Salt[:], mark)
	binary.BigEndian.PutUint32(r.Salt[timeAt:], uint32(now.Unix()))
}

// Undeposited is the Finding's. It is in the salt, which earlier releases pass on and verify.
func (r Receipt) Undeposited() bool { return binary.BigEndian.Uint16(r.Salt[:]) == undepositedMark }

// age takes a receipt of an earlier release, which has no date, for as old as can be.
func (r Receipt) age(now time.Time) time.Duration {
	var signed int64
	if binary.BigEndian.Uint16(r.Salt[:]) == datedMark || r.Undeposited() {
		signed = int64(binary.BigEndian.Uint32(r.Salt[timeAt:]))
	}
	return now.Sub(time.Unix(signed, 0))
}

// Freshness tells new receipts from replayed ones, though any clock may be wrong. The zero value is ready.
type Freshness struct {
	mu sync.Mutex
	// lags is how old each auditor's receipts look when they are new.
	lags   map[string]time.Duration
	doubts map[head.ID]doubt
}

// doubt is the old receipts that a head has had in a row, and the youngest of them.
type doubt struct {
	roads   int
	auditor string
	age     time.Duration
}

// Verdict is what a relay should make of a receipt.
type Verdict int

// The verdicts.
const (
	Fresh    Verdict = iota
	Stale            // The road is lost.
	Doubtful         // The head must take another road at once. In a long line, its turn would come too seldom.
)

// Judge takes the verified receipt that one road of a head has brought.
func (f *Freshness) Judge(id head.ID, r Receipt, now time.Time) Verdict {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lags == nil {
		f.lags, f.doubts = map[string]time.Duration{}, map[head.ID]doubt{}
	}
	age := r.age(now)
	isOld := func() bool { return age > f.lags[r.Auditor]+shelfLife }
	d, followed := f.doubts[id]
	if delete(f.doubts, id); isOld() && len(f.doubts) < maxDoubts {
		if !followed || age < d.age {
			d.auditor, d.age = r.Auditor, age
		}
		if d.roads++; d.roads < roadsOfDoubt {
			f.doubts[id] = d
			return Doubtful
		}
		f.lags[d.auditor] = d.age
	}
	if isOld() {
		return Stale
	}
	f.lags[r.Auditor] = min(f.lags[r.Auditor], age)
	return Fresh
}

// Missed says that a road of a head has brought no receipt. While no auditor answers, only liars do.
func (f *Freshness) Missed(id head.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.doubts, id)
}
