package receipt

import (
	"sync"
	"time"

	"keelstone.example/treepollen/head"
)

// A receipt speaks of the moment at which it was signed, and a relay on the road can keep it until
// the copies are gone. So its time is checked. A nonce would let every hop link a head's offers.
const (
	// shelfLife outlasts an honest receipt's wait at its home, at the entry and on the way back.
	shelfLife = 30 * time.Second
	// roadsOfDoubt is how many roads of one head, in a row, must bring old receipts before the
	// clocks are taken to differ. Liars are on too few roads for that.
	roadsOfDoubt = 5
	// maxDoubts bounds the heads that are followed at a time.
	maxDoubts = 64
)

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
	age := now.Sub(time.Unix(r.Time, 0))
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
