package relay

import (
	"hash/maphash"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/recent"
	"keelstone.example/treepollen/internal/machine/visitor"
)

const (
	backToBack   = 250 * time.Millisecond
	regularsRoom = 512
)

// regulars knows the clients that hand in back to back, by a keyed hash. Waiting for others to share
// a recount costs an ordinary client a moment, but would hold these to a few hand-ins a second.
type regulars struct {
	seed maphash.Seed

	mu   sync.Mutex
	came recent.Map[uint64, time.Time]
}

func newRegulars() *regulars {
	return &regulars{seed: maphash.MakeSeed(), came: recent.Map[uint64, time.Time]{Room: regularsRoom}}
}

// visit reports whether the client has only just been here.
func (r *regulars) visit(client visitor.ID) bool {
	hash, now := maphash.Comparable(r.seed, client), time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	last, _ := r.came.Get(hash)
	r.came.Put(hash, now)
	return now.Sub(last) < backToBack
}
