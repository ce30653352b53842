package custody

import (
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"errors"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A small network acknowledges at two custodians, so that it works with a relay
// down, and must survive the loss of the owner and one of them. Yet the one that is
// left must not be able to open the parcel. So the parcel itself carries a share
// for every other relay, masked so that only that relay can read it. One copy and
// any second relay, even one with an empty disk, then open it.

// On one relay's word, a custodian keeps the parcels of maxUnlisted owners that the directory lacks,
// and the shares that are left of maxEntrusted.
const maxUnlisted, maxEntrusted = 2, 64

// maxOwnerName bounds the name that another relay gives for an owner.
const maxOwnerName = 255

var errNoEscrow = errors.New("custody: the parcel holds no share for this relay")

// pairing is a secret of an owner and one other relay.
type pairing []byte

// pairWith is X25519 on the two relays' Ed25519 keys, under the owner's name. Without the
// name, a custodian could pass a parcel off as that of a dead relay whose heir it is.
func pairWith(own ed25519.PrivateKey, other []byte, owner string) (pairing, error) {
	point, err := new(edwards25519.Point).SetBytes(other)
	if err != nil {
		return nil, err
	}
	scalar := sha512.Sum512(own.Seed())
	curve := ecdh.X25519()
	shared, err := must.Get(curve.NewPrivateKey(scalar[:32])).ECDH(must.Get(curve.NewPublicKey(point.BytesMontgomery())))
	if err != nil {
		return nil, err
	}
	return pairing(shared).derive([]byte("treepollen escrow 1 " + owner)), nil
}

func (p pairing) derive(input []byte) []byte {
	mac := hmac.New(sha256.New, p)
	mac.Write(input)
	return mac.Sum(nil)
}

// mask hides a share's value, or shows it again. The header has the key's salt.
func (p pairing) mask(header, value []byte) []byte {
	pad := p.derive(header[:hashesAt])
	subtle.XORBytes(pad, pad, value)
	return pad
}

// escrowed finds the share that the owner left for the other side of a pairing.
func (p parcel) escrowed(with pairing) (Share, bool) {
	for slot, masked := range slices.Collect(slices.Chunk(p.header[p.escrowAt():], valueSize)) {
		if share := Share(append([]byte{byte(slot)}, with.mask(p.raw, masked)...)); p.fits(share) {
			return share, true
		}
	}
	return Share{}, false
}

// pairings has one for each other relay, in ring order, or none if the network needs no escrow.
func (o *owner) pairings(d *directory.Directory) []pairing {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pairedUnder != d {
		o.pairedUnder, o.paired = d, nil
		for _, node := range d.After(o.env.Self, directory.Relay) {
			if !d.UsesEscrow() {
				break
			}
			with, err := pairWith(o.env.Key, node.Key, o.env.Self)
			if err != nil { // Nobody has the private half of such a key, so nobody gets that share.
				with = pairing(nil).derive(o.env.Key.Seed())
			}
			o.paired = append(o.paired, with)
		}
	}
	return o.paired
}

// entrust gives the other relays the parcels for which this one lacks shares.
func (p *pursuit) entrust(ctx context.Context, names []Name) {
	d := p.env.Directory.Get()
	var giving sync.WaitGroup
	for _, node := range slices.Concat(firstOf(d.After(p.env.Self, directory.Relay), maxSlots), leaversOf(d)) {
		if node.Name == p.account.name || node.Name == p.env.Self {
			continue
		}
		giving.Go(func() {
			p.send(names, func(parcels Parcels) error {
				_, err := call(peer.Brief(ctx), p.env, callTimeout, Entrust, node.Name, EntrustRequest{p.account.name, parcels.Parcels})
				return err
			})
		})
	}
	giving.Wait()
}

// serveEntrust makes this relay a custodian like any other: it gives its share
// away only once it has itself found the owner silent for a lease.
func (v *vault) serveEntrust(ctx context.Context, from string, request EntrustRequest) (Empty, error) {
	if _, ok := relayNamed(v.env.Directory.Get(), from); !ok {
		return Empty{}, errNotRelay
	}
	for _, raw := range request.Parcels {
		p, err := parseParcel(raw)
		if err != nil {
			return Empty{}, err
		}
		share, found := v.escrowedIn(p, request.Owner)
		if !found || p.isBare() || request.Owner == "" || isBequest(request.Owner) || len(request.Owner) > maxOwnerName {
			return Empty{}, errNoEscrow
		}
		open := func() (*account, error) { return v.takeOn(tenant{request.Owner, p.owner}, from) }
		if err := v.keep(ctx, open, p, StoreRequest{Share: share}); err != nil && !errors.Is(err, errDuplicate) {
			return Empty{}, err
		}
	}
	return Empty{}, nil
}

// escrowedIn finds the share that an owner left for either of this relay's keys.
func (v *vault) escrowedIn(p parcel, owner string) (Share, bool) {
	for _, key := range []ed25519.PrivateKey{v.env.Key, v.env.OldKey} {
		if key == nil {
			continue
		}
		with, err := pairWith(key, p.owner[:], owner)
		if share, found := p.escrowed(with); err == nil && found {
			return share, true
		}
	}
	return Share{}, false
}

// takeOn returns an owner's account for what another relay brings, without renewing its lease. It needs v.mu.
func (v *vault) takeOn(t tenant, from string) (*account, error) {
	entrusted, withParcels, nobodys := 0, 0, 0
	for other, a := range v.accounts {
		switch {
		case other == t || v.isListed(other) || isBequest(other.name):
		case a.entrustedBy == from:
			entrusted++
			withParcels += min(a.parcels, 1)
		case a.entrustedBy == "": // A restart forgets who brought it.
			nobodys += min(a.parcels, 1)
		}
	}
	a := v.accounts[t]
	isNew := a == nil || a.parcels == 0 && !v.isListed(t)
	if !v.isListed(t) && (withParcels >= maxUnlisted || entrusted >= maxEntrusted || isNew && nobodys >= len(v.env.Directory.Get().Relays())) {
		return nil, errNoRoom
	}
	if isNew {
		v.accountOf(t).entrustedBy = from
	}
	return v.accounts[t], nil
}
