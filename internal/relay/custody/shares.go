package custody

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// questionsPerSecond bounds the short questions that one heir gets answered.
	questionsPerSecond = 50
	// From the round searchAfter, each round also asks searchWidth relays further round the ring. Once
	// all have been asked, only one round in searchRest does.
	searchAfter, searchWidth, searchRest = 4, 64, 16
	relaysPerLiar                        = 20
)

// serveReveal gives out shares once this relay has itself found their owner gone. Any relay may ask,
// since parcels walk and places change, and a key is of no use without a parcel.
func (v *vault) serveReveal(ctx context.Context, from string, request RevealRequest) (reply RevealReply, err error) {
	if err := v.admit(ctx, from, request.Keys); err != nil {
		return reply, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, a := range v.accountsOf(tenant{request.Name, request.Owner}) {
		a.askedAt, reply.Holds = time.Now(), true
		if a.asked.Raise(); a.lapsed {
			reply.Shares = append(reply.Shares, a.sharesOf(request.Keys)...)
		} else if time.Since(a.workedAt) >= request.Lapsed && len(a.sharesOf(request.Keys)) > 0 {
			reply.Undecided = true
		}
	}
	return reply, nil
}

// admit paces an heir's questions.
func (v *vault) admit(ctx context.Context, from string, names []Name) error {
	if _, ok := relayNamed(v.env.Directory.Get(), from); !ok || len(names) > maxParcels {
		return errNotRelay
	}
	return v.questions.Wait(ctx, from, 1+len(names)*(questionsPerSecond-1)/maxParcels)
}

// sharesOf needs the vault's mutex.
func (a *account) sharesOf(keys []Name) (found []KeyShare) {
	wanted := setOf(keys)
	for _, held := range a.items {
		if _, whole := held.share.key(); wanted[held.keyName] && !whole && held.share != (Share{}) {
			wanted[held.keyName] = false
			found = append(found, KeyShare{held.keyName, held.share})
		}
	}
	return found
}

// keyring is what an heir has gathered of an owner's keys. It is in memory only.
type keyring struct {
	keys    map[Name]Key
	missing map[Name]*partialKey
	// far has the holders that the search has found, and searched counts the relays that it has asked.
	far      []string
	searched int
	// undecided has the relays that were silent when last asked, or had yet to find the lapse.
	undecided    map[string]bool
	firstAskedAt time.Time
	// keysAreGone is set if the owner is removed, and every relay has given all the shares that it has.
	keysAreGone bool
}

type partialKey struct {
	lock   lock
	shares []Share
}

func (r *keyring) add(offered []KeyShare) {
	for _, s := range offered {
		k := r.missing[s.Key]
		if k == nil || !k.lock.fits(s.Share) || slices.Contains(k.shares, s.Share) {
			continue
		}
		k.shares = append(k.shares, s.Share)
		if key, err := k.lock.combine(k.shares); err == nil {
			r.keys[s.Key] = key
			delete(r.missing, s.Key)
		}
	}
}

// gatherKeys gets the keys of an estate, as far as their holders give the shares.
func (p *pursuit) gatherKeys(ctx context.Context, estate map[Name]item) {
	keys, missing := map[Name]Key{}, map[Name]*partialKey{}
	for name, held := range estate {
		if _, whole := held.share.key(); whole || missing[held.keyName] != nil {
			continue
		}
		if key, known := p.keys[held.keyName]; known {
			keys[held.keyName] = key
		} else if begun := p.missing[held.keyName]; begun != nil {
			missing[held.keyName] = begun
		} else if kept, err := p.parcel(name); err == nil {
			kept.header = bytes.Clone(kept.header)
			missing[held.keyName] = &partialKey{lock: kept.lock}
		}
	}
	p.keys, p.missing = keys, missing
	p.mu.Lock()
	own := p.account.sharesOf(slices.Collect(maps.Keys(missing)))
	p.mu.Unlock()
	if p.add(own); len(missing) == 0 {
		return
	}
	again := time.Now().Add(paceOf(p.env).step) // Each holder counts steps of its own.
	p.askForShares(ctx, p.holdersToAsk())
	if p.rounds == 0 && len(missing) > 0 && clock.Sleep(ctx, time.Until(again)) {
		p.askForShares(ctx, p.holdersToAsk())
	}
}

// likelyHolders parts the other relays. Those that are leaving may have been anybody's key holders.
func (p *pursuit) likelyHolders(d *directory.Directory) (likely []string, others []directory.Node) {
	likely = namesOf(slices.Concat(firstOf(d.After(p.account.name, directory.Relay), sizesOf(d).Holders*3/2), leaversOf(d)))
	others = slices.DeleteFunc(slices.Clone(d.Others(p.account.name, directory.Relay)), func(n directory.Node) bool { return slices.Contains(likely, n.Name) })
	return slices.DeleteFunc(likely, func(name string) bool { return name == p.account.name }), others
}

// holdersToAsk lists the likely holders, and searches the rest of the ring: shares walk past
// dead relays, and the owner's place may have been another.
func (p *pursuit) holdersToAsk() []string {
	likely, others := p.likelyHolders(p.env.Directory.Get())
	holders := slices.AppendSeq(append(likely, p.far...), maps.Keys(p.undecided))
	if p.rounds >= searchAfter && (!p.hasSearched() || p.rounds%searchRest == 0) {
		for i := range min(len(others), searchWidth) {
			holders = append(holders, others[(p.searched+i)%len(others)].Name)
		}
		p.searched += searchWidth
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

func (p *pursuit) hasSearched() bool { return p.searched >= len(p.env.Directory.Get().Relays()) }

// awaitedHolders lists the relays that may yet give shares, unless all of them may be liars.
func (p *pursuit) awaitedHolders(d *directory.Directory) []string {
	likely, _ := p.likelyHolders(d)
	likely = slices.DeleteFunc(likely, func(name string) bool { return !p.undecided[name] })
	liars := sizesOf(d).LyingHolders()
	if len(p.missing) == 0 || len(likely) <= liars && len(p.undecided) <= max(liars, len(d.Relays())/relaysPerLiar) {
		return nil
	}
	return slices.Collect(maps.Keys(p.undecided))
}

// askForShares waits for no holder once all keys are complete.
func (p *pursuit) askForShares(ctx context.Context, holders []string) {
	if p.firstAskedAt.IsZero() {
		p.firstAskedAt, p.undecided = time.Now(), map[string]bool{}
	}
	request := RevealRequest{Name: p.account.name, Owner: p.account.key, Keys: slices.Collect(maps.Keys(p.missing))}
	if p.isListed(p.account.tenant) {
		request.Lapsed = time.Since(p.firstAskedAt)
	}
	for _, name := range holders { // The next round asks the silent ones again.
		delete(p.undecided, name)
		if _, listed := relayNamed(p.env.Directory.Get(), name); listed {
			p.undecided[name] = true
		}
	}
	for name, reply := range callEach(ctx, p.env, p.probeTimeout(), Reveal, holders, request) {
		if !reply.Undecided {
			delete(p.undecided, name)
		}
		if reply.Holds && !slices.Contains(p.far, name) {
			p.far = append(p.far, name)
		}
		p.add(firstOf(reply.Shares, len(request.Keys)))
		if len(p.missing) == 0 {
			return
		}
	}
}
