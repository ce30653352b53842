package peer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGatherYieldsRepliesAsTheyComeAndCancelsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cancelled atomic.Bool
		ask := func(ctx context.Context, name string) (int, error) {
			if name == "hangs" {
				<-ctx.Done()
				cancelled.Store(true)
			}
			if name == "hangs" || name == "no" {
				return 0, errors.New("no reply")
			}
			time.Sleep(time.Duration(len(name)) * time.Second)
			return len(name), nil
		}
		var got []int
		for name, reply := range Gather(t.Context(), []string{"slowest", "hangs", "no", "quick"}, ask) {
			got = append(got, reply)
			if name == "slowest" {
				break
			}
		}
		synctest.Wait()
		if !slices.Equal(got, []int{5, 7}) || !cancelled.Load() {
			t.Errorf("got %v, and the last question was cancelled: %t", got, cancelled.Load())
		}
	})
}
