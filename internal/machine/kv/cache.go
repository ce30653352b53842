package kv

const (
	memtableSize = 4 << 20
	// The bounds of the cache of blocks. The system's page cache is behind it.
	minCache   = 2 << 20
	maxCache   = 16 << 20
	largeCache = 128 << 20
)

// LimitCache lets the store cache about so many bytes, within its own bounds.
// It starts at the upper one. Calls must not overlap.
func (d *Disk) LimitCache(bytes int) {
	bytes = min(max(bytes, minCache), d.cacheBound)
	d.releaseCache()
	if d.cache.Size() > int64(2*bytes) {
		// The few blocks that would stay lie all over the heap, and would keep its pages in use.
		d.cache.Reserve(int(d.cache.MaxSize()))()
	}
	d.releaseCache = d.cache.Reserve(d.cacheBound - bytes)
}
