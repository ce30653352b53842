package custody

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Heads may fill an heir's custody for good, and a dead relay's forks must get out all the same. So a crowded
// heir mixes the parcels that it cannot adopt, and keeps them. Nobody seals those again, so it also sees to
// it that the first live relays after the owner have each, with its key. They become heirs like itself.

const (
	// A share with one of these slots is the key itself. A parcel is passed on only if it came from its
	// owner, or more relays than may lie have vouched for it. Else honest relays would multiply a liar's flood.
	// Any other only replaces a copy that may have been lost with a disk.
	unvouchedKey, vouchedKey = 0xfe, 0xff
	// bequestMark and a relay's name make the account for what it passes on. No node's name has the mark.
	bequestMark = "/"
)

func (k Key) asShare(slot byte) Share { return Share(append([]byte{slot}, k[:]...)) }

func (s Share) key() (key Key, whole bool) { return Key(s[1:]), s[0] >= unvouchedKey }

func isBequest(account string) bool { return strings.HasPrefix(account, bequestMark) }

// source is the relay that the parcels came from.
func (t tenant) source() string { return strings.TrimPrefix(t.name, bequestMark) }

// spreading is how the relays answered that were offered an estate.
type spreading struct{ takers, lacking, silent []string }

func (s spreading) isZero() bool { return len(s.takers)+len(s.lacking)+len(s.silent) == 0 }

// awaited lists the relays that must yet take the estate. It needs as many honest disks as an
// acknowledgement, or else all that answer, and one of them another's.
func (s spreading) awaited(d *directory.Directory, self string) []string {
	switch sizes := sizesOf(d); {
	case len(s.takers) > sizes.Copies-sizes.LyingCustodians():
		return nil
	case slices.ContainsFunc(s.takers, func(name string) bool { return name != self }):
		return s.lacking
	}
	return slices.Concat(s.lacking, s.silent)
}

// takersOf lists the relays that are offered an owner's estate in turn, and says how many should take it.
func takersOf(d *directory.Directory, owner OwnerKey) (ring []directory.Node, wanted int) {
	place := hex.EncodeToString(owner[:]) // All heirs must agree on it, and not all know a removed relay's name.
	if i := slices.IndexFunc(d.Relays(), func(n directory.Node) bool { return n.HasKey(ed25519.PublicKey(owner[:])) }); i >= 0 {
		place = d.Relays()[i].Name
	}
	sizes := sizesOf(d)
	return firstOf(d.After(place, directory.Relay), sizes.Custodians+maxWalk), max(sizes.Custodians, sizes.Copies+1)
}

// spread gives the parcels to the first live relays after their owner.
func (p *pursuit) spread(ctx context.Context, d *directory.Directory, owner OwnerKey, names []Name) (s spreading) {
	for left, wanted := takersOf(d, owner); ; {
		next := firstOf(left, wanted-len(s.takers))
		if len(next) == 0 {
			return s
		}
		var mu sync.Mutex
		var giving sync.WaitGroup
		for _, node := range next {
			giving.Go(func() {
				answered, took := p.bequeath(peer.Brief(ctx), node.Name, names)
				mu.Lock()
				defer mu.Unlock()
				switch {
				case took:
					s.takers = append(s.takers, node.Name)
				case answered:
					s.lacking = append(s.lacking, node.Name)
				default:
					s.silent = append(s.silent, node.Name)
				}
			})
		}
		giving.Wait()
		left = left[len(next):]
	}
}

func (v *vault) noteStart(relay string, up time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.startedAt[relay] = time.Now().Add(-max(up, 0))
}

func (p *pursuit) hasRestarted(relay string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.startedAt[relay].After(p.account.heardAt)
}

// restock offers unvouched parcels to relays that have restarted: to their source, and while that is silent
// to their other takers. A liar can fall silent, but it cannot restart an honest relay.
func (p *pursuit) restock(ctx context.Context, d *directory.Directory, estates map[OwnerKey][]Name) {
	source, offers := p.account.source(), map[string][]Name{}
	isSilent := sync.OnceValue(func() bool { return !p.anyAnswers(ctx, []string{source}, fellowTimeout) })
	for owner, names := range estates {
		if p.hasRestarted(source) {
			offers[source] = append(offers[source], names...)
		}
		for _, taker := range namesOf(firstOf(takersOf(d, owner))) {
			if taker != source && p.hasRestarted(taker) && isSilent() {
				offers[taker] = append(offers[taker], names...)
			}
		}
	}
	var giving sync.WaitGroup
	for to, names := range offers {
		giving.Go(func() { p.bequeath(peer.Brief(ctx), to, names) })
	}
	giving.Wait()
}

