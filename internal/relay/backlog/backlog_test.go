package backlog

import (
	"bytes"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

var (
	busy, quiet = headtest.NewSigner("example.com/busy"), headtest.NewSigner("example.com/quiet")
	logs        = headtest.Logs(busy, quiet)
	prefix      = []byte("q")
	now         = time.Now()
)

func anyLog(head.LogID) bool { return true }

func open(checkpoint []byte) head.Head { return must.Get(logs.Open(checkpoint)) }

func add(b *Backlog, log *headtest.Signer, client uint64, sizes ...int64) {
	for _, size := range sizes {
		b.Add(client, []Entry{{Head: log.Head(head.Tree{N: size})}}, now)
	}
}

// take gives a crowd, and returns the sizes of so many heads at most.
func take(b *Backlog, isUrgent bool, most int) (sizes []int64) {
	for b.Release(now, now); len(sizes) < most; {
		turn, ok := b.Next(isUrgent, anyLog, logs)
		if !ok {
			break
		}
		sizes = append(sizes, turn.Head.Size())
		b.End(turn)
	}
	return sizes
}

func TestLogsAndClientsTakeTurnsInMemoryAndOnTheDisk(t *testing.T) {
	for _, memory := range []int{0, 2000, 1 << 20} {
		b := Open(kv.NewMemory(), prefix, 1<<20, memory)
		b.queues[ordinary].lineOf(lineID{log: busy.Head(head.Tree{N: 1}).LogID()}).round = 1<<31 - 2
		for range 2 {
			add(b, busy, 1, 1, 2, 3, 4)
			add(b, busy, 2, 11, 12)
			add(b, quiet, 1, 21, 22)
			if got := take(b, false, 9); !slices.Equal(got, []int64{1, 21, 11, 22, 2, 12, 3, 4}) {
				t.Errorf("with %d bytes of memory, got %v", memory, got)
			}
		}
		if b.Bytes() != 0 || b.shelf.store.Size() != 0 || len(b.copies) != 0 || b.shelf.memory != memory || b.Counts() != (Counts{Ended: 16}) {
			t.Errorf("with %d bytes of memory, something is left", memory)
		}
	}
}

func TestNewcomersPassAFlood(t *testing.T) {
	const flooders, each, newcomers = 50, 2000, 100
	l := new(queue).lineOf(lineID{})
	for i := range uint32(flooders * each) {
		l.add(slot{turn: i % flooders})
	}
	for client := range uint32(newcomers) {
		l.add(slot{number: 1, turn: flooders + client})
	}
	var passed uint64
	for range 3*flooders + newcomers {
		passed += l.next().number
	}
	if passed < newcomers-2 { // Each has all its cells among the flooders' once in 170,000 times.
		t.Errorf("%d of %d left in three rounds", passed, newcomers)
	}
}

func TestNoFloodKeepsOutAForkOrAnotherClient(t *testing.T) {
	const room, flooders = 16 << 20, 12
	b := Open(kv.NewMemory(), prefix, room, room)
	flood := []Entry{{Head: open(busy.Sign(head.Tree{N: 1}, strings.Repeat("x", 7000)))}}
	for flooder := range uint64(flooders) {
		for b.Add(flooder, flood, now)[0] {
		}
	}
	other := uint64(flooders)
	for slices.ContainsFunc(b.uncrowded, func(h held) bool { return h.account == uint16(b.hash(flood[0].Head.LogID(), other, -1)) }) {
		other++ // One client in 5,000 shares a flooder's account.
	}
	old, fork := Entry{Head: busy.Head(head.Tree{N: 2})}, Entry{Head: busy.Head(head.Tree{N: 3}), Urgent: true}
	if !b.Add(other, []Entry{old}, now)[0] || !b.Add(0, []Entry{fork}, now)[0] || b.Bytes() > room {
		t.Fatalf("a head was kept out, or %d bytes are in", b.Bytes())
	}
	if first, others := take(b, true, 9), take(b, false, flooders+1); !slices.Equal(first, []int64{3}) || !slices.Contains(others, 2) {
		t.Errorf("the first heads are %v and %v", first, others)
	}
}

func TestAnOrdinaryHandInPassesAFloodFromItsOwnAddress(t *testing.T) {
	const flooders, size, rounds = 8, 60, 2
	replay := busy.Head(head.Tree{N: 1})
	for name, flood := range map[string][]Entry{
		"acknowledged": slices.Repeat([]Entry{{Head: replay, Bulk: true}}, size),
		"spare":        slices.Repeat([]Entry{{Head: replay, Bulk: true, Spare: true}}, size),
		"read late":    {{Head: replay, Bulk: true, Spare: true, Among: size}},
	} {
		b := Open(kv.NewMemory(), prefix, 16<<20, 16<<20)
		for n := range uint64(20 * flooders) {
			b.Add(n%flooders, flood, now)
		}
		b.Add(0, []Entry{{Head: busy.Head(head.Tree{N: 2}), Bulk: true, Spare: flood[0].Spare}}, now)
		if before := slices.Index(take(b, false, 10_000), 2); before < 0 || before > rounds*flooders {
			t.Errorf("%s: %d heads went before it", name, before)
		}
	}
}

func TestSpareHeadsHaveFewTurnsButSome(t *testing.T) {
	b := Open(kv.NewMemory(), prefix, 1<<20, 1<<20)
	for client := range uint64(100) {
		b.Add(client, []Entry{{Head: busy.Head(head.Tree{N: 1}), Spare: true}, {Head: busy.Head(head.Tree{N: 2})}}, now)
	}
	first := slices.DeleteFunc(take(b, false, 3*spareTurns), func(size int64) bool { return size == 2 })
	if rest := take(b, false, 200); len(first) != 3 || len(rest) != 200-3*spareTurns {
		t.Errorf("%d spare heads went first, and %d heads later", len(first), len(rest))
	}
}

func TestAdoptedHeadsComeOnceUnlessTheyBecomeUrgentAndDoNotWaitAsOneClient(t *testing.T) {
	b := Open(kv.NewMemory(), prefix, 16<<20, 16<<20)
	var recovered []Entry
	for size := range int64(200) {
		recovered = append(recovered, Entry{Head: busy.Head(head.Tree{N: size + 1})})
	}
	b.Adopt(recovered, now)
	recovered[0].Urgent = true
	b.Adopt(recovered, now)
	b.Adopt(recovered, now)
	for client := range uint64(10) {
		add(b, busy, client, slices.Repeat([]int64{999}, 200)...)
	}
	first := slices.DeleteFunc(take(b, false, 500), func(size int64) bool { return size == 999 })
	if urgent := take(b, true, 9); len(first) != 200 || len(urgent) != 1 || b.Counts().Waiting != 1700 {
		t.Errorf("%d recovered heads went first, %d were urgent, and %+v", len(first), len(urgent), b.Counts())
	}
}

func TestTheWaitForAReceiptBeginsWithTheCrowd(t *testing.T) {
	b, crowd := Open(kv.NewMemory(), prefix, 1<<20, 0), now.Add(time.Hour)
	add(b, busy, 1, 1)
	if _, ok := b.Next(false, anyLog, logs); ok || b.LongestWait(crowd) != 0 {
		t.Error("a head with no crowd is in line")
	}
	b.Release(now, crowd)
	if got := b.LongestWait(crowd.Add(time.Minute)); got != time.Minute {
		t.Errorf("a minute after the crowd, the wait is %v", got)
	}
}

func TestTheDiskShowsNoHeadOrTicketAndARestartEmptiesIt(t *testing.T) {
	store := kv.NewMemory()
	b, e := Open(store, prefix, 1<<20, 0), Entry{Head: busy.Head(head.Tree{N: 1}), WaitUntil: 5, Lodged: true, Ticket: "a ticket", Index: 3}
	b.Add(1, []Entry{e, e}, now)
	b.Release(now, now)
	turn, _ := b.Next(false, anyLog, logs)
	if !bytes.Equal(turn.Head.Bytes(), e.Head.Bytes()) {
		t.Errorf("got the head %v back", turn.Head)
	}
	if turn.Head = e.Head; turn.Entry != e || store.Size() == 0 {
		t.Errorf("got %+v back, and %d bytes stay", turn.Entry, store.Size())
	}
	store.Scan(prefix, kv.End(prefix), func(_, value []byte) bool {
		if bytes.Contains(value, []byte(e.Head.Origin())) || bytes.Contains(value, []byte(e.Ticket)) {
			t.Errorf("the disk has %q", value)
		}
		return true
	})
	if Open(store, prefix, 1<<20, 0); store.Size() != 0 {
		t.Errorf("%d bytes outlast their key", store.Size())
	}
}

// BenchmarkAMillionHeads uses a real disk. Use -benchtime 1x.
func BenchmarkAMillionHeads(b *testing.B) {
	const heads = 1_000_000
	store, h := must.Get(kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler))), busy.Head(head.Tree{N: 1})
	defer store.Close()
	heapBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	timed := func(unit string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(float64(time.Since(began).Microseconds())/heads, unit)
	}
	for b.Loop() {
		backlog, before := Open(store, prefix, 1<<30, 0), heapBytes()
		timed("µs/add", func() {
			for client := range uint64(heads) {
				backlog.Add(client, []Entry{{Head: h}}, now)
			}
			backlog.Release(now, now)
		})
		b.ReportMetric((heapBytes()-before)/heads, "heap-bytes/head")
		timed("µs/drain", func() {
			for range heads {
				turn, _ := backlog.Next(false, anyLog, logs)
				backlog.End(turn)
			}
		})
	}
}

func TestSpareHeadsTakeLittleOfACongestedRoad(t *testing.T) {
	b, congested := Open(kv.NewMemory(), prefix, 1<<20, 1<<20), true
	b.Congested = func() bool { return congested }
	for client := range uint64(100) {
		b.Add(client, []Entry{{Head: busy.Head(head.Tree{N: 1}), Spare: true}}, now)
	}
	b.Release(now, now)
	var out []Turn
	begin := func(want int) {
		t.Helper()
		for turn, ok := b.Next(false, anyLog, logs); ok; turn, ok = b.Next(false, anyLog, logs) {
			out = append(out, turn)
		}
		if len(out) != want {
			t.Fatalf("%d spare heads have left, want %d", len(out), want)
		}
	}
	begin(sparesOut)
	b.End(out[0])
	begin(sparesOut + 1)
	congested = false
	begin(100)
}
