package custody

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Of three relays, one may be all that is left, and yet it must not open a parcel alone. So there
// auditors have shares in escrow too, as trustees. They take no part in an acknowledgement and store
// nothing. A trustee is shown only headers, and gives the heirs its shares once it has itself found
// the owner gone. Without an auditor no head could leave anyway.

const (
	// Appeal asks a trustee to give the heirs its shares, now or at a later appeal. It says whether it has any.
	Appeal peer.Method[AppealRequest, bool] = "custody.appeal/1"
	// Working asks an owner whether it is getting its work done.
	Working peer.Method[Empty, bool] = "custody.working/1"

	appealsPerSecond, headersAtOnce = 20, 1024
)

var errBadAppeal = errors.New("custody: the appeal is too large, or not a relay's")

// AppealRequest has parcels of a silent owner. With none, it only makes the trustee begin to count the silence.
type AppealRequest struct {
	Owner   string
	Key     OwnerKey
	Heirs   []string
	Headers []Header
}

// Header is all of a parcel before its box.
type Header struct {
	Name  Name
	Bytes []byte
}

// trustees are the auditors that have shares under d.
func trustees(d *directory.Directory) []directory.Node {
	if len(d.Relays()) > directory.MinRelays {
		return nil
	}
	return d.Auditors()[:min(len(d.Auditors()), maxSlots-directory.MinRelays)]
}

// trustee is an auditor's part in custody.
type trustee struct {
	env     host.Env
	appeals *peer.Shares

	mu     sync.Mutex
	absent map[string]absence
}

// absence is a run of calls that did not find an owner at work.
type absence struct{ since, answered, last time.Time }

// AnswerCustodians makes an auditor a trustee. Its answer to a probe also lets a custodian tell
// "all other relays are dead" from "I am cut off".
func AnswerCustodians(env host.Env) {
	t := &trustee{env: env, appeals: peer.NewShares(appealsPerSecond, appealsPerSecond), absent: map[string]absence{}}
	Probe.Handle(env.Mux, func(context.Context, string, Empty) (Empty, error) { return Empty{}, nil })
	Appeal.Handle(env.Mux, t.serveAppeal)
}

func (t *trustee) serveAppeal(ctx context.Context, from string, request AppealRequest) (bool, error) {
	if _, ok := relayNamed(t.env.Directory.Get(), from); !ok || len(request.Headers) > headersAtOnce || len(request.Heirs) > maxSlots {
		return false, errBadAppeal
	}
	if err := t.appeals.Wait(ctx, from, 1); err != nil {
		return false, err
	}
	with, err := pairWith(t.env.Key, request.Key[:], request.Owner)
	if err != nil {
		return false, err
	}
	var bequests []Bequest
	for _, header := range request.Headers {
		if p, err := parseHeader(header.Bytes); err == nil && p.escrow {
			if share, found := p.escrowed(with); found {
				bequests = append(bequests, Bequest{Name: header.Name, Share: share, Threshold: uint8(p.threshold)})
			}
		}
	}
	// A caller that hangs up must not make the owner look silent.
	if t.isGone(context.WithoutCancel(ctx), request.Owner, request.Key) && len(bequests) > 0 {
		for _, heir := range request.Heirs {
			_, _ = call(peer.Brief(ctx), t.env, callTimeout, Bequeath, heir, BequeathRequest{bequests}) // The custodian appeals again.
		}
	}
	return len(bequests) > 0, nil
}

// isGone calls an owner, and reports whether it is removed, has been silent for half a lease, or
// stalled for as long as costs it its lease. Custodians first appeal after the other half.
func (t *trustee) isGone(ctx context.Context, owner string, key OwnerKey) bool {
	if node, listed := relayNamed(t.env.Directory.Get(), owner); !listed || OwnerKey(node.Key) != key {
		return true
	}
	lease, asked := paceOf(t.env).lease, time.Now()
	working, err := call(peer.Brief(ctx), t.env, callTimeout/2, Working, owner, Empty{})
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.absent[owner]
	if working || time.Since(a.last) > lease+roundTimeout {
		a = absence{since: asked, answered: asked}
	}
	if a.last = time.Now(); err == nil {
		a.answered = a.last
	}
	t.absent[owner] = a
	return time.Since(a.answered) >= lease/2 || time.Since(a.since) >= stalledLeases*lease
}

func (o *owner) serveWorking(context.Context, string, Empty) (bool, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var all link
	for _, l := range o.links {
		all.lacked = append(all.lacked, l.lacked...)
	}
	return o.startLink != nil && !o.isStalled(&all), nil
}

// appeal shows the trustees the parcels for which the heirs lack shares, and reports whether
// they may yet be opened. The network may have grown since those were sealed, so it asks in any case.
func (p *pursuit) appeal(ctx context.Context, heirs []string, names []Name, limit time.Duration) (hope bool) {
	var headers []Header
	p.send(names, func(parcels Parcels) error {
		for _, raw := range parcels.Parcels {
			if parsed, err := parseParcel(raw); err == nil {
				headers = append(headers, Header{parsed.name, slices.Clone(raw[:parsed.boxAt()])})
			}
		}
		return nil
	})
	d := p.env.Directory.Get()
	auditors := d.Auditors()
	var answered, held atomic.Bool
	var asking sync.WaitGroup
	for _, auditor := range auditors[:min(len(auditors), maxSlots)] {
		asking.Go(func() {
			for rest, first := headers, true; first || len(rest) > 0; rest, first = rest[min(len(rest), headersAtOnce):], false {
				request := AppealRequest{p.account.name, p.account.key, heirs[:min(len(heirs), maxSlots)], rest[:min(len(rest), headersAtOnce)]}
				holds, err := call(peer.Brief(ctx), p.env, limit, Appeal, auditor.Name, request)
				if err != nil {
					return
				}
				held.CompareAndSwap(false, holds)
			}
			answered.Store(true)
		})
	}
	asking.Wait()
	return held.Load() || !answered.Load() && len(trustees(d)) > 0
}
