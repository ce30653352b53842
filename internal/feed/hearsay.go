package feed

import (
	"context"
	"slices"

	"keelstone.example/treepollen/internal/directory"
)

// isHearsay reports whether a peer's entries may need an auditor's word too. A liar can stamp a
// fork with a quota that it has spent only at the auditors, and that copy must not keep honest
// relays from publishing the fork.
func (f *Feed) isHearsay(from string) bool { return !f.isAuditor(from) && len(f.auditorsInTouch()) > 0 }

// auditorsInTouch names the steady auditors that answer, if this node is a relay.
func (f *Feed) auditorsInTouch() (names []string) {
	if f.isAuditor(f.env.Self) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, health := range f.health {
		if health.Connected && f.isAuditor(name) {
			names = append(names, name)
		}
	}
	return names
}

// confirmed leaves out the keys of Hearsay that none of the steady auditors has.
func (f *Feed) confirmed(ctx context.Context, keys []Key) (sure []Key) {
	var doubted []Key
	for _, key := range keys {
		if record, _ := f.Get(key); record.Marks&Hearsay != 0 {
			doubted = append(doubted, key)
		} else {
			sure = append(sure, key)
		}
	}
	for _, name := range f.auditorsInTouch() {
		if len(doubted) == 0 {
			break
		}
		asking, cancel := context.WithTimeout(ctx, holdsLimit)
		held, _ := Holds.Call(asking, f.env.Net, name, doubted) // The next review asks again.
		cancel()
		for i := min(len(held), len(doubted)) - 1; i >= 0; i-- {
			if held[i] {
				sure = append(sure, doubted[i])
				doubted = slices.Delete(doubted, i, i+1)
			}
		}
	}
	return sure
}

func (f *Feed) isAuditor(name string) bool {
	node, _ := f.env.Directory.Get().Node(name)
	return node.Role == directory.Auditor
}
