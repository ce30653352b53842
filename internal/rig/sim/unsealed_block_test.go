package sim_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A watchedDisk tells of each write before the writer goes on.
type watchedDisk struct {
	kv.Store
	written func()
}

func (d watchedDisk) Write(b *kv.Batch) {
	d.Store.Write(b)
	d.written()
}

func (d watchedDisk) WriteSync(b *kv.Batch) {
	d.Store.WriteSync(b)
	d.written()
}

func hasRecord(disk kv.Store, key feed.Key) (found bool) {
	disk.Scan([]byte{0}, []byte{0xff}, func(stored, _ []byte) bool {
		found = bytes.Contains(stored, key[:])
		return !found
	})
	return found
}

func TestTheNewestHeadReachesTheRelaysAfterAPowerCutAtItsAuditor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := quietWorld(t, 3, 1, directory.Timing{})
		name, newest := w.auditors[0], log.Sign(log.Size()+5)
		key := entry.HeadKey(w.Open(newest.Note))
		var image atomic.Pointer[kv.Memory]
		w.Prepare = func(env *host.Env) {
			disk := w.Disk(name)
			env.Store = watchedDisk{disk, func() {
				if image.Load() == nil && hasRecord(disk, key) {
					w.Net.Partition(func(string, string) bool { return true })
					disk.WriteSync(&kv.Batch{})
					image.CompareAndSwap(nil, disk.CrashImage())
				}
			}}
		}
		w.Boot(name)
		w.awaitEdition()
		log.Grow(5)
		w.Within(time.Minute, "the power fails as the head is stored", func() bool { return image.Load() != nil })
		w.SetDisk(name, image.Load())
		time.Sleep(15 * time.Second)
		w.Net.Partition(nil)
		w.Boot(name)
		w.awaitEdition()
		w.allFind(time.Minute, newest, api.Consistent)
		w.Within(time.Minute, "a relay has the log's newest head", func() bool { return w.lists(w.relays[0], newest) })
		w.pollenReaches(time.Minute, newest.Size)
		w.pollenReaches(time.Minute, log.Grow(5).Size)
	})
}
