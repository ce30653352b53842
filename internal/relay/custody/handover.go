package custody

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
)

// entrustAfter is the round by which the key holders should have given their shares.
const entrustAfter = 1

// round is what an heir's last look at an estate found.
type round struct {
	began time.Time
	// done has the parcels that were opened, or never will be.
	done map[Name]bool
	// undecided are the relays that may yet give a missing share.
	undecided []string
	passedOn  bool
	spreading spreading
}

// inheritAll is one round of a custodian's work as the heir of its own copies. It lets go of a parcel only
// when it has itself seen each head safe, or durable in its own custody. No other relay has a say.
func (p *pursuit) inheritAll(ctx context.Context) {
	d, r, estate := p.env.Directory.Get(), round{began: time.Now()}, p.estate()
	maps.DeleteFunc(p.rests, func(name Name, _ rest) bool { return !estate[name].synced })
	p.gatherKeys(ctx, estate)
	r.undecided = p.awaitedHolders(d)
	p.keysAreGone = p.hasSearched() && len(p.undecided) == 0 && !p.isListed(p.account.tenant)

	var locked, opened, settled []Name
	left, unvouched, short := map[OwnerKey][]Name{}, map[OwnerKey][]Name{}, p.heir.owner.isShort()
	cannotSeal := short && p.heir.isCrowded()
	for _, name := range p.inTurn(d, estate) {
		if ctx.Err() != nil || p.isOver() {
			return
		}
		held := estate[name]
		switch state := p.advance(name, held); state {
		case secured:
			p.bury(name, held)
		case keyless:
			locked = append(locked, name)
			if p.missing[held.keyName] == nil || p.hasSearched() && len(r.undecided) == 0 { // No honest relay can help to open it.
				settled = append(settled, name)
			}
		case worthless:
			settled = append(settled, name)
		case mixed, adopted:
			opened = append(opened, name)
			stays := state == mixed || cannotSeal && p.rests[name].genuine
			if stays && p.passesOn(held, short) {
				left[held.owner] = append(left[held.owner], name)
			} else if stays {
				unvouched[held.owner] = append(unvouched[held.owner], name)
			}
		case waiting:
		}
	}
	p.seekOpeners(ctx, estate, locked)
	for owner, names := range left {
		s := p.spread(ctx, d, owner, names)
		if len(s.awaited(d, p.env.Self)) == 0 {
			settled = append(settled, names...)
		}
		if r.spreading.isZero() || len(s.takers) < len(r.spreading.takers) {
			r.spreading = s
		}
	}
	p.restock(ctx, d, unvouched)
	r.done, r.passedOn = setOf(slices.Concat(opened, settled)), len(left)+len(unvouched) > 0
	p.endRound(r, settled, p.heir.owner.layouts.of(d))
	for _, names := range left {
		p.heir.owner.notePassedOn(names)
	}
}

// seekOpeners gives the parcels that lack a key to those who may be able to open them.
func (p *pursuit) seekOpeners(ctx context.Context, estate map[Name]item, names []Name) {
	var escrowed, locked []Name
	for _, name := range names {
		if estate[name].escrow {
			escrowed = append(escrowed, name)
		} else {
			locked = append(locked, name)
		}
	}
	if p.rounds >= entrustAfter && len(escrowed) > 0 {
		p.entrust(ctx, escrowed)
	}
	if p.rounds >= entrustAfter && len(locked) > 0 {
		p.giveBack(ctx, locked)
	}
	if silence, _ := p.status(); p.keysAreGone && silence > p.keeping() { // Until then, the owner may be listed again.
		p.release(p.account, locked)
	}
}

func (p *pursuit) endRound(r round, settled []Name, under layout) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.account.renewals == p.renewals {
		p.account.round = r
	}
	for _, name := range settled {
		p.account.settle(name, under)
	}
}

// inTurn puts the parcels that were mixed least often first. Each heir begins at another
// place, so together they get through an estate that one allowance does not cover.
func (p *pursuit) inTurn(d *directory.Directory, estate map[Name]item) []Name {
	names := slices.SortedFunc(maps.Keys(estate), func(a, b Name) int { return bytes.Compare(a[:], b[:]) })
	heirs := namesOf(Custodians(d, p.account.name))
	start := len(names) * max(slices.Index(heirs, p.env.Self), 0) / len(heirs)
	names = slices.Concat(names[start:], names[:start])
	slices.SortStableFunc(names, func(a, b Name) int { return cmp.Compare(p.rests[a].length, p.rests[b].length) })
	return names
}

// advance takes one parcel as far as it can go now.
func (p *pursuit) advance(name Name, held item) progress {
	if state := p.heir.owner.progressOf(name); state != waiting {
		return state
	}
	key, known := p.keyFor(held)
	if !known {
		return keyless
	}
	rest := p.rests[name]
	state := p.heir.inherit(p.payer(), int(held.size), p.urgencyOf(held), &rest, func() (parcel, []byte, error) {
		kept, err := p.parcel(name)
		if err != nil {
			return kept, nil, err
		}
		contents, err := kept.open(key)
		return kept, contents, err
	})
	if p.rests[name] = rest; state == adopted {
		p.quiet = 0
	}
	return state
}

func (p *pursuit) urgencyOf(held item) urgency {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.account.comparedAt, func(_ string, at time.Time) bool { return time.Since(at) >= paceOf(p.env).lease })
	return urgency{here: held.isMisplaced(p.layout()), fellows: slices.Collect(maps.Keys(p.account.comparedAt))}
}

// payer is whose allowance the estate draws on. Anyone can make up an owner that the directory lacks.
func (p *pursuit) payer() tenant {
	p.mu.Lock()
	defer p.mu.Unlock()
	if a := p.account; a.entrustedBy != "" && !p.isListed(a.tenant) {
		return tenant{name: bequestMark + a.entrustedBy}
	}
	return p.account.tenant
}

func (p *pursuit) keyFor(held item) (Key, bool) {
	if key, whole := held.share.key(); whole {
		return key, true
	}
	key, known := p.keys[held.keyName]
	return key, known
}

// estate lists the owner's parcels on this disk.
func (p *pursuit) estate() map[Name]item {
	p.mu.Lock()
	defer p.mu.Unlock()
	estate := maps.Clone(p.account.items)
	maps.DeleteFunc(estate, func(_ Name, held item) bool { return held.bare || !held.synced })
	return estate
}

func (p *pursuit) parcel(name Name) (parcel, error) {
	kept, _, err := parseKept(p.shelf.get(label{name, p.account.name}))
	return kept, err
}

// bury deletes an inherited parcel. Its share stays, since other custodians may still need it.
func (p *pursuit) bury(name Name, held item) {
	kept, err := p.parcel(name)
	var batch kv.Batch
	p.mu.Lock()
	p.handedOver.add(name)
	if _, found := p.account.items[held.keyName]; !found && err == nil && kept.fits(held.share) {
		p.account.put(kept.bare(), held.share, true, held.under)
		p.shelf.add(label{held.keyName, p.account.name}, slices.Concat(held.share[:], kept.header), &batch)
	}
	p.drop(p.account, name, &batch)
	p.mu.Unlock()
	p.shelf.store.Write(&batch)
}

// send reads out parcels, a message at a time, and reports whether all went out before the owner was back.
func (p *pursuit) send(names []Name, message func(Parcels) error) bool {
	for len(names) > 0 {
		var parcels Parcels
		if parcels, names = p.read(p.account.name, names); p.isOver() || message(parcels) != nil {
			return false
		}
	}
	return true
}
