package custody

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
)

var (
	errNoRoom    = errors.New("custody: the owner's share of this disk is full")
	errStalled   = errors.New("custody: the owner has lost its lease")
	errDuplicate = errors.New("custody: the parcel is still being written")
)

// vault keeps other relays' parcels.
type vault struct {
	env    host.Env
	shelf  *shelf
	lapses atomic.Int64
	began  time.Time
	// greeted is set once no owner counts on a copy that this disk may have lost.
	greeted atomic.Bool
	// forgot is set once an owner frees a parcel that is not here. It frees only what this relay has confirmed.
	forgot atomic.Bool

	mu       sync.Mutex
	accounts map[tenant]*account
	// handedOver keeps crowded heirs from giving each other back what another has secured.
	handedOver recent
}

// tenant identifies an owner.
type tenant struct {
	name string
	key  OwnerKey
}

// account is what a custodian holds for one owner. The vault's mutex guards it.
type account struct {
	tenant
	items map[Name]item
	bytes int64
	// silence is how long this custodian has been awake without hearing from the
	// owner. It starts below zero for one that took its leave.
	silence  time.Duration
	heardAt  time.Time
	renewals uint64
	chased   bool
	// stalled is for how long the owner has kept calling without getting its work done.
	stalled time.Duration
	// entrusted is set if the account was opened on another custodian's word.
	entrusted bool
	// unusable is set if the heirs lack the shares for all that is left.
	unusable bool
}

type item struct {
	share     Share
	threshold uint8
	escrow    bool
	synced    bool
	size      int32
}

func newVault(env host.Env, shelf *shelf) *vault {
	v := &vault{env: env, shelf: shelf, began: time.Now(), accounts: map[tenant]*account{}}
	for _, l := range shelf.labels(false) {
		v.restore(l, shelf.get(l))
	}
	Store.Handle(env.Mux, v.serveStore)
	Lease.Handle(env.Mux, v.serveLease)
	Fetch.Handle(env.Mux, v.serveFetch)
	Entrust.Handle(env.Mux, v.serveEntrust)
	Leave.Handle(env.Mux, v.serveLeave)
	return v
}

func (v *vault) restore(l label, value []byte) {
	if len(value) < len(Share{}) {
		return
	}
	if p, err := parseParcel(value[len(Share{}):]); err == nil && p.name == l.name {
		v.accountOf(tenant{l.owner, p.owner}).put(p, Share(value), true)
	}
}

// accountOf needs v.mu.
func (v *vault) accountOf(t tenant) *account {
	if v.accounts[t] == nil {
		v.accounts[t] = &account{tenant: t, items: map[Name]item{}, heardAt: time.Now()}
	}
	return v.accounts[t]
}

func (a *account) put(p parcel, share Share, synced bool) {
	a.bytes += int64(len(p.raw)) - int64(a.items[p.name].size)
	a.items[p.name] = item{share: share, threshold: uint8(p.threshold), escrow: p.escrow, synced: synced, size: int32(len(p.raw))}
}

// isListed reports whether the directory has the tenant as a relay, with that key.
func (v *vault) isListed(t tenant) bool {
	node, ok := relayNamed(v.env.Directory.Get(), t.name)
	return ok && OwnerKey(node.Key) == t.key
}

// renew returns a caller's account with its lease renewed. An owner that the
// directory no longer lists cannot renew, and neither can one that has long been stalled. It needs v.mu.
func (v *vault) renew(t tenant) (*account, error) {
	if !v.isListed(t) {
		return nil, errNotOwner
	}
	a := v.accountOf(t)
	a.stalled += min(time.Since(a.heardAt), paceOf(v.env).lease)
	if a.heardAt = time.Now(); v.isForfeit(a) {
		a.silence = max(a.silence, 0) // Its leave ends too.
	} else {
		a.silence, a.entrusted, a.unusable = 0, false, false
		a.renewals++
	}
	return a, nil
}

// isForfeit needs v.mu.
func (v *vault) isForfeit(a *account) bool { return a.stalled >= stalledLeases*paceOf(v.env).lease }

func (v *vault) serveStore(_ context.Context, from string, request StoreRequest) (StoreReply, error) {
	p, err := parseParcel(request.Parcel)
	if err != nil || !p.fits(request.Share) {
		return StoreReply{}, errMalformed
	}
	open := func(t tenant) (*account, error) {
		a, err := v.renew(t)
		if err == nil && !request.Reseal && v.isForfeit(a) { // A client's heads would go straight to the heirs.
			return nil, errStalled
		}
		return a, err
	}
	return StoreReply{}, v.keep(tenant{from, p.owner}, open, p, request.Share, request.Reseal)
}

