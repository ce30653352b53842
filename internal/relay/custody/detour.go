package custody

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A custodian that alone cannot reach a living owner must not give its shares away: they could
// complete those of colluders. So it first asks through other relays. The owner signs the answer,
// so one honest path is enough, and no liar can keep a dead owner's heads from its heirs.

// Detour carries a custodian's question to an owner, through one other relay.
const Detour peer.Method[DetourRequest, DetourReply] = "custody.detour"

// detoursPerSecond bounds the questions that one relay may bring.
const detoursPerSecond = 20

var (
	errNoWord = errors.New("custody: the owner cannot answer for those parcels")
	// errSwollen keeps a lying owner from filling the link between two honest relays.
	errSwollen = errors.New("custody: the owner's answer is longer than a true one")
)

// DetourRequest names what a custodian holds.
type DetourRequest struct {
	Owner string
	Nonce [16]byte
	Held  []Name
	Keys  []Name
}

// DetourReply is the owner's word that it is at work, and knows all of those parcels.
type DetourReply struct {
	Free      []Name
	Signature []byte
}

func (r DetourReply) message(to DetourRequest) []byte {
	return slices.Concat([]byte("treepollen detour 1\n"), peer.Encode(to), peer.Encode(r.Free))
}

// admitDetour paces what a relay brings for an owner, be that this relay or another.
func (o *owner) admitDetour(ctx context.Context, from, owner string) error {
	d := o.env.Directory.Get()
	if _, ok := relayNamed(d, from); !ok {
		return errNotRelay
	}
	if _, ok := relayNamed(d, owner); owner != o.env.Self && (!ok || from == owner) {
		return errNotOwner
	}
	return o.detours.Wait(ctx, from, 1)
}

func (o *owner) serveDetour(ctx context.Context, from string, request DetourRequest) (reply DetourReply, err error) {
	if len(request.Held)+len(request.Keys) > maxParcels {
		return reply, errNotRelay
	}
	if err := o.admitDetour(ctx, from, request.Owner); err != nil {
		return reply, err
	}
	if request.Owner != o.env.Self {
		reply, err = call(peer.Brief(ctx), o.env, callTimeout, Detour, request.Owner, request)
		if len(reply.Signature) > ed25519.SignatureSize || len(reply.Free) > len(request.Held)+2*len(request.Keys) {
			return DetourReply{}, errSwollen
		}
		return reply, err
	}
	o.mu.Lock()
	former := slices.DeleteFunc(slices.Clone(request.Keys), o.knows)
	working := o.startLink != nil && !o.isStalled(&link{lacked: slices.Clone(request.Held), formerKeys: former})
	reply.Free = slices.DeleteFunc(slices.Concat(request.Held, request.Keys), func(name Name) bool { return !o.retired.has(name) })
	reply.Free = append(reply.Free, o.spentKeys(former)...)
	o.mu.Unlock()
	if !working {
		return DetourReply{}, errNoWord
	}
	if !o.hasWayOut() { // The asker's old copies may be the only ones that can get out.
		reply.Free = nil
	}
	reply.Signature = ed25519.Sign(o.env.Key, reply.message(request))
	return reply, nil
}

// hearsByDetour reports whether the owner answers through another relay, and frees what it says.
func (p *pursuit) hearsByDetour(ctx context.Context) bool {
	owner, listed := relayNamed(p.env.Directory.Get(), p.account.name)
	if !listed || !p.isListed(p.account.tenant) {
		return false
	}
	request := DetourRequest{Owner: p.account.name}
	_, _ = rand.Read(request.Nonce[:]) // It never fails.
	p.mu.Lock()
	request.Held, request.Keys = p.account.list()
	p.mu.Unlock()

	d := p.env.Directory.Get()
	ways := slices.DeleteFunc(slices.Clone(d.After(p.account.name, directory.Relay)), func(n directory.Node) bool { return n.Name == p.env.Self })
	heard := false
	for _, reply := range callEach(ctx, p.env, p.probeTimeout(), Detour, namesOf(firstOf(ways, sizesOf(d).Copies)), request) {
		if owner.Signed(reply.message(request), reply.Signature) {
			heard = true
			p.release(p.account, reply.Free)
			p.mu.Lock()
			p.noteWork(p.account)
			p.mu.Unlock()
		}
	}
	return heard
}
