package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/round"
)

func TestTheWaitForAReceiptBeginsWithTheCrowd(t *testing.T) {
	log, now := newTestLog(t, "mix.example/log"), time.Now()
	core := NewCore(func(head.Head) bool { return false }, now)
	for i := range CrowdSize {
		core.HandIn(address(i), []Entry{{Head: log.head(int64(i + 1))}}, now)
	}
	now = now.Add(time.Hour)
	core.Step(round.Rules{Step: time.Second}, now)
	if got := core.longestWait(now.Add(time.Minute)); got != time.Minute {
		t.Errorf("a minute after the crowd, the wait is %v", got)
	}
}
