package hop_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/shared/hop"
)

func TestAnInboxIsSwampedOnlyIfItFailsMostPeersUnderLoad(t *testing.T) {
	both := []string{"relay-0", "relay-1"}
	for name, c := range map[string]struct {
		senders []string
		each    int
		wait    time.Duration
		end     func(*hop.Job)
		keepsUp bool
	}{
		"busy":             {both, 600, 0, finish, true},
		"dropping":         {both, 600, 0, (*hop.Job).Drop, false},
		"late":             {both, 600, 5 * time.Second, finish, false},
		"a few heads":      {both, 50, 0, (*hop.Job).Drop, true},
		"one peer's flood": {both[:1], 1200, 0, (*hop.Job).Drop, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newStep(t, hop.Options{Bytes: 64 << 20})
				keepsUp := func() bool { return s.senders["relay-1"].KeepsUp(t.Context(), "auditor-0") }
				if !keepsUp() {
					t.Error("an idle inbox does not keep up")
				}
				for _, from := range c.senders {
					s.send(from, 1, int64(c.each))
				}
				time.Sleep(c.wait)
				for _, job := range s.inbox.Take(2 * c.each) {
					c.end(job)
				}
				if time.Sleep(time.Minute); keepsUp() != c.keepsUp {
					t.Errorf("keeps up: %v", !c.keepsUp)
				}
				if time.Sleep(time.Minute); !keepsUp() {
					t.Error("the overload outlasts its cause")
				}
			})
		})
	}
}
