package clock

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestAClockThatIsCorrectedAfterTheStartIsFollowed(t *testing.T) {
	right := wallAtStart
	t.Cleanup(func() { wallAtStart = right })
	wallAtStart = right.Add(-time.Hour)
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(24 * time.Hour)
		var symptom error
		switch behind := time.Since(Now()); behind {
		case 0:
		case time.Hour:
			symptom = fmt.Errorf("a day later the node is still %v behind", behind)
		default:
			t.Fatalf("the node is %v behind", behind)
		}
		knownbug.Expect(t, "K54", symptom)
	})
}