// awaitedTakers counts on no relay that has started since the round, perhaps on a new disk. It needs v.mu.
func (v *vault) awaitedTakers(r round) []string {
	s := spreading{lacking: slices.Clone(r.spreading.lacking), silent: r.spreading.silent}
	for _, name := range slices.Concat(r.spreading.takers, s.silent) {
		if v.startedAt[name].After(r.began) {
			s.lacking = append(s.lacking, name)
		} else if !slices.Contains(s.silent, name) {
			s.takers = append(s.takers, name)
		}
	}
	return s.awaited(v.env.Directory.Get(), v.env.Self)
}

// hasUnopenedBequest is for a relay that is short of copies. It needs v.mu.
func (v *vault) hasUnopenedBequest(a *account) bool {
	for name, held := range a.items {
		if _, whole := held.share.key(); whole && v.passesOn(held, true) && !a.round.done[name] {
			return true
		}
	}
	return false
}

// bequeath reports whether a relay says that it has all the parcels now.
func (p *pursuit) bequeath(ctx context.Context, to string, names []Name) (answered, took bool) {
	lacked, err := call(ctx, p.env, callTimeout, Lacks, to, Names{names})
	isLacked := setOf(lacked.Names)
	names = slices.DeleteFunc(slices.Clone(names), func(name Name) bool { return !isLacked[name] })
	return err == nil, err == nil && p.send(names, func(parcels Parcels) error {
		var request BequeathRequest
		for _, raw := range parcels.Parcels {
			name := shortHash(raw)
			p.mu.Lock()
			key, _ := p.keyFor(p.account.items[name])
			p.mu.Unlock()
			request.Bequests = append(request.Bequests, Bequest{raw, key})
		}
		_, err := call(ctx, p.env, callTimeout, Bequeath, to, request)
		return err
	})
}

func (v *vault) serveLacks(ctx context.Context, from string, request Names) (Names, error) {
	if err := v.admit(ctx, from, request.Names); err != nil {
		return Names{}, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return Names{slices.DeleteFunc(request.Names, func(name Name) bool {
		a := v.accountWith(name)
		if a == nil {
			return v.handedOver.has(name)
		}
		held := a.items[name]
		if v.slotFor(a, name) == unvouchedKey && !slices.Contains(held.vouchers, from) {
			held.vouchers = append(held.vouchers, from)
			a.items[name] = held
		}
		return held.synced && held.share[0] >= v.slotFor(a, name)
	})}, nil
}

// slotFor says how a parcel's key is to be kept. It needs v.mu.
func (v *vault) slotFor(a *account, name Name) byte {
	sizes := sizesOf(v.env.Directory.Get())
	if a != nil && (!isBequest(a.name) || len(a.items[name].vouchers) >= min(sizes.Threshold, max(sizes.LyingCustodians()+1, 2))) {
		return vouchedKey
	}
	return unvouchedKey
}

// passesOn reports whether a parcel may go to any relay. In a small network that is short of relays, no second one is left to vouch.
func (v *vault) passesOn(held item, short bool) bool {
	return held.share[0] != unvouchedKey || short && sizesOf(v.env.Directory.Get()).LyingCustodians() == 0
}

// vouchForRemoved makes this relay answer for what a removed one has brought, which can neither do that nor add to a flood. It needs v.mu.
func (v *vault) vouchForRemoved(a *account) {
	if _, listed := relayNamed(v.env.Directory.Get(), a.source()); listed {
		return
	}
	for name, held := range a.items {
		if held.share[0] == unvouchedKey {
			held.share[0] = vouchedKey
			a.items[name] = held
		}
	}
}

// serveBequeath charges a parcel to the relay that brings it, since nothing proves whose it was.
func (v *vault) serveBequeath(ctx context.Context, from string, request BequeathRequest) (Empty, error) {
	if _, ok := relayNamed(v.env.Directory.Get(), from); !ok {
		return Empty{}, errNotRelay
	}
	for _, bequest := range request.Bequests {
		p, err := parseParcel(bequest.Parcel)
		if err == nil {
			_, err = p.open(bequest.Key)
		}
		if err != nil {
			return Empty{}, err
		}
		open := func() (*account, error) {
			if a := v.accountWith(p.name); a != nil {
				return a, nil
			}
			return v.accountOf(tenant{name: bequestMark + from}), nil
		}
		v.mu.Lock()
		slot := v.slotFor(v.accountWith(p.name), p.name)
		v.mu.Unlock()
		if err := v.keep(ctx, open, p, StoreRequest{Share: bequest.Key.asShare(slot), Reseal: true}); err != nil {
			return Empty{}, err
		}
	}
	return Empty{}, nil
}

// accountWith needs v.mu.
func (v *vault) accountWith(name Name) *account {
	for _, a := range v.accounts {
		if _, found := a.items[name]; found {
			return a
		}
	}
	return nil
}

// isSpreading reports whether a relay that has been up for so long may yet get parcels from this one.
func (v *vault) isSpreading(up time.Duration) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, a := range v.accounts {
		if a.chased && a.round.passedOn && time.Since(a.round.began) >= up {
			return up < paceOf(v.env).patience()
		}
	}
	return false
}
