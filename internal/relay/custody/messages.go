package custody

import (
	"context"
	"iter"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
)

// The calls from an owner to a custodian or key holder. Each renews the lease.
var (
	Store = peer.Method[StoreRequest, StoreReply]("custody.store")
	Lease = peer.Method[LeaseRequest, LeaseReply]("custody.lease")
	Fetch = peer.Method[FetchRequest, Parcels]("custody.fetch")
)

// The calls that a custodian or key holder makes.
var (
	// Remind asks an owner to renew its lease now, and whether the caller has its copies.
	Remind = peer.Method[RemindRequest, RemindReply]("custody.remind")
	// Rescue asks an owner that is walled in for its parcels, with their keys.
	Rescue = peer.Method[Names, RescueReply]("custody.rescue")
	// Compare asks another custodian of a silent owner whether the caller lacks anything.
	Compare = peer.Method[CompareRequest, CompareReply]("custody.compare")
	// Probe asks whether a node is alive.
	Probe = peer.Method[Empty, Empty]("custody.probe")
	// Reveal asks a key holder for its shares of a lapsed owner's keys.
	Reveal = peer.Method[RevealRequest, RevealReply]("custody.reveal")
	// Lacks asks which of a crowded heir's parcels a relay lacks.
	Lacks = peer.Method[Names, Names]("custody.lacks")
	// Bequeath gives it those.
	Bequeath = peer.Method[BequeathRequest, Empty]("custody.bequeath")
	// Entrust gives a relay parcels that hold its share in escrow.
	Entrust = peer.Method[EntrustRequest, Empty]("custody.entrust")
)

// Empty is a message that says nothing.
type Empty struct{}

// StoreRequest asks a relay to keep a parcel, or a key's bare lock, until it is freed.
type StoreRequest struct {
	Parcel []byte
	// Share is the relay's share of the key, if it was dealt one. Each parcel brings it
	// again, since the disk that took it may have been lost meanwhile.
	Share Share
	// Reseal marks a parcel that replaces others. Only those may use the second
	// half of an owner's disk share, so a full share can always be compacted.
	Reseal bool `cbor:",omitempty"`
	// OnBeat lets the relay wait a moment for other owners' parcels, and sync once for all.
	OnBeat bool `cbor:",omitempty"`
	// Layout is the one that the parcel is sealed for. The owner may have an edition before the relay does.
	Layout layout
	// Lease is a renewal that was due, and so needs no call of its own.
	Lease *LeaseRequest `cbor:",omitempty"`
}

// StoreReply says that the parcel and the share are synced.
type StoreReply struct {
	// Forfeit is set if the call did not renew the lease, so that the share may be given out at once.
	Forfeit bool `cbor:",omitempty"`
	// Lease answers the request's.
	Lease *LeaseReply `cbor:",omitempty"`
}

// LeaseRequest renews a lease and frees parcels and keys.
type LeaseRequest struct {
	Owner OwnerKey
	Free  []Name
	// Leaving asks for the longer lease of a relay that is stopping.
	Leaving bool
	// Stalled is set unless the owner is getting its work done. It loses the lease if that lasts.
	Stalled bool
}

// LeaseReply names every parcel and key of the owner that the relay still holds.
type LeaseReply struct {
	Held, Keys []Name
	// HasWayOut is set if the custodian could take heads to the auditors.
	HasWayOut bool
}

// FetchRequest asks for the caller's own parcels. The reply may hold only some.
type FetchRequest struct {
	Owner OwnerKey
	Names []Name
}

// Parcels carries parcels without their shares.
type Parcels struct{ Parcels [][]byte }

// EntrustRequest carries parcels of a lapsed owner.
type EntrustRequest struct {
	Owner   string
	Parcels [][]byte
}

// RemindRequest names the key under which the custodian knows the owner.
type RemindRequest struct {
	Owner OwnerKey
	// Up is how long ago the custodian started.
	Up time.Duration
	// HasWayOut is set if the custodian could take heads to the auditors.
	HasWayOut bool
}

// RemindReply says what the custodian's start has cost the owner.
type RemindReply struct {
	// Mending is set until the owner has seen what the disk holds, and has made up for what it lacks.
	Mending bool
	// Lost is set if the disk lacked a copy that the custodian had confirmed.
	Lost bool
	// Succession is set if the request names the owner's old key: it is that key's signature on the present one.
	Succession []byte `cbor:",omitempty"`
	// WalledIn asks the custodian to rescue the owner's heads.
	WalledIn bool `cbor:",omitempty"`
}

// RescueReply answers an heir that has named the parcels that it took before.
type RescueReply struct {
	// Standing are those of them that the owner still has.
	Standing []Name
	// Bequests are some of its others.
	Bequests []Bequest
}

// CompareRequest names an owner, and the parcels and keys that the caller holds for it.
type CompareRequest struct {
	Name  string
	Owner OwnerKey
	Held  []Name
	// Up is how long ago the caller started.
	Up time.Duration
}

// CompareReply says whether the caller lacks a copy or share of a parcel that is yet to be inherited.
type CompareReply struct{ Lacking bool }

// RevealRequest names an owner and some of its keys.
type RevealRequest struct {
	Name  string
	Owner OwnerKey
	Keys  []Name
	// Lapsed is how long ago the caller found the lease lapsed, or zero if the owner is removed.
	Lapsed time.Duration
}

// RevealReply has no shares while the owner has its lease.
type RevealReply struct {
	// Holds is set if the relay keeps anything for that owner, and so is worth asking again.
	Holds  bool
	Shares []KeyShare
	// Undecided is set if it keeps shares back, though the owner has not been at work there since the lapse.
	Undecided bool
}

// KeyShare is one share of a key.
type KeyShare struct {
	Key   Name
	Share Share
}

// Names lists parcels.
type Names struct{ Names []Name }

// Bequest is a lapsed owner's parcel with its key.
type Bequest struct {
	Parcel []byte
	Key    Key
}

// BequeathRequest carries what a crowded heir could not adopt.
type BequeathRequest struct{ Bequests []Bequest }

// AnswerProbes is an auditor's whole part in custody: it lets a custodian tell
// "all other relays are dead" from "I am cut off".
func AnswerProbes(env host.Env) {
	Probe.Handle(env.Mux, func(context.Context, string, Empty) (Empty, error) { return Empty{}, nil })
}

// call is Method.Call with a time limit. A relay can call itself.
func call[Request, Reply any](ctx context.Context, env host.Env, limit time.Duration,
	method peer.Method[Request, Reply], to string, request Request,
) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if to == env.Self {
		return method.Call(ctx, loopback{env.Mux}, to, request)
	}
	return method.Call(ctx, env.Net, to, request)
}

// callEach makes one call to each of the nodes at once, and yields the replies as they come.
func callEach[Request, Reply any](ctx context.Context, env host.Env, limit time.Duration,
	method peer.Method[Request, Reply], nodes []string, request Request,
) iter.Seq2[string, Reply] {
	return peer.Gather(peer.Brief(ctx), nodes, func(ctx context.Context, name string) (Reply, error) {
		return call(ctx, env, limit, method, name, request)
	})
}

type loopback struct{ mux *peer.Mux }

func (l loopback) Call(ctx context.Context, self, method string, request []byte) ([]byte, error) {
	return l.mux.ServePeer(ctx, self, method, request)
}
