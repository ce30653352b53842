package road

import (
	"context"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

func TestValuesThatWaitForSlowBatchesShareTheNext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, batches := newGathering[int](2), make(chan []int)
		go g.run(t.Context(), signPause, func(_ context.Context, batch []int) { batches <- batch })
		for i := range 5 {
			if g.isBehind() != (i >= 2) {
				t.Errorf("after %d values, behind is %v", i, g.isBehind())
			}
			g.add(i)
			time.Sleep(time.Second)
		}
		for _, want := range [][]int{{0}, {1}, {2, 3, 4}} {
			if got := <-batches; !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		}
	})
}
