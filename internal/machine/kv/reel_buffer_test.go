package kv

import (
	"fmt"
	"maps"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestValuesThatWaitForASyncKeepNoOutgrownBuffer(t *testing.T) {
	disk := openOn(vfs.NewMem(), "store")
	defer func() { must.Do(disk.Close()) }()
	r, want := disk.Reel(), map[string]string{}
	for _, sync := range []func(){func() { r.WriteSync(&Batch{}) }, r.endFile, r.endFile} {
		buffers := map[weak.Pointer[byte]]int{}
		for range 100 {
			var b Batch
			key := fmt.Sprintf("key%03d", len(want))
			want[key] = strings.Repeat(key, 1000)
			b.Set([]byte(key), []byte("replaced"))
			b.Set([]byte(key), []byte(want[key]))
			r.apply(&b)
			buffers[weak.Make(&r.unwritten[0])] = cap(r.unwritten)
		}
		runtime.GC()
		alive := 0
		for buffer, size := range buffers {
			if buffer.Value() != nil {
				alive += size
			}
		}
		if alive > 2*len(r.unwritten) {
			t.Errorf("%d bytes wait in %d", len(r.unwritten), alive)
		}
		if !maps.Equal(contentsOf(r), want) {
			t.Error("the waiting values have changed")
		}
		sync()
		r.cleaners.Wait()
	}
}
