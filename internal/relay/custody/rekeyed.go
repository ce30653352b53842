package custody

import (
	"crypto/ed25519"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A relay that changes its key keeps its lease, so no heir sees its heads. Its custodians
// move the old key's parcels to the new one's account, and it opens and seals them again.

// privateKeyFor gives the old key if that is the one named, and else the present one.
func privateKeyFor(env host.Env, named OwnerKey) ed25519.PrivateKey {
	if env.OldKey != nil && ownerKeyOf(env.OldKey) == named {
		return env.OldKey
	}
	return env.Key
}

// absorb gives an owner's account what it holds under its old key. It needs v.mu.
func (v *vault) absorb(a *account) {
	owner, _ := v.env.Directory.Get().Node(a.name)
	if owner.OldKey == nil {
		return
	}
	if old := v.accounts[tenant{a.name, OwnerKey(owner.OldKey)}]; old != nil && old != a {
		a.takeOver(old)
	}
}

// succession is what an old key signs to name the next.
func succession(next tenant) []byte {
	return slices.Concat([]byte("treepollen custody succession 1 "), next.key[:], []byte(next.name))
}

// takeSuccession is absorb for a custodian that has missed the overlap. It reports whether the relay that
// now has the name has shown that it has the old key. What was entrusted stays apart, since that key may be stolen.
func (v *vault) takeSuccession(former tenant, owner directory.Node, signature []byte) bool {
	next := tenant{owner.Name, OwnerKey(owner.Key)}
	if !ed25519.Verify(former.key[:], succession(next), signature) {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if old := v.accounts[former]; old != nil && old.entrustedBy == "" {
		v.accountOf(next).takeOver(old)
	}
	return true
}

func (a *account) takeOver(old *account) {
	for name, held := range old.items {
		if !held.writing {
			old.remove(name)
			a.add(name, held)
		}
	}
}

// accountsOf lists an owner's accounts, under the key given and those that are listed. Its
// custodians differ on which has a parcel, until all have heard from the new key. It needs v.mu.
func (v *vault) accountsOf(t tenant) (found []*account) {
	keys := []ed25519.PublicKey{t.key[:]}
	if node, _ := v.env.Directory.Get().Node(t.name); node.HasKey(keys[0]) {
		keys = node.Keys()
	}
	for _, key := range keys {
		if a := v.accounts[tenant{t.name, OwnerKey(key)}]; a != nil {
			found = append(found, a)
		}
	}
	return found
}

// leftToSwitch reports whether an owner is on leave under its old key. It is reminded at once,
// since its next life may not know this relay, and the leave would end with that key's listing.
func (v *vault) leftToSwitch(t tenant, silence time.Duration) bool {
	owner, _ := v.env.Directory.Get().Node(t.name)
	return silence < 0 && owner.OldKey.Equal(ed25519.PublicKey(t.key[:]))
}
