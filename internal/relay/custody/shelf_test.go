package custody

import (
	"bytes"
	"log/slog"
	"testing"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAShelfKeepsTheOrderOfArrivalOverRestarts(t *testing.T) {
	disk := kv.NewMemory()
	labelOf := func(n byte) label { return label{shortHash([]byte{n}), []string{"", first}[n%2]} }
	for n := byte(0); n < 20; n += 4 {
		shelf := openShelf(disk)
		for i := range byte(4) {
			shelf.put(t.Context(), labelOf(n+i), []byte{n + i}, false)
		}
	}
	var batch kv.Batch
	shelf := openShelf(disk)
	for n := range byte(15) {
		shelf.remove(labelOf(n+2), &batch)
	}
	disk.Write(&batch)

	var left []byte
	disk.Scan(shelfPrefix, kv.End(shelfPrefix), func(_, value []byte) bool {
		left = append(left, value...)
		return true
	})
	if want := []byte{0, 1, 17, 18, 19}; !bytes.Equal(left, want) {
		t.Errorf("the disk has %v, want %v", left, want)
	}
	if own, others := shelf.labels(true), shelf.labels(false); len(own) != 2 || len(others) != 3 || shelf.get(labelOf(2)) != nil {
		t.Errorf("the shelf has %d own parcels and %d others, and gives %v for a removed one", len(own), len(others), shelf.get(labelOf(2)))
	}
}

func TestParcelsMoveFromTheStoreToTheReelAlsoAfterAnInterruption(t *testing.T) {
	const count = 2*movedAtOnce + 1
	disk := must.Get(kv.OpenDisk(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer disk.Close()
	var old kv.Batch
	for n := range byte(count) {
		if old.Set(label{Name{n}, first}.key(uint64(n)+1), []byte{n}); n == 3 {
			disk.Reel().WriteSync(&old)
		}
	}
	disk.WriteSync(&old)
	for range 2 {
		shelf := openShelf(disk)
		for n := range byte(count) {
			if got := shelf.get(label{Name{n}, first}); !bytes.Equal(got, []byte{n}) {
				t.Fatalf("parcel %d is %v", n, got)
			}
		}
	}
	disk.Scan(shelfPrefix, kv.End(shelfPrefix), func(_, _ []byte) bool {
		t.Error("the store still has a parcel")
		return false
	})
}
