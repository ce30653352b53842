package hop_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/shared/hop"
)

// Work that is thrown away must be done again, so a backlog sustains itself.
func TestALateReceiptCounts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStep(t, hop.Options{})
		s.send("relay-0", 1, 2)
		jobs := s.inbox.Take(2)
		finish(jobs[0])
		time.Sleep(30 * time.Second)
		finish(jobs[1])
		time.Sleep(5 * time.Second)
		s.expect(1, true)

		s.mu.Lock()
		defer s.mu.Unlock()
		var symptom error
		if !slices.Contains(s.ended[2], true) {
			symptom = errors.New("a receipt that took 30 s never reached its sender")
		}
		knownbug.Expect(t, "K70", symptom)
	})
}
