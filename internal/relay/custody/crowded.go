package custody

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	unvouchedKey, vouchedKey = 0xfe, 0xff
	// bequestMark and a relay's name make the account for what it passes on. No node's name has the mark.
	bequestMark = "/"
)

func (k Key) asShare(slot byte) Share { return Share(append([]byte{slot}, k[:]...)) }

func (s Share) key() (key Key, whole bool) { return Key(s[1:]), s[0] >= unvouchedKey }

func isBequest(account string) bool { return strings.HasPrefix(account, bequestMark) }

// spread reports whether the parcels are on as many disks as at an acknowledgement. That only tells the operator.
func (p *pursuit) spread(ctx context.Context, d *directory.Directory, owner OwnerKey, names []Name) bool {
	place := hex.EncodeToString(owner[:]) // All heirs must agree on it, and not all know a removed relay's name.
	if i := slices.IndexFunc(d.Relays(), func(n directory.Node) bool { return n.HasKey(ed25519.PublicKey(owner[:])) }); i >= 0 {
		place = d.Relays()[i].Name
	}
	ring, sizes := d.After(place, directory.Relay), sizesOf(d)
	var takers atomic.Int64
	for left := firstOf(ring, sizes.Custodians+maxWalk); ; {
		next := firstOf(left, max(sizes.Custodians, sizes.Copies+1)-int(takers.Load()))
		if len(next) == 0 {
			return int(takers.Load()) >= min(sizes.Copies+1, len(ring))
		}
		var giving sync.WaitGroup
		for _, node := range next {
			giving.Go(func() {
				if p.bequeath(peer.Brief(ctx), node.Name, names) {
					takers.Add(1)
				}
			})
		}
		giving.Wait()
		left = left[len(next):]
	}
}

// bequeath reports whether a relay says that it has all the parcels now.
func (p *pursuit) bequeath(ctx context.Context, to string, names []Name) bool {
	lacked, err := call(ctx, p.env, callTimeout, Lacks, to, Names{names})
	isLacked := setOf(lacked.Names)
	names = slices.DeleteFunc(slices.Clone(names), func(name Name) bool { return !isLacked[name] })
	return err == nil && p.send(names, func(parcels Parcels) error {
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
		if a.chased && !a.spreadAt.IsZero() && time.Since(a.spreadAt) >= up {
			return up < paceOf(v.env).patience()
		}
	}
	return false
}
