package pledge

import (
	"context"
	"crypto/ed25519"
	"slices"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Clients count an auditor's new key in place of its old one, so its first pledge takes over the
// claims of that key's last. It does not take over the marks: a holder that has missed the
// edition would then replace the old key's pledge by one that no longer verifies there.

// oldKeyOf also asks the node's folder, since the overlap may end before the new key has pledged.
func oldKeyOf(env host.Env) ed25519.PublicKey {
	if self, _ := env.Directory.Get().Node(env.Self); self.OldKey != nil && !self.OldKey.Equal(env.Key.Public()) {
		return self.OldKey
	}
	if env.OldKey != nil {
		return ed25519.PublicKey(env.OldKey[ed25519.SeedSize:])
	}
	return nil
}

// inherit recalls the old key's claims, unless the search has found a pledge of the present key.
func (b *Book) inherit(ctx context.Context, d *directory.Directory) error {
	s := b.search
	if b.old == nil || len(s.newest()) > 0 {
		s.inherited = nil
		return nil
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

// IsTakingOver reports whether the auditor has switched keys and has yet to pledge, so that the
// overlap must last. It is safe for concurrent use.
func (b *Book) IsTakingOver() bool {
	self, _ := b.env.Directory.Get().Node(b.env.Self)
	return self.Key.Equal(b.public) && self.OldKey != nil && !b.hasPledged.Load()
}
