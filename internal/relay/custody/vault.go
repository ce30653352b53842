package custody

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// One part in keyShare of a disk share has room for all the locks that an owner can need.
const keyShare = 32

var (
	errNoRoom    = peer.Code("custody: the owner's share of this disk is full")
	errStalled   = errors.New("custody: the owner has lost its lease")
	errDuplicate = errors.New("custody: the parcel is still being written")
)

// vault keeps other relays' parcels, and the shares of their keys.
type vault struct {
	env       host.Env
	shelf     *shelf
	heir      *heir
	questions *peer.Shares
	lapses    atomic.Int64
	began     time.Time
	// greeted is set once no owner counts on a copy that this disk may have lost.
	greeted atomic.Bool
	// forgot is set once an owner frees a parcel that is not here. It frees only what this relay has confirmed.
	forgot atomic.Bool
	// These are what is under settledKey and silencesKey. Only run uses them.
	settled  layout
	silences map[OwnerKey]time.Duration

	mu       sync.Mutex
	accounts map[tenant]*account
	// handedOver keeps crowded heirs from giving each other back what another has secured.
	handedOver recent
	// startedAt has the latest start of each relay that has greeted this one.
	startedAt map[string]time.Time
	// mending are the owners that the greeting waits for, and bereft the silent ones whose heirs it waits for.
	mending []string
	bereft  map[string]bool
	// seen is the latest layout, since seenAt.
	seen   layout
	seenAt time.Time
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
	// parcels counts the items that are not bare locks.
	parcels int
	// silence is how long this custodian has been awake without hearing from the
	// owner. It starts below zero for one that took its leave.
	silence  time.Duration
	heardAt  time.Time
	renewals uint64
	chased   bool
	// stalled is for how long the owner has kept calling without getting its work done.
	stalled time.Duration
	// workedAt is when it last said that it does, and leftAt when it first took its leave since.
	workedAt, leftAt time.Time
	// entrustedBy is the custodian on whose word the account was opened, if any.
	entrustedBy string
	// lapsed is set while this relay's latest look has found the owner gone. Only then does it give shares out.
	lapsed bool
	// asked is raised when an heir asks for shares, as one last did at askedAt.
	asked   clock.Signal
	askedAt time.Time
	// comparedAt is when each fellow custodian last lacked one of the parcels.
	comparedAt map[string]time.Time
	// round is the last one in this silence.
	round round
}

// item is a parcel or a bare lock, with this relay's share of its key.
type item struct {
	keyName Name
	owner   OwnerKey
	share   Share
	bare    bool
	escrow  bool
	synced  bool
	writing bool
	size    int32
	// under is the layout under which the parcel came, or was last found to need nothing more from this relay.
	under layout
	// sealedFor is the layout that the owner named.
	sealedFor layout
	// cameAt is zero for what the disk had at the start.
	cameAt time.Time
	// vouchers have offered a parcel that was passed on to this relay.
	vouchers []string
}

func newVault(env host.Env, shelf *shelf, heir *heir) *vault {
	v := &vault{
		env: env, shelf: shelf, heir: heir, began: time.Now(), accounts: map[tenant]*account{},
		questions: peer.NewShares(questionsPerSecond, questionsPerSecond),
		startedAt: map[string]time.Time{}, bereft: map[string]bool{},
	}
	v.loadSettled()
	for _, l := range shelf.labels(false) {
		v.restore(l, shelf.get(l))
	}
	v.loadSilences()
	v.followLayout()
	Store.Handle(env.Mux, v.serveStore)
	Lease.Handle(env.Mux, v.serveLease)
	Fetch.Handle(env.Mux, v.serveFetch)
	Entrust.Handle(env.Mux, v.serveEntrust)
	Compare.Handle(env.Mux, v.serveCompare)
	Reveal.Handle(env.Mux, v.serveReveal)
	Lacks.Handle(env.Mux, v.serveLacks)
	Bequeath.Handle(env.Mux, v.serveBequeath)
	Rescue.Handle(env.Mux, v.serveRescue)
	return v
}

