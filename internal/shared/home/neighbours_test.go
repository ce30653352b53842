package home

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestAUsedDiskWithManyDepositsSoonHasThoseThatItLacked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 3, 1, log.Config())
		var common, later kv.Batch
		var lacked []feed.Key
		common.Set(markKey, nil)
		first := entry.HeadKey(log.Head(head.Tree{N: 1}))
		for i := range uint64(150_000) { // These would not verify, and need not.
			key := first
			copy(key[feed.KeySize-8:], kv.Uint(i))
			common.Set(safeKey(key), fmt.Append(nil, "deposit ", i))
		}
		for size := range int64(20) {
			h := log.Head(head.Tree{N: 1 + 1000*size})
			lacked = append(lacked, entry.HeadKey(h))
			later.Set(safeKey(entry.HeadKey(h)), h.Bytes())
		}
		var safe *Safe
		for _, name := range []string{"relay-2", "relay-1", "relay-0"} {
			disk := kv.NewMemory()
			if disk.WriteSync(&common); name != "relay-0" {
				disk.WriteSync(&later)
			}
			c.SetDisk(name, disk)
			c.Start(name, func(env host.Env) func(context.Context) {
				if safe = NewSafe(env, "probe"); name != "relay-0" {
					return nil
				}
				return safe.stayRestored
			})
		}
		for began := time.Now(); !safe.Restored(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 15*time.Second {
				t.Fatal("the safe is not restored")
			}
		}
		if safe.filled.Load().unlisted.Load() {
			t.Error("deposits that the disk had were verified again")
		}
		disk := c.Disk("relay-0").CrashImage()
		for _, key := range lacked {
			if _, held := disk.Get(safeKey(key)); !held {
				t.Errorf("the deposit of size %d is missing", entry.SizeOf(key))
			}
		}
	})
}
