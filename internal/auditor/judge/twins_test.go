package judge

import (
	"fmt"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestManyTwinsThatComeAtOnceHideNoEarlierRival(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		for size := int64(777); size < 787; size++ {
			rival := a.open(a.log.Fork("victim", 10).Sign(size))
			a.Publish(rival)
			var twins []head.Head
			for i := range 40 {
				twins = append(twins, a.open(a.log.Sign(size, fmt.Sprint(i))))
			}
			if a.Publish(twins...); a.EvidenceOn(entry.HeadKey(rival)) == nil {
				t.Errorf("the rivals of size %d are held, and not paired", size)
			}
		}
	})
}
