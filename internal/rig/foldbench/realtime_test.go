package foldbench

import (
	"bytes"
	"sync"

	"keelstone.example/treepollen/internal/kv"
)

// errands are run by goroutines on the real clock. The simulated one waits for each.
var errands = make(chan func())

func init() {
	const runners = 64
	for range runners {
		go func() {
			for errand := range errands {
				errand()
			}
		}()
	}
}

func inRealTime(do func()) {
	var done sync.Mutex // Unlike a channel, a mutex may be shared across the two clocks.
	done.Lock()
	errands <- func() {
		defer done.Unlock()
		do()
	}
	done.Lock()
	defer done.Unlock()
}

// realTimeStore keeps a store outside the simulation. Inside, the clock would stand still
// for every compaction. Outside, compactions run beside the node's work, as they really do.
type realTimeStore struct{ disk kv.Store }

func (s realTimeStore) Get(key []byte) (value []byte, found bool) {
	inRealTime(func() { value, found = s.disk.Get(key) })
	return value, found
}

func (s realTimeStore) Size() (size int64) {
	inRealTime(func() { size = s.disk.Size() })
	return size
}

func (s realTimeStore) Write(b *kv.Batch)     { inRealTime(func() { s.disk.Write(b) }) }
func (s realTimeStore) WriteSync(b *kv.Batch) { inRealTime(func() { s.disk.WriteSync(b) }) }

func (s realTimeStore) ExpectMisses(prefix []byte) {
	inRealTime(func() { s.disk.ExpectMisses(prefix) })
}

type visitor = func(key, value []byte) bool

func (s realTimeStore) Scan(lo, hi []byte, visit visitor) {
	inParts(func(v visitor) { s.disk.Scan(lo, hi, v) }, func(last []byte) { lo = append(last, 0) }, visit)
}

func (s realTimeStore) ScanBack(lo, hi []byte, visit visitor) {
	inParts(func(v visitor) { s.disk.ScanBack(lo, hi, v) }, func(last []byte) { hi = last }, visit)
}

// inParts scans in real time and visits in simulated time. The parts grow, since most scans end early.
func inParts(scan func(visitor), goPast func(last []byte), visit visitor) {
	const longest = 512
	var part [][2][]byte
	for length := 1; ; length = min(8*length, longest) {
		part = part[:0]
		inRealTime(func() {
			scan(func(key, value []byte) bool {
				part = append(part, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
				return len(part) < length
			})
		})
		for _, pair := range part {
			if !visit(pair[0], pair[1]) {
				return
			}
		}
		if len(part) < length {
			return
		}
		goPast(part[length-1][0])
	}
}
