package feed

import "sync"

// recentKeys remembers at least the last size keys that were added.
type recentKeys struct {
	size int

	mu           sync.RWMutex
	newer, older map[Key]struct{}
}

func (r *recentKeys) has(key Key) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	_, held := r.newer[key]
	if !held {
		_, held = r.older[key]
	}
	return held
}

func (r *recentKeys) add(keys []Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range keys {
		if r.newer == nil || len(r.newer) == r.size {
			r.newer, r.older = map[Key]struct{}{}, r.newer
		}
		r.newer[key] = struct{}{}
	}
}

func (r *recentKeys) remove(key Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.newer, key)
	delete(r.older, key)
}
