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
	// At most maxDoubts heads are followed, each for doubtTime at most.
	maxDoubts, doubtTime = 4096, 2 * time.Minute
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
	lags    map[string]time.Duration
	doubts  map[head.ID]doubt
	cleared time.Time
}

// doubt is the old receipts that a head has had in a row, and the youngest of them.
type doubt struct {
	roads   int
	auditor string
	age     time.Duration
}

// Admit takes the verified receipt that one road of a head has brought, and reports whether it is new.
func (f *Freshness) Admit(id head.ID, r Receipt, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lags == nil {
		f.lags = map[string]time.Duration{}
	}
	age := r.age(now)
	if age > f.lags[r.Auditor]+shelfLife {
		if f.doubt(id, doubt{1, r.Auditor, age}, now); age > f.lags[r.Auditor]+shelfLife {
			return false
		}
	}
	f.lags[r.Auditor] = min(f.lags[r.Auditor], age)
	delete(f.doubts, id)
	return true
}

// doubt needs f.mu.
func (f *Freshness) doubt(id head.ID, d doubt, now time.Time) {
	if f.doubts == nil || now.Sub(f.cleared).Abs() > doubtTime {
		f.doubts, f.cleared = map[head.ID]doubt{}, now
	}
	before, followed := f.doubts[id]
	if followed && before.age < d.age {
		d = before
	}
	if d.roads = before.roads + 1; d.roads == roadsOfDoubt {
		f.lags[d.auditor] = d.age
		delete(f.doubts, id)
	} else if followed || len(f.doubts) < maxDoubts {
		f.doubts[id] = d
	}
}

// Missed says that a road of a head has brought no receipt. While no auditor answers, only liars do.
func (f *Freshness) Missed(id head.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.doubts, id)
}
