package custody

import (
	"fmt"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
)

// A parcel that came under another layout is misplaced: its owner may be gone or have forgotten it, and its
// copies or shares may be at relays that are about to go. Its custodian is unready until the owner has freed it
// or answers for it, or else until it is inherited. A lying owner can put that off only for as long as its lease.

// settledKey holds the last layout under which nothing was misplaced here, so that a restart forgets no duty.
var settledKey = kv.Key(kv.SpaceVault)

func (v *vault) layout() layout { return v.heir.owner.layouts.of(v.env.Directory.Get()) }

func (v *vault) loadSettled() {
	stored, _ := v.env.Store.Get(settledKey)
	copy(v.settled[:], stored)
	v.seen = v.settled
}

// followLayout notes a new layout, and then that nothing is misplaced under it.
func (v *vault) followLayout() {
	v.mu.Lock()
	present := v.layout()
	if v.seen != present {
		v.seen, v.seenAt = present, time.Now()
	}
	settles := v.settled != present
	for _, a := range v.accounts {
		v.vouchForRemoved(a)
		settles = settles && !a.hasMisplaced(present)
	}
	v.mu.Unlock()
	if settles {
		var batch kv.Batch
		batch.Set(settledKey, present[:])
		v.env.Store.Write(&batch)
		v.settled = present
	}
}

// isMisplaced counts no parcel that may be one liar's gift.
func (i item) isMisplaced(present layout) bool {
	return i.under != present && i.sealedFor != present && !i.bare && i.share[0] != unvouchedKey
}

// hasMisplaced needs the vault's mutex.
func (a *account) hasMisplaced(present layout) bool {
	for _, held := range a.items {
		if held.isMisplaced(present) {
			return true
		}
	}
	return false
}

// settle needs the vault's mutex.
func (a *account) settle(name Name, under layout) {
	if held, found := a.items[name]; found {
		held.under = under
		a.items[name] = held
	}
}

// noteWork takes an owner's word that it is at work and knows all that is here. It then answers for those parcels
// itself, but only after it has had a lease to learn of the edition and free them. It needs v.mu.
func (v *vault) noteWork(a *account) {
	a.workedAt, a.leftAt = time.Now(), time.Time{}
	if present := v.layout(); v.seen == present && time.Since(v.seenAt) >= paceOf(v.env).lease && v.isListed(a.tenant) {
		for name := range a.items {
			a.settle(name, present)
		}
	}
}

// estateProblem says which other relay's parcels may depend on this disk.
func (v *vault) estateProblem() (first string) {
	short := v.heir.owner.isShort()
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, a := range v.accounts {
		if problem := v.problemOf(a, short); problem != "" && (first == "" || problem < first) {
			first = problem
		}
	}
	return first
}

// problemOf needs v.mu.
func (v *vault) problemOf(a *account, short bool) string {
	if awaited := v.awaitedTakers(a.round); a.parcels > 0 && len(awaited) > 0 {
		return fmt.Sprintf("the relay cannot adopt the parcels that it has from %s, and waits for %s to take copies", a.source(), inWords(awaited))
	}
	switch misplaced := a.hasMisplaced(v.layout()); {
	case misplaced && len(a.round.undecided) > 0:
		return fmt.Sprintf("the relay cannot open the parcels of %s, and waits for the shares of %s", a.source(), inWords(a.round.undecided))
	case misplaced && v.isListed(a.tenant) && !a.lapsed:
		return fmt.Sprintf("the relay waits for %s to move its parcels under the new edition, or to lose its lease", a.source())
	case misplaced || short && v.hasUnopenedBequest(a):
		return "the relay is making new copies of the parcels that it has from " + a.source()
	}
	return ""
}
