package feed

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

// headOf makes a head of one of two logs.
func headOf(i int) Entry {
	e := makeEntry(kindHead, fmt.Sprint(i))
	e.Key[1] = byte(i % 2)
	return e
}

func (f *Feed) countKind(kind byte) (count int) {
	f.Scan([]byte{kind}, []byte{kind + 1}, func(Record) bool { count++; return true })
	return count
}

func TestASnapshotGivesEachRoleItsPartOnce(t *testing.T) {
	simulate(t, 3, 6, func(n *testNet) {
		var scans atomic.Int32
		var firstKind atomic.Int32
		n.boot()
		var window []Addition
		for i := range MaxKeys + 100 {
			window = append(window, Addition{Entry: headOf(i)})
		}
		evidence, private := makeEntry(kindEvidence, "fork"), makeEntry(kindEvidence, "private")
		for _, name := range n.auditors {
			n.feed(name).Append(append(window, Addition{Entry: evidence}, Addition{Entry: private, Unlisted: true}))
		}
		n.adapt = func(env *host.Env) {
			env.Net = spy{env.Net, func(_, method string, request []byte) {
				if method == string(ListKeys) && must.Get(peer.Decode[KeyRange](request)).From[0] == 0 {
					scans.Add(1)
				}
			}}
		}
		n.onDelivery = func(name string, d Delivery) {
			if name == auditor(0) {
				firstKind.CompareAndSwap(0, int32(d.Entries[0].Key[0]))
				time.Sleep(100 * time.Millisecond)
			}
		}
		n.wipe(auditor(0))
		n.await("holding the evidence", 200*time.Millisecond, n.auditors[:1], (*Feed).HasVitals)
		if f := n.feed(auditor(0)); !f.lists(evidence.Key) || f.ready.isDone() {
			t.Error("the evidence did not come before the rest")
		}
		n.awaitReady(5*time.Second, auditor(0))
		if f := n.feed(auditor(0)); f.countKind(kindHead) != len(window) || f.countKind(kindEvidence) != 1 || firstKind.Load() != kindEvidence {
			t.Errorf("the auditor has %d heads and %d pieces of evidence, and began with %c", f.countKind(kindHead), f.countKind(kindEvidence), firstKind.Load())
		}
		n.wipe(relay(0))
		n.awaitReady(5*time.Second, relay(0))
		if f := n.feed(relay(0)); f.countKind(kindHead) != 2*lastHeads || f.countKind(kindEvidence) != 1 {
			t.Errorf("the relay has %d heads and %d pieces of evidence", f.countKind(kindHead), f.countKind(kindEvidence))
		}
		if time.Sleep(time.Minute); scans.Load() != 1 {
			t.Errorf("the window was scanned %d times", scans.Load())
		}
	})
}

func TestOldLivesLeaveTheVectorAndNobodyMissesThem(t *testing.T) {
	simulate(t, 3, 3, func(n *testNet) {
		n.boot()
		away := []string{auditor(2), relay(2)}
		for _, name := range away {
			n.Crash(name)
		}
		var keys []Key
		for life := range 3 {
			n.start(auditor(0))
			keys = append(keys, n.publish(auditor(0), kindUnresolved, fmt.Sprint(life)), n.publish(auditor(0), kindHead, fmt.Sprint(life)))
			time.Sleep(5 * time.Second)
		}
		time.Sleep(Retention + 5*time.Minute)
		for _, name := range without(n.all(), away...) {
			if f := n.feed(name); len(f.shelf.vector(Main, anySigner)) != 3 || len(f.shelf.vector(Unresolved, anySigner)) > 1 {
				t.Errorf("%s has %v and %v", name, f.shelf.vector(Main, anySigner), f.shelf.vector(Unresolved, anySigner))
			}
		}
		n.start(away...)
		n.awaitReady(5*time.Second, away...)
		for _, key := range keys {
			n.awaitKey(key, 0, auditor(2))
		}
		n.awaitKey(keys[1], 0, relay(2))
		time.Sleep(time.Minute)
		scans := n.count(string(ListKeys))
		if time.Sleep(5 * time.Minute); n.count(string(ListKeys)) != scans {
			t.Error("the nodes keep taking snapshots")
		}
	})
}

func TestRecordsFromBeforeBlocksSpread(t *testing.T) {
	simulate(t, 3, 4, func(n *testNet) {
		var keys []Key
		cursor := tableKey(tableCursors, []byte("relay-1"))
		for i, name := range append(n.auditors[:4:4], relay(0)) {
			e := headOf(i)
			if name == relay(0) {
				e = makeEntry(kindEvidence, "at a relay only")
			}
			var b kv.Batch
			b.Set(cursor, []byte("progress"))
			b.Set(tableKey(tableCaughtUp, nil), nil)
			n.Disk(name).Write(&b)
			openStore(n.Disk(name), nil).Append([]Addition{{Entry: e}})
			keys = append(keys, e.Key)
		}
		n.boot()
		for _, key := range keys {
			n.awaitKey(key, 0, n.auditors...)
		}
		if _, kept := n.Disk(auditor(0)).Get(cursor); kept {
			t.Error("the cursors are still there")
		}
	})
}

func TestAFloodPushesOutOnlyItsOwnBlocks(t *testing.T) {
	disk := kv.NewMemory()
	s := openShelf(disk, false)
	s.bound[Main] = 100 << 10
	quiet, loud := Stream{Signer: 1}, Stream{Signer: 2}
	s.put(Block{Stream: quiet}, false, false)
	for i := range uint64(1000) {
		s.put(Block{Stream: loud, Number: i, Entries: make([]byte, 1000)}, false, false)
	}
	s = openShelf(disk, false)
	page := s.pageFor(nil, Main, anySigner)
	if gone := page.Gone[loud]; s.used[Main] > 100<<10 || len(page.Gone) != 1 || len(gone) != 1 || int(gone[0][1])+len(page.Blocks) != 1001 {
		t.Errorf("%d bytes in %d blocks are kept, and %v is gone", s.used[Main], len(page.Blocks), page.Gone)
	}
}
