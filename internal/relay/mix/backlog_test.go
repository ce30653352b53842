package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

func (l *lone) handInMany(from, n int) {
	for i := from; i < from+n; i++ {
		l.handIn(address(i), Entry{Head: l.log.head(int64(i + 1))})
	}
}

func TestRecoveredHeadsDoNotWaitAsOneClient(t *testing.T) {
	l := newLone(t)
	l.SetCarriers(1)
	var recovered []Entry
	for size := range int64(200) {
		recovered = append(recovered, Entry{Head: l.log.head(size + 1)})
	}
	l.Add(recovered, l.now)
	l.handInMany(200, 2000)
	sent := 0
	for _, f := range l.crowdAndStep() {
		if f.Head.Size() <= 200 {
			sent++
		}
	}
	if sent != len(recovered) {
		t.Errorf("%d of %d recovered heads went ahead of later ones", sent, len(recovered))
	}
}

func TestHeadsThatAuditorsDroppedGoAgainSoonAndFewerAtOnce(t *testing.T) {
	l := newLone(t)
	l.SetCarriers(2)
	l.handInMany(0, 5000)
	first := l.crowdAndStep()
	for _, f := range first {
		l.Noticed(f, l.now, func() bool { return true })
	}
	l.now = l.now.Add(hop.Patience + time.Second)
	second, again := append(l.step(), l.step()...), 0
	for _, f := range second {
		again += min(f.offers, 1)
	}
	if len(second) > len(first)/2 || again < len(second)/2 || again == len(second) {
		t.Fatalf("after %d drops came %d offers, %d of them of dropped heads", len(first), len(second), again)
	}
	for _, f := range second {
		l.Receipted(f, receipt.Receipt{}, l.now)
	}
	if third := l.step(); len(third) != 2*len(second) {
		t.Errorf("%d receipts made room for %d offers", len(second), len(third))
	}
}
