package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A relay is absent if an auditor's roll has it unheard, or lacking pages of the almanac. Relays learn who
// is from the replies to their polls, which say nothing while nobody is, and have the list only when it changes.
const (
	// absenceLife leaves room for slow polls: a relay that stops trusting its pages has much more work.
	absenceLife = 30 * time.Second
	// An auditor goes through its roll at most once in absencePause.
	absencePause = time.Second
)

// An absence is one auditor's word on who is absent. It never changes.
type absence struct {
	auditor string
	serial  uint64 // of the directory
	made    time.Time
	// places has a bit for each place in the list of relays, and sum is zero if none is set.
	places *big.Int
	sum    uint64
}

// isFresh goes by both clocks: the process's own stands still while the machine sleeps, and the other can be set back.
func (a *absence) isFresh(now time.Time) bool {
	return now.Sub(a.made) < absenceLife && now.Round(0).Sub(a.made) < absenceLife
}

type absences struct {
	mu       sync.Mutex
	own      absence
	told     atomic.Pointer[[]absence]
	returned clock.Signal
}

// Present counts those of some places in d's list of relays that an auditor has lately said are not absent.
// It counts only those that must have been heard after since.
func (f *Feed) Present(d *directory.Directory, places []uint16, except int, since time.Time) (count int) {
	now, all := time.Now(), f.absences.all()
	for i := range all {
		if a := &all[i]; a.serial == d.Serial() && a.isFresh(now) && a.made.Sub(since) > unheardAfter+absencePause {
			present := 0
			for _, place := range places {
				if int(place) != except && a.places.Bit(int(place)) == 0 {
					present++
				}
			}
			count = max(count, present)
		}
	}
	return count
}

// Returned is raised when a relay may have ceased to be absent. It serves one listener.
func (f *Feed) Returned() clock.Signal { return f.absences.returned }

func (s *absences) all() []absence {
	if told := s.told.Load(); told != nil {
		return *told
	}
	return nil
}

// absent is this auditor's word.
func (f *Feed) absent(d *directory.Directory) absence {
	s := &f.absences
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.own.serial != d.Serial() || time.Since(s.own.made) >= absencePause {
		s.own = absence{serial: d.Serial(), made: time.Now(), places: f.roll.absent(d.Relays())}
		if s.own.places.Sign() != 0 {
			sum := sha256.Sum256(s.own.places.Bytes())
			s.own.sum = binary.BigEndian.Uint64(sum[:]) | 1
		}
	}
	return s.own
}

// take notes what a poll has brought, given what the one before had.
func (s *absences) take(auditor string, page Page, last absence) absence {
	next := absence{auditor: auditor, serial: page.Serial, made: page.asked, places: last.places, sum: page.AbsentSum}
	if last.places == nil || next.sum != last.sum {
		next.places = new(big.Int).SetBytes(page.Absent)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	told, now := []absence{next}, time.Now()
	for _, a := range s.all() {
		if a.auditor != auditor && a.isFresh(now) {
			told = append(told, a)
		}
	}
	s.told.Store(&told)
	if !last.isFresh(now) || next.sum != last.sum && new(big.Int).AndNot(last.places, next.places).Sign() != 0 {
		s.returned.Raise()
	}
	return next
}
