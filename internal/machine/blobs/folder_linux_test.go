package blobs

import (
	"bytes"
	"crypto/rand"
	"maps"
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/must"
)

// cachedPages counts those of a file that the system has in its cache, and reads none.
func cachedPages(file *os.File, length int) (count int) {
	mapped := must.Get(unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ, unix.MAP_SHARED))
	defer func() { must.Do(unix.Munmap(mapped)) }()
	states := make([]byte, length/os.Getpagesize())
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(length), uintptr(unsafe.Pointer(&states[0])))
	for _, state := range states {
		count += int(state & 1)
	}
	return count
}

func TestAPeekThatNoVeilHidesLeavesNothingInTheCache(t *testing.T) {
	const length, reads = 4 << 20, 100
	f := NewFolder(t.TempDir())
	must.Do(f.Put("name", make([]byte, length)))
	file := must.Get(os.Open(f.path("name")))
	defer file.Close()
	for _, favoured := range [][]string{nil, {"name"}} {
		f.Favour(slices.Values(favoured))
		f.Survey(maps.All(map[string]int64{}))
		must.Do(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		if cachedPages(file, length) > 0 {
			t.Skip("the temporary folder is not on a disk")
		}
		waited := 0
		for i := range int64(reads) {
			before := cachedPages(file, length)
			if must.Get(f.peek("name", make([]byte, 3000), i*40_000)) { // A virtual disk may be done before the system would wait.
				continue
			}
			waited++
			if cachedPages(file, length) > before || !f.IsQuick() {
				t.Fatalf("read %d stays in the cache, or brings the veil back", i)
			}
		}
		f.Survey(func(yield func(string, int64) bool) {
			for i := int64(0); i < reads && yield("name", 20_000+i*40_000); {
				i++
			}
		})
		if waited > 0 && f.IsQuick() {
			t.Error("a survey does not notice that the blob has left the cache")
		}
	}
}

func TestRereadingGivesTheWholeBlobOrFails(t *testing.T) {
	f := NewFolder(t.TempDir())
	for _, length := range []int{1, directAlignment, directBytes - 1, directBytes, 2*directBytes + 77} {
		blob, got := make([]byte, length), make([]byte, length+1)
		_, _ = rand.Read(blob)
		must.Do(f.Put("name", blob))
		if err := f.Reread("name", got[:length]); err != nil || !bytes.Equal(got[:length], blob) {
			t.Errorf("%d bytes read as others: %v", length, err)
		}
		if f.Reread("name", got) == nil || f.Reread("unknown", got) == nil {
			t.Errorf("it reads what a folder with %d bytes does not have", length)
		}
	}
}