// parseKept reads what the shelf has of another relay's parcel.
func parseKept(value []byte) (parcel, Share, error) {
	if len(value) < len(Share{}) {
		return parcel{}, Share{}, errMalformed
	}
	p, err := parseParcel(value[len(Share{}):])
	return p, Share(value), err
}

func (v *vault) restore(l label, value []byte) {
	p, share, err := parseKept(value)
	if err != nil || p.name != l.name {
		return
	}
	t := tenant{name: l.owner}
	if !isBequest(t.name) {
		t.key = p.owner
	}
	v.accountOf(t).put(p, share, true, v.settled)
}

// accountOf needs v.mu.
func (v *vault) accountOf(t tenant) *account {
	if v.accounts[t] == nil {
		v.accounts[t] = &account{tenant: t, items: map[Name]item{}, heardAt: time.Now(), comparedAt: map[string]time.Time{}, asked: clock.NewSignal()}
	}
	return v.accounts[t]
}

// put keeps the layout and the time of a parcel that is here already.
func (a *account) put(p parcel, share Share, synced bool, under layout) {
	held, found := a.items[p.name]
	if found {
		under = held.under
	}
	a.add(p.name, item{
		keyName: p.keyName, owner: p.owner, share: share, bare: p.isBare(), escrow: p.escrow,
		synced: synced, writing: !synced, size: int32(len(p.raw)), under: under, cameAt: held.cameAt,
	})
}

func (a *account) add(name Name, held item) {
	if _, found := a.items[name]; !found {
		if a.bytes += int64(held.size); !held.bare {
			a.parcels++
		}
	}
	a.items[name] = held
}

func (a *account) remove(name Name) {
	if a.bytes -= int64(a.items[name].size); !a.items[name].bare {
		a.parcels--
	}
	delete(a.items, name)
}

// list names what is synced.
func (a *account) list() (parcels, keys []Name) {
	for name, held := range a.items {
		if held.synced && held.bare {
			keys = append(keys, name)
		} else if held.synced {
			parcels = append(parcels, name)
		}
	}
	return parcels, keys
}

// isListed reports whether the directory has the tenant as a relay, with that key.
func (v *vault) isListed(t tenant) bool {
	node, ok := relayNamed(v.env.Directory.Get(), t.name)
	return ok && node.HasKey(ed25519.PublicKey(t.key[:]))
}

// renew returns a caller's account with its lease renewed. An owner that the
// directory no longer lists cannot renew, and neither can one that has long been stalled. It needs v.mu.
func (v *vault) renew(t tenant) (*account, error) {
	if !v.isListed(t) {
		return nil, errNotOwner
	}
	a := v.accountOf(t)
	v.absorb(a)
	a.stalled += min(time.Since(a.heardAt), paceOf(v.env).lease)
	if a.heardAt = time.Now(); v.isForfeit(a) {
		a.silence = max(a.silence, 0) // Its leave ends too.
	} else {
		a.silence, a.entrustedBy, a.lapsed, a.round = 0, "", false, round{}
		a.renewals++
	}
	return a, nil
}

// isForfeit needs v.mu.
func (v *vault) isForfeit(a *account) bool { return a.stalled >= stalledLeases*paceOf(v.env).lease }

func (v *vault) serveStore(ctx context.Context, from string, request StoreRequest) (reply StoreReply, err error) {
	p, err := parseParcel(request.Parcel)
	if err != nil || request.Share != (Share{}) && !p.fits(request.Share) {
		return reply, errMalformed
	}
	if request.Lease != nil {
		report, err := v.serveLease(ctx, from, *request.Lease)
		if err != nil {
			return reply, err
		}
		reply.Lease = &report
	}
	err = v.keep(ctx, func() (*account, error) {
		a, err := v.renew(tenant{from, p.owner})
		if reply.Forfeit = err == nil && v.isForfeit(a); reply.Forfeit && !request.Reseal { // A client's heads would go straight to the heirs.
			return nil, errStalled
		}
		return a, err
	}, p, request)
	return reply, err
}

// opener returns the account that a parcel is for, with v.mu held.
type opener func() (*account, error)

// values has buffers in which a share and its parcel go to the shelf, which copies them.
var values = sync.Pool{New: func() any { return new([]byte) }}

