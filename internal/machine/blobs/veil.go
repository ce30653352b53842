package blobs

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A veil allows each read twice what the disk usually takes, within these bounds. A solid-state disk takes a tenth of the least.
	leastReadTime, mostReadTime = time.Millisecond, 25 * time.Millisecond
	// A survey ends once it has timed the disk so often.
	timedReads = 5
)

// A veil knows how much a read may show. Only surveys change that, and never a secret read.
type veil struct {
	isQuick atomic.Bool
	// slowRead is zero until a survey has timed the disk.
	slowRead atomic.Int64
}

// IsQuick implements Store.
func (v *veil) IsQuick() bool { return v.isQuick.Load() }

// readTime is the longest read that is hidden.
func (v *veil) readTime() time.Duration {
	if v.IsQuick() {
		return 0
	}
	return cmp.Or(time.Duration(v.slowRead.Load()), leastReadTime)
}

// length allows for some reads, and once more for the work between them.
func (v *veil) length(reads int) time.Duration { return time.Duration(reads+1) * v.readTime() }

func (v *veil) survey(places iter.Seq2[string, int64], isCached func(name string, offset int64) bool) {
	var took []time.Duration
	for name, offset := range places {
		began := time.Now()
		if !isCached(name, offset) {
			took = append(took, time.Since(began))
		}
		if len(took) == timedReads {
			break
		}
	}
	if len(took) > 0 {
		slices.Sort(took)
		v.slowRead.Store(int64(min(max(2*took[len(took)/2], leastReadTime), mostReadTime)))
	}
	v.isQuick.Store(len(took) == 0)
}

func sleepingVeil(length time.Duration) (lift func()) {
	end := time.Now().Add(length)
	return func() { time.Sleep(time.Until(end)) }
}
