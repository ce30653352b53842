package host

import "testing"

func TestTheSharesOfMemoryAddUpToTheLimit(t *testing.T) {
	for _, limit := range []int64{DefaultMemory / 2, DefaultMemory, 1 << 30} {
		var sum int64
		for u := range fixed + 1 {
			sum += int64(u.Of(limit))
		}
		if sum > limit || sum < limit-1<<10 {
			t.Errorf("the shares of %d bytes add up to %d", limit, sum)
		}
	}
}
