package feed_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
)

func TestNodesThatLostTheirDisksCannotCatchUpFromEachOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 3, 3)
		n.bootAll()
		n.add("relay-0", true, key(vital, 1))
		time.Sleep(time.Second)
		wiped := []string{"auditor-0", "auditor-1", "auditor-2"}
		n.Net.Partition(func(from, to string) bool { return slices.Contains(wiped, from) != slices.Contains(wiped, to) })
		for _, name := range wiped {
			n.Crash(name)
			n.SetDisk(name, kv.NewMemory())
		}
		for _, name := range wiped {
			n.boot(name)
		}
		if time.Sleep(10 * time.Minute); slices.ContainsFunc(wiped, n.isReady) {
			t.Fatal("a node is ready that has heard only blank disks")
		}
		// One way out, for one of them, serves all.
		n.Net.Partition(func(from, to string) bool {
			return slices.Contains(wiped, from) != slices.Contains(wiped, to) && from != wiped[0] && to != wiped[0]
		})
		time.Sleep(time.Minute)
		for _, name := range wiped {
			if !n.isReady(name) || !n.has(name, key(vital, 1)) {
				t.Errorf("%s: ready %v, has the entry %v", name, n.isReady(name), n.has(name, key(vital, 1)))
			}
		}
	})
}

func TestANewNetworkStartsWithAThirdOfItsNodesMissing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 30, 6)
		var up []string
		for i, name := range n.names {
			if i%3 != 0 {
				up = append(up, name)
				n.boot(name)
			}
		}
		time.Sleep(30 * time.Second)
		if waiting := slices.DeleteFunc(up, n.isReady); len(waiting) > 0 {
			t.Errorf("not ready: %v", waiting)
		}
	})
}

func TestOnlyARelayWithABlankDiskWaitsForOldEntries(t *testing.T) {
	for _, blank := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			n := newFeeds(t, 3, 0)
			n.Net.Delay = 40 * time.Millisecond
			n.bootAll()
			time.Sleep(10 * time.Second)
			n.Crash("relay-1")
			if n.Crash("relay-2"); blank {
				n.SetDisk("relay-2", kv.NewMemory())
			}
			var flood []feed.Key
			for i := range feed.MaxKeys - 2 {
				flood = append(flood, key(old, i))
			}
			needed := []feed.Key{key(vital, 1), key(plain, 1)}
			n.add("relay-0", false, slices.Concat(needed, flood)...)
			n.boot("relay-2")
			<-n.feeds["relay-2"].Ready()
			if got := n.count("relay-2", flood); n.count("relay-2", needed) != len(needed) || (got == len(flood)) != blank {
				t.Errorf("blank = %v: ready with %d needed entries and %d old ones", blank, n.count("relay-2", needed), got)
			}
			if time.Sleep(30 * time.Second); n.count("relay-2", flood) != len(flood) {
				t.Errorf("blank = %v: some old entries never came", blank)
			}
		})
	}
}