// keep returns nil once a parcel and its share are synced.
func (v *vault) keep(ctx context.Context, open opener, p parcel, how StoreRequest) error {
	a, err := v.reserve(open, p, how.Share, how.Reseal)
	if a == nil {
		return err
	}
	value := values.Get().(*[]byte)
	*value = append(append((*value)[:0], how.Share[:]...), p.raw...)
	v.shelf.put(ctx, label{p.name, a.name}, *value, how.OnBeat)
	values.Put(value)

	v.mu.Lock()
	defer v.mu.Unlock()
	a.put(p, how.Share, true, v.layout())
	held := a.items[p.name]
	held.sealedFor = how.Layout
	a.items[p.name] = held
	return nil
}

// reserve books room for a parcel. It returns no account if there is nothing to write.
func (v *vault) reserve(open opener, p parcel, share Share, reseal bool) (*account, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	under := v.layout() // No newer than the one under which open finds the owner listed.
	a, err := open()
	if err != nil {
		return nil, err
	}
	switch held := a.items[p.name]; {
	case held.writing:
		return nil, errDuplicate
	case held.synced && share.addsTo(held.share):
		held.writing = true
		a.items[p.name] = held
		return a, nil
	case held.synced:
		return nil, nil
	case !v.hasRoom(a, int64(len(p.raw)), reseal):
		return nil, errNoRoom
	}
	a.put(p, share, false, under)
	held := a.items[p.name]
	held.cameAt = time.Now()
	a.items[p.name] = held
	return a, nil
}

// addsTo reports whether s is a share where there was none, or the key where there was only a share.
func (s Share) addsTo(held Share) bool {
	return held == Share{} && s != held || s[0] >= unvouchedKey && s[0] > held[0]
}

// before lists the owners that have this relay in their first places.
func (v *vault) before(places int) []directory.Node {
	return v.env.Directory.Get().Before(v.env.Self, places)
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
	d := v.env.Directory.Get()
	isAmong := func(owners []directory.Node, a *account) bool {
		return slices.ContainsFunc(owners, func(n directory.Node) bool { return n.Name == a.name && n.HasKey(ed25519.PublicKey(a.key[:])) })
	}
	regulars, pool := v.before(sizesOf(d).Custodians), v.env.Budget()/8
	if isAmong(regulars, a) || a.bytes+size <= pool/int64(len(d.Relays())) ||
		a.bytes+size <= bytes/keyShare && isAmong(v.before(sizesOf(d).Holders), a) {
		return true
	}
	for _, other := range v.accounts {
		if !isAmong(regulars, other) {
			pool -= other.bytes
		}
	}
	return size <= pool
}

func (v *vault) serveLease(_ context.Context, from string, request LeaseRequest) (reply LeaseReply, err error) {
	reply.HasWayOut = v.heir.owner.hasWayOut()
	v.mu.Lock()
	if a := v.accounts[tenant{from, request.Owner}]; a != nil && !request.Stalled {
		a.stalled, a.heardAt = 0, time.Now()
		v.noteWork(a)
	}
	a, err := v.renew(tenant{from, request.Owner})
	if pace := paceOf(v.env); err == nil && request.Leaving && !v.isForfeit(a) {
		a.leftAt = cmp.Or(a.leftAt, time.Now()) // Only work earns another leave.
		a.silence = min(pace.lease-pace.leave+time.Since(a.leftAt), 0)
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
	reply.Held, reply.Keys = a.list()
	return reply, nil
}

// release deletes parcels and shares. It does not sync: one that comes back is freed again.
func (v *vault) release(a *account, names []Name) {
	var batch kv.Batch
	v.mu.Lock()
	for _, name := range names {
		v.drop(a, name, &batch)
	}
	v.mu.Unlock()
	if batch.Len() > 0 {
		v.shelf.store.Write(&batch)
	}
}

// drop needs v.mu.
func (v *vault) drop(a *account, name Name, batch *kv.Batch) {
	held := a.items[name]
	if !held.synced || held.writing {
		return
	}
	a.remove(name)
	v.shelf.remove(label{name, a.name}, batch)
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
