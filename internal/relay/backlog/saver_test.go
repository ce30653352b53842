package backlog

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
)

var savedPrefix = []byte("s")

func savedOn(disk kv.Store, key, oldKey ed25519.PrivateKey) (sizes []int64) {
	for _, checkpoint := range NewSaver(disk, savedPrefix, 0, key, oldKey).Earlier {
		if checkpoint != nil {
			sizes = append(sizes, open(checkpoint).Size())
		}
	}
	return sizes
}

func TestAHeadWithoutCustodyIsOnTheDiskUntilItEnds(t *testing.T) {
	for _, memory := range []int{0, 1 << 20} {
		bubble.Test(t, func(t *testing.T) {
			disk, key, next := kv.NewMemory(), hosttest.Key("relay"), hosttest.Key("its next key")
			b := Open(disk, prefix, 1<<20, memory)
			b.Saver = NewSaver(disk, savedPrefix, 1<<20, key, nil)
			ctx, stop := context.WithCancel(t.Context())
			go b.Saver.Run(ctx)
			give := func(size int64, e Entry) {
				e.Head = busy.Head(head.Tree{N: size})
				b.Add(1, []Entry{e}, b.began)
			}
			give(1, Entry{Lodged: true})
			give(2, Entry{Unkept: true, Spare: true})
			time.Sleep(2 * savePause)
			image := disk.CrashImage()
			if got := savedOn(image, next, key); !slices.Equal(got, []int64{2}) || savedOn(image, next, nil) != nil {
				t.Errorf("a power cut and a new key leave %v, and %v without the old key", got, savedOn(image, next, nil))
			}
			image.Scan([]byte{0}, []byte{255}, func(_, value []byte) bool {
				if bytes.Contains(value, []byte("example.com")) {
					t.Error("a head is on the disk in the clear")
				}
				return true
			})
			b.Release(time.Now(), time.Now())
			for turn, ok := b.Next(false, anyLog, logs); ok; turn, ok = b.Next(false, anyLog, logs) {
				b.End(turn)
			}
			give(3, Entry{Unkept: true})
			stop()
			time.Sleep(time.Millisecond)
			if got := savedOn(disk.CrashImage(), key, nil); !slices.Equal(got, []int64{3}) {
				t.Errorf("a clean stop leaves %v", got)
			}
		})
	}
}

type hungDisk struct {
	kv.Store
	hang chan struct{}
}

func (d hungDisk) WriteSync(*kv.Batch) { <-d.hang }

func TestADiskThatHangsHoldsNoUnkeptHeadUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := hungDisk{kv.NewMemory(), make(chan struct{})}
		defer close(disk.hang)
		b := Open(disk, prefix, 1<<20, 1<<20)
		b.Saver = NewSaver(disk, savedPrefix, 4<<10, hosttest.Key("relay"), nil)
		go b.Saver.Run(t.Context())
		for size := range int64(100) {
			b.Add(uint64(size), []Entry{{Head: busy.Head(head.Tree{N: 1 + size}), Unkept: true}}, b.began)
			time.Sleep(savePause)
		}
		if b.Release(time.Now(), time.Now()); b.Counts().Queued != 100 || b.Saver.room.Used() > 4<<10 {
			t.Errorf("%d heads are in line, and %d bytes wait for the disk", b.Counts().Queued, b.Saver.room.Used())
		}
	})
}
