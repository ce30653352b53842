package heartbeat

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
)

// An inventory has the keys that this relay vouches for, in the order in which it began to.
type inventory struct {
	mu      sync.RWMutex
	run     uint64
	numbers map[Key]uint64
	// list also has withdrawn keys, until those are half of it.
	list []numberedKey
	last uint64
	// withdrawn has the latest of all withdrawals.
	withdrawn   []Key
	withdrawals uint64
}

type numberedKey struct {
	number uint64
	key    Key
}

func newInventory() *inventory {
	return &inventory{run: rand.Uint64() | 1, numbers: map[Key]uint64{}}
}

// add reports whether there was room.
func (v *inventory) add(key Key) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.numbers[key] == 0 && len(v.numbers) < MaxKeys {
		v.last++
		v.numbers[key], v.list = v.last, append(v.list, numberedKey{v.last, key})
	}
	return v.numbers[key] != 0
}

func (v *inventory) remove(key Key) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.numbers[key] == 0 {
		return
	}
	delete(v.numbers, key)
	v.withdrawals++
	v.withdrawn = append(v.withdrawn[max(len(v.withdrawn)+1-maxWithdrawn, 0):], key)
	if len(v.list) > 2*len(v.numbers) {
		v.list = slices.DeleteFunc(v.list, v.isWithdrawn)
	}
}

func (v *inventory) isWithdrawn(k numberedKey) bool { return v.numbers[k.key] != k.number }

func (v *inventory) has(key Key) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.numbers[key] != 0
}

func (v *inventory) size() int {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return len(v.numbers)
}

// answer gives what is new, and then older keys from the newest down: most clients bring young heads.
func (v *inventory) answer(known Cursor, most int) (a Answer) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	missed := v.withdrawals - known.Withdrawn
	if known.Run == v.run && missed <= uint64(len(v.withdrawn)) {
		a.Withdrawn = slices.Clone(v.withdrawn[len(v.withdrawn)-int(missed):])
	} else {
		a.Reset, known = true, Cursor{From: v.last, To: v.last}
	}
	give := func(k numberedKey) {
		if !v.isWithdrawn(k) {
			a.Vouched = append(a.Vouched, k.key)
		}
	}
	newer, older := v.list[v.countUpTo(known.To):], v.list[:v.countUpTo(known.From)]
	for ; len(newer) > 0 && len(a.Vouched) < most; newer = newer[1:] {
		give(newer[0])
		known.To = newer[0].number
	}
	for ; len(older) > 0 && len(a.Vouched) < most; older = older[:len(older)-1] {
		give(older[len(older)-1])
		known.From = older[len(older)-1].number - 1
	}
	a.Next, a.More = Cursor{v.run, known.From, known.To, v.withdrawals}, len(newer)+len(older) > 0
	return a
}

func (v *inventory) countUpTo(number uint64) int {
	at, found := slices.BinarySearchFunc(v.list, number, func(k numberedKey, number uint64) int { return cmp.Compare(k.number, number) })
	if found {
		at++
	}
	return at
}
