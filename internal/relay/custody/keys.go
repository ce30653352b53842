package custody

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
)

// longestDoubt bounds how long a few custodians can keep the keys of an earlier life from being erased.
const longestDoubt = time.Hour

// epochKey is one of this life's keys. The owner's mutex guards what changes.
type epochKey struct {
	placed
	lock   lock
	key    Key
	under  *directory.Directory
	layout layout
	madeAt time.Time
	dealt  map[string]Share
	// parcelQuorum makes a parcel under this key durable.
	parcelQuorum directory.CustodyQuorum
	// The usual relays are those that are asked while all are up.
	usualCustodians, usualHolders []string
	// shared is closed once reached is set.
	shared chan struct{}
	// uses counts its parcels, and those who may yet seal one.
	uses int
}

// newKey makes a key with one use, and begins to share it. Parcels need not wait for that
// to leave, only to be acknowledged. It needs o.making.
func (o *owner) newKey(ctx context.Context, d *directory.Directory, reseal, onBeat bool) *epochKey {
	sizes, escrow := sizesOf(d), o.pairings(d)
	parcelQuorum, keyQuorum := d.CustodyQuorums(o.env.Self)
	lock, shares := newLock(o.env.Key, o.layouts.of(d), sizes.Threshold, cmp.Or(len(escrow), keyQuorum.Slots()), escrow...)
	k := &epochKey{
		placed: placed{name: lock.keyName, holders: make([]holder, len(shares)), quorum: keyQuorum},
		lock:   lock, key: lock.keyOf(o.env.Key), parcelQuorum: parcelQuorum,
		under: d, layout: o.layouts.of(d), madeAt: time.Now(), dealt: map[string]Share{}, shared: make(chan struct{}), uses: 2,
	}
	k.usualCustodians, k.usualHolders = d.CustodyHolders(o.env.Self)
	o.mu.Lock()
	if o.keys[k.name] = k; !reseal {
		o.makeCurrent(k)
	}
	o.mu.Unlock()
	p := &placement{owner: o, placed: &k.placed, parcel: lock.bare(), reseal: reseal, onBeat: onBeat, useful: keyQuorum.Useful}
	p.shareFor = func(slot int, holder string) Share {
		k.dealt[holder] = shares[slot]
		return shares[slot]
	}
	p.begin(ctx, d)
	o.tasks.Go(func() {
		reached := p.await(ctx, nil)
		o.mu.Lock()
		defer o.mu.Unlock()
		if k.reached = reached; reached == durable && !k.forfeit && (!o.isFit(o.current, d) || o.current.madeAt.Before(k.madeAt)) {
			o.makeCurrent(k)
		}
		o.letGo(k)
		close(k.shared)
	})
	return k
}

// changeKeys shares a new key halfway between two epochs. Parcels change to it once it is shared.
func (o *owner) changeKeys(ctx context.Context) {
	for clock.Sleep(ctx, clock.UntilPhase(paceOf(o.env).epoch, paceOf(o.env).renewal())) {
		o.making.Lock()
		k := o.newKey(ctx, o.env.Directory.Get(), true, true)
		o.making.Unlock()
		o.mu.Lock()
		o.letGo(k)
		o.mu.Unlock()
	}
}

// takeKey returns the current key with one more use, or else a new one. An epoch takes only a young one.
func (o *owner) takeKey(ctx context.Context, reseal, onBeat bool) *epochKey {
	o.making.Lock()
	defer o.making.Unlock()
	d := o.env.Directory.Get()
	o.mu.Lock()
	if k := o.current; o.isFit(k, d) && (!reseal || k.reached == durable && time.Since(k.madeAt) < paceOf(o.env).epoch*2/3) {
		defer o.mu.Unlock()
		k.uses++
		return k
	}
	o.mu.Unlock()
	return o.newKey(ctx, d, reseal, onBeat)
}

// isFit reports whether new heads may go under a key. A holder that takes a share renews the lease, so no
// key that is younger than a lease has been given out: that is why a lapse brings a new key. It needs o.mu.
func (o *owner) isFit(k *epochKey, d *directory.Directory) bool {
	switch {
	case k == nil || k.under != d:
		return false
	case k.reached == unwritten: // It is on its way.
		return time.Since(k.madeAt) < hedgeAfter+o.epochDelays.usual()
	}
	// The monotonic clock stands still while the machine sleeps.
	age := max(time.Since(k.madeAt), time.Since(k.madeAt.Round(0)))
	return k.reached == durable && age < paceOf(o.env).lease*5/6 && o.stands(&k.placed)
}

// makeCurrent needs o.mu.
func (o *owner) makeCurrent(k *epochKey) {
	k.uses++
	o.letGo(o.current)
	o.current = k
}

// letGo ends one use of a key, if there is one. After the last, its holders are told to erase their shares. It needs o.mu.
func (o *owner) letGo(k *epochKey) {
	if k == nil {
		return
	}
	if k.uses--; k.uses == 0 {
		delete(o.keys, k.name)
		o.retired.add(k.name)
	}
}

// spentKeys picks, from keys of an earlier life, those that no parcel needs any more. It needs o.mu.
func (o *owner) spentKeys(former []Name) []Name {
	if len(former) == 0 || o.mayLackParcels() {
		return nil
	}
	needed := map[Name]bool{}
	for _, r := range o.records {
		needed[r.keyName] = true
	}
	return slices.DeleteFunc(slices.Clone(former), func(name Name) bool { return needed[name] || o.keys[name] != nil })
}

// mayLackParcels reports whether a custodian may have parcels that this relay has forgotten. One that has
// not reported does not count, since a parcel has two honest custodians. It needs o.mu.
func (o *owner) mayLackParcels() bool {
	up := time.Since(o.began)
	if up < paceOf(o.env).lease || o.surelyLacksParcels() { // Within a lease, far custodians send their reminders.
		return true
	}
	unheard, lacking := 0, false
	for _, l := range o.links {
		lacking = lacking || len(o.stillLacked(l)) > 0
	}
	for _, node := range o.nearby(o.sizes().Custodians) {
		if l := o.links[node.Name]; l == nil || l.reportAt.IsZero() {
			unheard++
		}
	}
	return up < longestDoubt && (lacking || unheard > 1)
}

// surelyLacksParcels counts only the usual custodians, since any liar can report made-up names. It needs o.mu.
func (o *owner) surelyLacksParcels() bool {
	d, lacking := o.env.Directory.Get(), 0
	for _, node := range Custodians(d, o.env.Self) {
		if l := o.links[node.Name]; l != nil && o.awaitsParcels(l) {
			lacking++
		}
	}
	// One relay alone must open nothing. With escrow, a lone honest custodian passes its copies to the others.
	return lacking > max(sizesOf(d).LyingCustodians(), 1)
}
