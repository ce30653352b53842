package custody

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/host"
)

const (
	// shareLeases is for how many leases an heir remembers a share. Its custodian
	// offers it again within one.
	shareLeases = 3
	// refillLeases is how many leases a custodian's allowance takes to refill.
	refillLeases = 10
	// trickleBytes is how much in unsafe heads one custodian can add in an hour
	// once the heir's own custody is half full.
	trickleBytes = 128 << 10
	// Each custodian can cause this many signature checks.
	checksPerSecond = 200
	checksBurst     = 2048
	oldPerHour      = 64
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
	inherited atomic.Int64

	mu     sync.Mutex
	givers map[string]*giver
}

// giver is one custodian's share of an heir, which no other can disturb.
type giver struct {
	shares map[Name]offer
	// allowance bounds the bytes of heads that it can make this relay verify.
	allowance *rate.Limiter
	checks    *rate.Limiter
	old       *rate.Limiter
	trickle   *rate.Limiter
}

// paysFor charges what it costs to verify a parcel's contents.
func (g *giver) paysFor(contents []byte) bool {
	heads := 0
	for range entries(contents) {
		heads++
	}
	return g.checks.AllowN(time.Now(), min(heads, checksBurst)) && g.allowance.AllowN(time.Now(), len(contents))
}

// ration leaves out the old heads that the custodian has no room for. They come again with the
// parcel, by when the first ones are safe.
func (g *giver) ration(heads []head.Head, isOld func(head.Head) bool) []head.Head {
	rand.Shuffle(len(heads), func(i, j int) { heads[i], heads[j] = heads[j], heads[i] })
	return slices.DeleteFunc(heads, paced(func(h head.Head) bool { return isOld != nil && isOld(h) && !g.old.Allow() }))
}

// affords charges the trickle. A liar can make up an estate of replayed heads, and
// must shut out neither the heir's clients nor the honest custodians.
func (g *giver) affords(heads []head.Head) bool {
	size := 0
	for _, h := range heads {
		size += entrySize(h)
	}
	return g.trickle.AllowN(time.Now(), size)
}

func isRefilled(l *rate.Limiter) bool { return l.Tokens() >= float64(l.Burst()) }

type offer struct {
	share Share
	at    time.Time
}

func newHeir(env host.Env, o *owner) *heir {
	h := &heir{env: env, owner: o, givers: map[string]*giver{}}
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
			if len(g.shares) == 0 && isRefilled(g.allowance) && isRefilled(g.old) && isRefilled(g.trickle) {
				delete(h.givers, name)
			}
		}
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
		refill := float64(share) / (refillLeases * paceOf(h.env).lease.Seconds())
		h.givers[name] = &giver{
			shares:    map[Name]offer{},
			allowance: rate.NewLimiter(rate.Limit(refill), int(share)),
			checks:    rate.NewLimiter(checksPerSecond, checksBurst),
			old:       rate.NewLimiter(rate.Every(time.Hour/oldPerHour), oldPerHour),
			trickle:   rate.NewLimiter(rate.Every(time.Hour/trickleBytes), trickleBytes),
		}
	}
	return h.givers[name], nil
}

func (h *heir) serveBequeath(_ context.Context, from string, request BequeathRequest) (BequeathReply, error) {
	if len(request.Bequests) > maxParcels {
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
		g.keep(bequest)
		if len(h.sharesOf(bequest.Name)) >= int(bequest.Threshold) {
			states[i] = Wanted
		}
	}
	return BequeathReply{states}, nil
}

// keep stores a share, if need be in place of any other from the same custodian.
func (g *giver) keep(bequest Bequest) {
	if _, again := g.shares[bequest.Name]; !again && len(g.shares) >= maxParcels {
		for name := range g.shares {
			delete(g.shares, name)
			break
		}
	}
	g.shares[bequest.Name] = offer{bequest.Share, time.Now()}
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
	for _, raw := range request.Parcels {
		p, err := parseParcel(raw)
		if err = errors.Join(err, ctx.Err(), h.owner.canAdopt()); err != nil {
			return Empty{}, err
		}
		if err := h.inherit(from, p); err != nil {
			return Empty{}, err
		}
	}
	return Empty{}, nil
}

// inherit opens a parcel if it can. If not, the custodians will offer it again.
func (h *heir) inherit(from string, p parcel) error {
	if h.owner.stateOf(p.name) != Waiting {
		return nil
	}
	h.mu.Lock()
	g, err := h.giverNamed(from)
	shares := h.sharesOf(p.name)
	h.mu.Unlock()
	if err != nil {
		return err
	}
	if contents, err := p.openWithShares(shares); err == nil {
		if !g.paysFor(contents) {
			return errTooMuch
		}
		if h.owner.adopt(p, contents, g) {
			h.inherited.Add(1)
		}
	}
	return nil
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
