package custody

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
)

const (
	// shareLeases is for how many leases an heir remembers a share. Its custodian
	// offers it again within one.
	shareLeases = 3
	// refillTime is how long a custodian's allowance takes to refill.
	refillTime = 20 * time.Minute
)

var (
	errNotRelay = errors.New("custody: only relays bequeath")
	errTooMuch  = errors.New("custody: more than one custodian's share")
)

// heir collects the shares of lapsed owners' parcels. It keeps them in memory
// only: the custodians offer them until the heads are secured.
type heir struct {
	env       host.Env
	owner     *owner
	vault     *vault
	inherited atomic.Int64

	// turn is held while a parcel is verified. Each giver waits for it with one
	// parcel at a time, so they are served in turn, on one core between them.
	turn chan struct{}

	mu     sync.Mutex
	givers map[string]*giver
	mixed  map[Name]rest
}

// giver is one custodian's share of an heir, which no other can disturb. A liar
// can make up an estate of replayed heads, and must shut out neither the heir's
// clients nor the honest custodians.
type giver struct {
	shares     map[Name]offer
	delivering chan struct{}
	// allowance bounds the bytes of heads that it can make this relay verify.
	allowance *rate.Limiter
	// trickle bounds those that are adopted while the heir's own custody is half full.
	trickle *rate.Limiter
}

// cost is what a custodian pays for a parcel's heads, before any of them is verified.
func cost(contents []byte) (size int) {
	for raw := range entries(contents) {
		size += 2 + len(raw)
	}
	return size
}

func isRefilled(l *rate.Limiter) bool { return l.Tokens() >= float64(l.Burst()) }

type offer struct {
	share Share
	owner string
	at    time.Time
}

func newHeir(env host.Env, o *owner, v *vault) *heir {
	h := &heir{env: env, owner: o, vault: v, turn: make(chan struct{}, 1), givers: map[string]*giver{}, mixed: map[Name]rest{}}
	Probe.Handle(env.Mux, func(context.Context, string, Empty) (Empty, error) { return Empty{}, o.canAdopt() })
	Bequeath.Handle(env.Mux, h.serveBequeath)
	Deliver.Handle(env.Mux, h.serveDeliver)
	return h
}

// run forgets the shares that are no longer offered.
func (h *heir) run(ctx context.Context) {
	for clock.Sleep(ctx, paceOf(h.env).lease) {
		limit := shareLeases * max(paceOf(h.env).lease, 2*roundTimeout)
		h.mu.Lock()
		for name, g := range h.givers {
			maps.DeleteFunc(g.shares, func(_ Name, o offer) bool { return time.Since(o.at) > limit })
			if len(g.shares) == 0 && isRefilled(g.allowance) && isRefilled(g.trickle) {
				delete(h.givers, name)
			}
		}
		maps.DeleteFunc(h.mixed, func(name Name, _ rest) bool { return len(h.sharesOf(name)) == 0 })
		h.mu.Unlock()
	}
}

// giverNamed needs h.mu.
func (h *heir) giverNamed(name string) (*giver, error) {
	if _, ok := relayNamed(h.env.Directory.Get(), name); !ok {
		return nil, errNotRelay
	}
	if h.givers[name] == nil {
		share := diskShare(h.env)
		h.givers[name] = &giver{
			shares:     map[Name]offer{},
			delivering: make(chan struct{}, 1),
			allowance:  rate.NewLimiter(rate.Limit(float64(share)/refillTime.Seconds()), int(share)),
			trickle:    rate.NewLimiter(rate.Every(time.Hour/maxContents), maxContents),
		}
	}
	return h.givers[name], nil
}

func (h *heir) serveBequeath(_ context.Context, from string, request BequeathRequest) (BequeathReply, error) {
	if len(request.Bequests) > maxParcels || len(request.Owner) > maxOwnerName {
		return BequeathReply{}, errTooMuch
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	g, err := h.giverNamed(from)
	if err != nil {
		return BequeathReply{}, err
	}
	states := make([]State, len(request.Bequests))
	for i, bequest := range request.Bequests {
		if states[i] = h.owner.stateOf(bequest.Name); states[i] != Waiting {
			delete(g.shares, bequest.Name)
			continue
		}
		g.keep(bequest, request.Owner)
		if len(h.sharesOf(bequest.Name)) >= int(bequest.Threshold) {
			states[i] = Wanted
		}
	}
	return BequeathReply{states}, nil
}

// keep stores a share, if need be in place of any other from the same custodian.
func (g *giver) keep(bequest Bequest, owner string) {
	if _, again := g.shares[bequest.Name]; !again && len(g.shares) >= maxParcels {
		for name := range g.shares {
			delete(g.shares, name)
			break
		}
	}
	g.shares[bequest.Name] = offer{bequest.Share, owner, time.Now()}
}

// sharesOf needs h.mu.
func (h *heir) sharesOf(name Name) (shares []Share) {
	for _, g := range h.givers {
		if o, ok := g.shares[name]; ok {
			shares = append(shares, o.share)
		}
	}
	return shares
}

func (h *heir) serveDeliver(ctx context.Context, from string, request Parcels) (Empty, error) {
	h.mu.Lock()
	g, err := h.giverNamed(from)
	h.mu.Unlock()
	if err != nil {
		return Empty{}, err
	}
	select {
	case g.delivering <- struct{}{}:
		defer func() { <-g.delivering }()
	case <-ctx.Done():
		return Empty{}, ctx.Err()
	}
	for _, raw := range request.Parcels {
		p, err := parseParcel(raw)
		if err = errors.Join(err, ctx.Err(), h.owner.canAdopt()); err != nil {
			return Empty{}, err
		}
		h.inherit(g, p)
	}
	return Empty{}, nil
}

// inherit opens a parcel if it can. If not, the custodians will offer it again.
func (h *heir) inherit(from *giver, p parcel) {
	h.turn <- struct{}{}
	defer func() { <-h.turn }()
	if h.owner.stateOf(p.name) != Waiting {
		return
	}
	h.mu.Lock()
	shares := h.sharesOf(p.name)
	h.mu.Unlock()
	contents, err := p.openWithShares(shares)
	if err != nil {
		return
	}
	var adoptable bool
	if now, size := time.Now(), cost(contents); h.owner.size() <= diskShare(h.env)/4 || from.trickle.AllowN(now, size) {
		adoptable = from.allowance.AllowN(now, size)
	} else {
		adoptable = h.mixOnly(from, p.name, contents)
	}
	if adoptable && h.owner.adopt(p, contents, true) {
		h.inherited.Add(1)
	} else {
		h.keepCopy(p, shares)
	}
}

// stateOf says what has become of another relay's parcel here. It says nothing
// of this relay's own parcels.
func (o *owner) stateOf(name Name) State {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch r := o.records[name]; {
	case o.secured.has(name):
		return Secured
	case r != nil && r.inherited:
		return Adopted
	}
	return Waiting
}
