package pledge

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Clients count an auditor's new key in place of its old one, so its first pledge takes over the
// claims of that key's last. It does not take over the marks: a holder that has missed the
// edition would then replace the old key's pledge by one that no longer verifies there.

// oldKeyOf also asks the node's folder, since the overlap may end before the new key has pledged, or the change be undone.
func oldKeyOf(env host.Env) ed25519.PublicKey {
	if self, _ := env.Directory.Get().Node(env.Self); self.OldKey != nil && !self.OldKey.Equal(env.Key.Public()) {
		return self.OldKey
	}
	if env.OldKey != nil {
		return ed25519.PublicKey(env.OldKey[ed25519.SeedSize:])
	}
	return env.UnlistedKey
}

// inherit recalls the old key's claims, unless the present key has pledged since.
func (b *Book) inherit(ctx context.Context, d *directory.Directory) error {
	s := b.search
	own, hasPledged := s.lastSerial(d), len(s.newest()) > 0
	if b.old == nil || own >= d.Serial() {
		s.inherited = nil
		return nil
	}
	if hasPledged {
		if copies := b.oldCopies(ctx); copies.lastSerial(d) <= own {
			if s.inherited = nil; !copies.hasQuorumOf(holdersOf(d, b.env.Self)) {
				return ErrTooFewHolders
			}
			return nil
		}
	}
	if b.old.search == nil {
		return nil
	}
	claims, err := b.old.Recall(ctx)
	if err != nil {
		heard, hasLast := b.old.Heard()
		claims, s.hasLast = heard, s.hasLast && hasLast
	}
	b.awaited.Store(b.old.awaited.Load())
	s.inherited = slices.DeleteFunc(claims, func(c Claim) bool {
		log, listed := d.Logs().ByID(c.Log)
		return listed && c.IsOverruled(d, log)
	})
	return err
}

// oldCopies asks for the old key's pledges. It leaves out the silent nodes, for which the search has waited already.
func (b *Book) oldCopies(ctx context.Context) *search {
	s := b.search
	if s.ofOldKey == nil {
		s.ofOldKey = &search{heard: map[string]Pledge{b.env.Self: genuine(b.old.public, load(b.env.Store, b.old.public))}}
	}
	s.ofOldKey.askForCopies(ctx, b.env.Net, b.old.public, slices.Sorted(maps.Keys(s.heard)))
	return s.ofOldKey
}

// lastSerial is the last edition under which the search has found a pledge, or 0.
func (s *search) lastSerial(d *directory.Directory) (serial uint64) {
	for _, p := range s.newest() {
		if p.sharesSerials(d) {
			serial = max(serial, p.Serial)
		}
	}
	return serial
}

// IsTakingOver reports whether the auditor has switched keys and has yet to pledge, so that the
// overlap must last. It is safe for concurrent use.
func (b *Book) IsTakingOver() bool {
	self, _ := b.env.Directory.Get().Node(b.env.Self)
	return self.Key.Equal(b.public) && self.OldKey != nil && !b.hasPledged.Load()
}
