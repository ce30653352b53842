package mix

import (
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/round"
)

// lone is a core with no network, and a clock of its own.
type lone struct {
	*Core
	log  testLog
	now  time.Time
	done map[head.ID]bool
}

var loneRules = round.Rules{Need: 2, Lull: time.Second, Step: 250 * time.Millisecond}

func newLone(t testing.TB) *lone {
	l := &lone{log: newTestLog(t, "mix.example/log"), now: time.Unix(1e9, 0), done: map[head.ID]bool{}}
	l.Core = NewCore(func(h head.Head) bool { return l.done[h.ID()] }, l.now)
	l.now = l.now.Add(firstNews)
	return l
}

func (l *lone) handIn(addr netip.Addr, e Entry) bool {
	taken, _ := l.HandIn(addr, []Entry{e}, l.now)
	return taken[0]
}

func (l *lone) step() []*Flight {
	l.now = l.now.Add(loneRules.Step)
	flights, _ := l.Step(loneRules, l.now)
	return flights
}

func (l *lone) crowdAndStep() []*Flight {
	l.now = l.now.Add(time.Millisecond)
	for client := range CrowdSize {
		l.HandIn(address(client), nil, l.now)
	}
	return l.step()
}

func TestOneSiteIsOneClient(t *testing.T) {
	l := newLone(t)
	l.handIn(address(0), Entry{Head: l.log.head(1)})
	for i := range CrowdSize - 2 {
		l.HandIn(address(i), nil, l.now)
		l.HandIn(netip.AddrFrom16(address(i).As16()), nil, l.now)
		l.HandIn(netip.AddrFrom16([16]byte{0x20, 1, 6: byte(i)}), nil, l.now)
		l.HandIn(netip.Addr{}, nil, l.now)
	}
	if len(l.step()) > 0 {
		t.Fatal("49 clients released a head")
	}
	if l.HandIn(address(CrowdSize), nil, l.now); len(l.step()) != 1 {
		t.Fatal("50 clients released nothing")
	}
}

func TestEachHandInWaitsForACrowdAndOfferOfItsOwn(t *testing.T) {
	l, results := newLone(t), [3]int{}
	handIn := func(i int) {
		l.handIn(address(i), Entry{Head: l.log.head(1), Result: func(receipt.Receipt) { results[i]++ }})
	}
	handIn(0)
	handIn(1)
	first := l.crowdAndStep()
	if len(first) != 1 {
		t.Fatalf("one head in one crowd made %d flights", len(first))
	}
	handIn(2)
	l.Receipted(first[0], receipt.Receipt{}, l.now)
	l.Receipted(first[0], receipt.Receipt{}, l.now)
	if results != [3]int{1, 1, 0} || len(l.step()) > 0 {
		t.Fatalf("the later hand-in did not wait: results %v", results)
	}
	l.Receipted(l.crowdAndStep()[0], receipt.Receipt{}, l.now)
	if l.step(); results != [3]int{1, 1, 1} || l.pool.bound.Used()+l.window.used+len(l.flights)+len(l.pool.copies) != 0 {
		t.Errorf("results %v, or something is left", results)
	}
}

func TestLateNewsFreesOnlyWhatCameBeforeTheRound(t *testing.T) {
	l := newLone(t)
	l.handIn(address(0), Entry{Head: l.log.head(1)})
	l.now = l.now.Add(time.Minute)
	l.handIn(address(0), Entry{Head: l.log.head(2)})
	l.Hear(round.News{Round: 1, Frees: true, Cutoff: -time.Second}, round.Report{}, l.now, l.now)
	l.Hear(round.News{Round: 1, Frees: true}, round.Report{}, l.now, l.now)
	if flights := l.step(); len(flights) != 1 || flights[0].Head.Size() != 1 {
		t.Errorf("%d heads left", len(flights))
	}
}

func TestAWaitingHeadLeavesOnlyWithALaterCrowd(t *testing.T) {
	l, wait := newLone(t), true
	l.handIn(address(0), Entry{Head: l.log.head(1), Wait: func() bool { return wait }})
	left := len(l.crowdAndStep())
	wait = false
	if left += len(l.step()); left > 0 || len(l.crowdAndStep()) != 1 {
		t.Error("it left without a crowd, or not with one")
	}
}