// opener returns a tenant's account, with v.mu held.
type opener func(tenant) (*account, error)

// keep returns nil once a parcel and its share are synced.
func (v *vault) keep(t tenant, open opener, p parcel, share Share, reseal bool) error {
	a, err := v.reserve(t, open, p, share, reseal)
	if a == nil {
		return err
	}
	v.shelf.put(label{p.name, t.name}, slices.Concat(share[:], p.raw))

	v.mu.Lock()
	defer v.mu.Unlock()
	a.put(p, share, true)
	return nil
}

// reserve books room for a parcel. It returns no account if there is nothing to write.
func (v *vault) reserve(t tenant, open opener, p parcel, share Share, reseal bool) (*account, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	a, err := open(t)
	if err != nil {
		return nil, err
	}
	switch held, found := a.items[p.name]; {
	case held.synced:
		return nil, nil
	case found:
		return nil, errDuplicate
	case !v.hasRoom(a, int64(len(p.raw)), reseal):
		return nil, errNoRoom
	}
	a.put(p, share, false)
	return a, nil
}

// regulars are the owners that use this custodian while all relays are up.
func (v *vault) regulars() []directory.Node {
	d := v.env.Directory.Get()
	ring := d.After(v.env.Self, directory.Relay)
	return ring[max(0, len(ring)-asked(d)):]
}

// hasRoom gives each regular owner a full share. Those from further round the
// ring draw on one pool, and keep a small allowance that no other can take. It
// needs v.mu.
func (v *vault) hasRoom(a *account, size int64, reseal bool) bool {
	bytes, count := diskShare(v.env), maxParcels
	if !reseal {
		bytes, count = bytes/2, count/2
	}
	if a.bytes+size > bytes || len(a.items) >= count {
		return false
	}
	regulars := v.regulars()
	isRegular := func(a *account) bool {
		return slices.ContainsFunc(regulars, func(n directory.Node) bool { return n.Name == a.name })
	}
	pool := v.env.Budget() / 8
	if isRegular(a) || a.bytes+size <= pool/int64(len(v.env.Directory.Get().Relays())) {
		return true
	}
	for _, other := range v.accounts {
		if !isRegular(other) {
			pool -= other.bytes
		}
	}
	return size <= pool
}

func (v *vault) serveLease(_ context.Context, from string, request LeaseRequest) (reply LeaseReply, err error) {
	v.mu.Lock()
	if a := v.accounts[tenant{from, request.Owner}]; a != nil && !request.Stalled {
		a.stalled, a.heardAt = 0, time.Now()
	}
	a, err := v.renew(tenant{from, request.Owner})
	if pace := paceOf(v.env); err == nil && request.Leaving && !v.isForfeit(a) {
		a.silence = pace.lease - pace.leave
	}
	if err == nil && slices.ContainsFunc(request.Free, func(name Name) bool { return !a.items[name].synced }) {
		v.forgot.Store(true)
	}
	v.mu.Unlock()
	if err != nil {
		return reply, err
	}
	v.release(a, request.Free)
	v.mu.Lock()
	defer v.mu.Unlock()
	for name, held := range a.items {
		if held.synced {
			reply.Held = append(reply.Held, name)
		}
	}
	return reply, nil
}

// release deletes parcels. It does not sync: one that comes back is freed again.
func (v *vault) release(a *account, names []Name) {
	var batch kv.Batch
	v.mu.Lock()
	for _, name := range names {
		if held := a.items[name]; held.synced {
			a.bytes -= int64(held.size)
			delete(a.items, name)
			v.shelf.remove(label{name, a.name}, &batch)
		}
	}
	v.mu.Unlock()
	if batch.Len() > 0 {
		v.env.Store.Write(&batch)
	}
}

func (v *vault) serveFetch(_ context.Context, from string, request FetchRequest) (Parcels, error) {
	v.mu.Lock()
	_, err := v.renew(tenant{from, request.Owner})
	v.mu.Unlock()
	if err != nil {
		return Parcels{}, err
	}
	parcels, _ := v.read(from, request.Names[:min(len(request.Names), fetchNames)])
	return parcels, nil
}

// read returns one message's worth of an owner's parcels, and the names left over.
func (v *vault) read(owner string, names []Name) (message Parcels, rest []Name) {
	for size := 0; size < maxTransfer && len(names) > 0; names = names[1:] {
		if value := v.shelf.get(label{names[0], owner}); len(value) > len(Share{}) {
			message.Parcels = append(message.Parcels, value[len(Share{}):])
			size += len(value)
		}
	}
	return message, names
}
