package blobs

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestTheVeilHidesWhetherASlowDiskWasRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		answerTime := func(read time.Duration) time.Duration {
			began, lift := time.Now(), sleepingVeil(1)
			time.Sleep(read)
			lift()
			return time.Since(began)
		}
		cached := answerTime(0)
		if fast := answerTime(time.Millisecond); fast != cached {
			t.Errorf("an answer takes %v from a fast disk, and %v from the cache", fast, cached)
		}
		var symptom error
		if slow := answerTime(8 * time.Millisecond); slow != cached {
			symptom = fmt.Errorf("an answer takes %v, and %v if somebody has brought a nearby head", slow, cached)
		}
		knownbug.Expect(t, "K206", symptom)
	})
}
