package feed

import "keelstone.example/treepollen/internal/machine/clock"

// CutOff reports whether this node reaches no auditor, and no peer has called it for a while.
func (f *Feed) CutOff() bool {
	f.mu.Lock()
	uncalled := clock.Now().Sub(f.lastCalled) >= uncalledLimit
	f.mu.Unlock()
	return uncalled && len(f.inTouch()) == 0
}
