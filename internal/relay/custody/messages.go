package custody

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
)

// The calls from an owner to a custodian. Each renews the lease.
var (
	Store = peer.Method[StoreRequest, StoreReply]("custody.store/1")
	Lease = peer.Method[LeaseRequest, LeaseReply]("custody.lease/1")
	Fetch = peer.Method[FetchRequest, Parcels]("custody.fetch/1")
)

// The calls that a custodian makes.
var (
	// Remind asks an owner to renew its lease now, and whether the caller has its copies.
	Remind = peer.Method[RemindRequest, RemindReply]("custody.remind/1")
	// Leave asks another custodian whether a silent owner stopped cleanly. Earlier releases refuse it.
	Leave = peer.Method[LeaveRequest, LeaveReply]("custody.leave/1")
	// Probe asks whether a node is alive and, if a relay, able to inherit.
	Probe = peer.Method[Empty, Empty]("custody.probe/1")
	// Bequeath gives an heir the shares of a lapsed owner's parcels.
	Bequeath = peer.Method[BequeathRequest, BequeathReply]("custody.bequeath/1")
	// Deliver gives an heir the parcels that it wants.
	Deliver = peer.Method[Parcels, Empty]("custody.deliver/1")
	// Entrust gives a relay parcels that hold its share in escrow.
	Entrust = peer.Method[EntrustRequest, Empty]("custody.entrust/1")
)

// Empty is a message that says nothing.
type Empty struct{}

// StoreRequest asks a custodian to keep a parcel until it is freed.
type StoreRequest struct {
	Parcel []byte
	Share  Share
	// Reseal marks a parcel that replaces others. Only those may use the second
	// half of an owner's disk share, so a full share can always be compacted.
	Reseal bool
}

// StoreReply says that the parcel and the share are synced.
type StoreReply struct{}

// LeaseRequest renews a lease and frees parcels.
type LeaseRequest struct {
	Owner OwnerKey
	Free  []Name
	// Leaving asks for the longer lease of a relay that is stopping.
	Leaving bool
	// Stalled is set unless the owner is getting its work done. It loses the lease if that lasts.
	Stalled bool
}

// LeaseReply names every parcel of the owner that the custodian still holds.
type LeaseReply struct{ Held []Name }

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
}

// RemindReply says what the custodian's start has cost the owner. Earlier releases leave it empty.
type RemindReply struct {
	// Mending is set until the owner has seen what the disk holds, and has made up for what it lacks.
	Mending bool
	// Lost is set if the disk lacked a copy that the custodian had confirmed.
	Lost bool
}

// LeaveRequest names an owner.
type LeaveRequest struct {
	Name  string
	Owner OwnerKey
}

// LeaveReply says for how long the custodian has yet to wait before the owner's usual lease begins.
type LeaveReply struct{ Left time.Duration }

// Bequest is one custodian's share of one parcel.
type Bequest struct {
	Name      Name
	Share     Share
	Threshold uint8
}

// BequeathRequest carries at most maxParcels bequests.
type BequeathRequest struct {
	Bequests []Bequest
	// Owner is the lapsed relay's name. Earlier releases leave it empty.
	Owner string
}

// BequeathReply has one state for each bequest, in order.
type BequeathReply struct{ States []State }

// State is how far an heir has come with a parcel.
type State uint8

// The states, in the order in which a parcel passes them.
const (
	Waiting State = iota // The heir needs more shares.
	Wanted               // It needs the parcel itself.
	Adopted              // It has the heads, but has not made them durable.
	Secured              // Every head is safe, or durable in the heir's own custody.
)

// AnswerProbes is an auditor's whole part in custody: it lets a custodian tell
// "all other relays are dead" from "I am cut off".
func AnswerProbes(env host.Env) {
	Probe.Handle(env.Mux, func(context.Context, string, Empty) (Empty, error) { return Empty{}, nil })
}

// call is Method.Call with a time limit. A relay may be its own heir, so it can
// call itself.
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

type loopback struct{ mux *peer.Mux }

func (l loopback) Call(ctx context.Context, self, method string, request []byte) ([]byte, error) {
	return l.mux.ServePeer(ctx, self, method, request)
}