func TestHeadsThatAreDoneFreeTheirRoomWhereverTheyAre(t *testing.T) {
	l := newLone(t)
	for size := range int64(1000) {
		if l.handIn(address(0), Entry{Head: l.log.head(size + 1)}); size == 300 {
			l.crowdAndStep()
		}
	}
	for size := range int64(1000) {
		l.done[l.log.head(size+1).ID()] = true
	}
	for range 20 {
		if len(l.step()) > 0 {
			t.Fatal("a head that is done was offered")
		}
	}
	if used := l.pool.bound.Used(); used != 0 || len(l.pool.waiting) != 0 {
		t.Errorf("%d bytes are in use", used)
	}
}

func TestNoFloodKeepsOutAForkOrAnotherClient(t *testing.T) {
	l := newLone(t)
	large := func(size int) head.Head { return l.log.head(int64(size), strings.Repeat("x", 7000)) }
	flood := Entry{Head: large(1)}
	for flooder := range 12 {
		for l.handIn(address(flooder), flood) {
		}
	}
	for size := range 1000 {
		l.Add([]Entry{{Head: large(size + 2)}}, l.now)
	}
	if used := l.pool.bound.Used(); used > poolBytes {
		t.Fatalf("the pool has %d bytes", used)
	}
	old, fork := l.log.head(5000), l.log.head(5001)
	if !l.handIn(address(99), Entry{Head: old}) || !l.handIn(address(0), Entry{Head: fork, Urgent: true}) {
		t.Fatal("a head was kept out")
	}
	l.window.size = 8
	flights := l.crowdAndStep()
	if flights[0].Head != fork || !slices.ContainsFunc(flights, func(f *Flight) bool { return f.Head == old }) || len(flights) > 5 {
		t.Errorf("the first of %d flights is %v", len(flights), flights[0].Head)
	}
}

func TestThePoolsBoundCountsWhatItHolds(t *testing.T) {
	l := newLone(t)
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := heap()
	for i := range 4000 {
		l.handIn(address(i), Entry{Head: l.log.head(int64(i + 1))})
	}
	l.crowdAndStep()
	if real, counted := heap()-before, l.pool.bound.Used(); real > counted*5/4 {
		t.Errorf("the pool takes %d bytes, and counts %d", real, counted)
	}
}

func TestOffersThatKeepFailingBackOff(t *testing.T) {
	l, roads := newLone(t), 0
	l.handIn(address(0), Entry{Head: l.log.head(1)})
	flights := l.crowdAndStep()
	for range 60 * round.StepsPerTick {
		for _, f := range flights {
			for range f.Roads {
				l.Lost(f)
				roads++
			}
		}
		flights = l.step()
	}
	if roads < 12 || roads > 18 {
		t.Errorf("a head took %d roads in a minute", roads)
	}
}

func TestPatienceFollowsTheNetworkAndNotTheLiars(t *testing.T) {
	for usual, want := range map[time.Duration]time.Duration{500 * time.Millisecond: time.Second, 2 * time.Second: 2550 * time.Millisecond} {
		var p patience
		for i := range 1000 {
			if p.observe(usual); i%8 == 0 {
				p.observe(7 * time.Second)
			}
		}
		if got := p.get(); got < want*9/10 || got > want*11/10 {
			t.Errorf("with answers after %v, patience is %v", usual, got)
		}
	}
}

func BenchmarkAHeadFromHandInToReceipt(b *testing.B) {
	l := newLone(b)
	var heads []head.Head
	for size := range int64(1000) {
		heads = append(heads, l.log.head(size+1))
	}
	for i := 0; b.Loop(); i++ {
		if l.handIn(address(i), Entry{Head: heads[i%len(heads)]}); i%len(heads) == 0 {
			for _, f := range l.step() {
				l.Receipted(f, receipt.Receipt{}, l.now)
			}
		}
	}
}
