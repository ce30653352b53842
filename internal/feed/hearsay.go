package feed

import (
	"context"
	"slices"

	"keelstone.example/treepollen/internal/directory"
)

// isHearsay reports whether auditors will bring all that they accept of what a peer has. Its old
// entries can then wait, and are not believed alone: a liar can stamp an old fork with a quota that
// it has spent only at the auditors, and that copy must not keep honest relays from publishing it.
func (f *Feed) isHearsay(from string) bool { return !f.isAuditor(from) && f.auditorsSpreadNews() }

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
	for name, health := range f.Health() {
		if len(doubted) == 0 || !health.Connected || !f.isAuditor(name) {
			continue
		}
		held, _ := Holds.Call(ctx, f.env.Net, name, doubted) // The next review asks again.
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
