package foldbench

import (
	"sync"

	"keelstone.example/treepollen/internal/kv"
)

// quietStore does not repeat a scan that found nothing, until the next write.
// An idle relay makes one every few seconds, which adds up over simulated weeks.
type quietStore struct {
	kv.Store
	mu     sync.Mutex
	writes int
	empty  emptyScan
}

type emptyScan struct {
	lo, hi string
	writes int
}

func (q *quietStore) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	q.mu.Lock()
	scan := emptyScan{string(lo), string(hi), q.writes}
	repeated, found := scan == q.empty, false
	q.mu.Unlock()
	if repeated {
		return
	}
	q.Store.Scan(lo, hi, func(key, value []byte) bool {
		found = true
		return visit(key, value)
	})
	if !found {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.empty = scan
	}
}

func (q *quietStore) Write(b *kv.Batch) {
	q.Store.Write(b)
	q.wrote()
}

func (q *quietStore) WriteSync(b *kv.Batch) {
	q.Store.WriteSync(b)
	q.wrote()
}

func (q *quietStore) wrote() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.writes++
}
