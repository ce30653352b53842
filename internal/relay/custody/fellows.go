package custody

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// A silent owner cannot say what a disk has lost. Its other custodians can, so a relay
// that starts asks these fellows, and is unready until they have inherited what it lacks.

// fellowTimeout bounds how long a silent fellow delays a plain restart.
const fellowTimeout = 2 * time.Second

func (v *vault) serveCompare(ctx context.Context, from string, request CompareRequest) (CompareReply, error) {
	if err := v.admit(ctx, from, request.Held); err != nil {
		return CompareReply{}, err
	}
	d, theirs := v.env.Directory.Get(), setOf(request.Held)
	getsEveryParcel := slices.Contains(namesOf(firstOf(Custodians(d, request.Name), sizesOf(d).Copies)), from)
	var lacked []Name
	v.mu.Lock()
	for _, a := range v.accountsOf(tenant{request.Name, request.Owner}) {
		for name, held := range a.items {
			if a.settledUnder == nil && !held.bare && !theirs[name] && (getsEveryParcel || !theirs[held.keyName]) {
				lacked = append(lacked, name)
			}
		}
	}
	v.mu.Unlock()
	return CompareReply{Lacking: slices.ContainsFunc(lacked, v.heir.owner.hasYetToSeal)}, nil
}

// hasYetToSeal reports whether no epoch has dealt with another relay's parcel.
func (o *owner) hasYetToSeal(name Name) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	r := o.records[name]
	return !o.secured.has(name) && (r == nil || len(r.standIns) == 0)
}

// askFellows notes which of them have parcels that this disk lacks. One that is silent keeps its last answer.
func (v *vault) askFellows(ctx context.Context, t tenant, ahead map[string]bool) {
	request := CompareRequest{Name: t.name, Owner: t.key}
	v.mu.Lock()
	for _, a := range v.accountsOf(t) {
		parcels, keys := a.list()
		request.Held = firstOf(slices.Concat(request.Held, parcels, keys), maxParcels)
	}
	v.mu.Unlock()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, fellow := range namesOf(Custodians(v.env.Directory.Get(), t.name)) {
		asking.Go(func() {
			reply, err := call(peer.Brief(ctx), v.env, fellowTimeout, Compare, fellow, request)
			mu.Lock()
			defer mu.Unlock()
			if reply.Lacking {
				ahead[fellow] = true
			} else if err == nil {
				delete(ahead, fellow)
			}
		})
	}
	asking.Wait()
}

// awaitHeirs returns once a silent owner is back or removed, or the greetings are over and its heirs have sealed
// what this disk lacks. Any fellow is believed at first, and more than may lie until the longest lease is over.
func (v *vault) awaitHeirs(ctx context.Context, t tenant, greetingsOver <-chan struct{}) {
	began, pace, ahead := time.Now(), paceOf(v.env), map[string]bool{}
	ctx, cancel := context.WithTimeout(ctx, pace.leave+pace.patience())
	defer cancel()
	for v.isListed(t) && clock.SleepOrWake(ctx, pace.lease/12, greetingsOver) {
		select {
		case <-greetingsOver:
			greetingsOver = nil
		default:
		}
		if reply, answered := v.remind(ctx, t, fellowTimeout); answered && !reply.Mending {
			if len(ahead) > 0 && time.Since(v.began) >= pace.patience() { // By now an owner answers before it has looked.
				clock.Sleep(ctx, pace.epoch)
			}
			return
		}
		v.askFellows(ctx, t, ahead)
		liars := 0
		if time.Since(began) >= pace.patience() {
			liars = sizesOf(v.env.Directory.Get()).LyingCustodians()
		}
		if greetingsOver == nil && len(ahead) <= liars {
			return
		}
	}
}
