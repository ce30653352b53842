package custody

import (
	"context"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// A silent owner cannot say what a disk has lost. Its other custodians can, so a relay
// that starts asks these fellows, and is unready until they have inherited what it lacks.

// fellowTimeout bounds how long a silent fellow delays a plain restart.
const fellowTimeout = 2 * time.Second

func (v *vault) serveCompare(ctx context.Context, from string, request CompareRequest) (CompareReply, error) {
	if err := v.admit(ctx, from, request.Held); err != nil {
		return CompareReply{}, err
	}
	if from == request.Name {
		return CompareReply{}, errNotRelay
	}
	d, theirs := v.env.Directory.Get(), setOf(request.Held)
	getsEveryParcel := slices.Contains(namesOf(firstOf(Custodians(d, request.Name), sizesOf(d).Copies)), from)
	lacked := map[Name]bool{}
	v.mu.Lock()
	for _, a := range v.accountsOf(tenant{request.Name, request.Owner}) {
		if time.Since(a.workedAt) < request.Up-paceOf(v.env).lease { // It has had a lease to miss the caller, and answers for its parcels itself.
			continue
		}
		for name, held := range a.items {
			mayBeLost := time.Since(held.cameAt) >= request.Up-callTimeout // The caller's copy may have come that much sooner.
			if mayBeLost && !held.bare && !theirs[name] && (getsEveryParcel || !theirs[held.keyName]) {
				lacked[name], a.comparedAt[from] = a.round.done[name], time.Now()
			}
		}
	}
	v.mu.Unlock()
	return CompareReply{Lacking: v.heir.owner.hasYetToSeal(lacked)}, nil
}

// hasYetToSeal reports whether an epoch is still to deal with one of another relay's
// parcels. They are given with whether the heir is done with them.
func (o *owner) hasYetToSeal(parcels map[Name]bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for name, done := range parcels {
		if r := o.records[name]; r == nil && !done && !o.secured.has(name) || r != nil && len(r.standIns) == 0 {
			return true
		}
	}
	return false
}

// askFellows notes which of them have parcels that this disk lacks. One that is silent keeps
// its last answer, unless the wait has been long and others answer.
func (v *vault) askFellows(ctx context.Context, t tenant, ahead map[string]CompareReply, long bool) {
	request := CompareRequest{Name: t.name, Owner: t.key, Up: time.Since(v.began)}
	v.mu.Lock()
	for _, a := range v.accountsOf(t) {
		parcels, keys := a.list()
		request.Held = firstOf(slices.Concat(request.Held, parcels, keys), maxParcels)
	}
	v.mu.Unlock()
	answers := maps.Collect(callEach(ctx, v.env, fellowTimeout, Compare, namesOf(Custodians(v.env.Directory.Get(), t.name)), request))
	delete(answers, v.env.Self)
	if long && len(answers) > 0 {
		clear(ahead)
	}
	maps.Copy(ahead, answers)
	maps.DeleteFunc(ahead, func(_ string, reply CompareReply) bool { return !reply.Lacking })
}

// awaitHeirs returns once a silent owner is back or removed, or the greetings are over and its heirs have sealed
// what this disk lacks. Any fellow is believed at first, and more than may lie for good.
func (v *vault) awaitHeirs(ctx context.Context, t tenant, greetingsOver <-chan struct{}) {
	began, pace, ahead := time.Now(), paceOf(v.env), map[string]CompareReply{}
	v.setBereft(t.name, true)
	defer v.setBereft(t.name, false)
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
		long, liars := time.Since(began) >= pace.patience(), 0
		v.askFellows(ctx, t, ahead, long)
		if long {
			liars = sizesOf(v.env.Directory.Get()).LyingCustodians()
		}
		if greetingsOver == nil && len(ahead) <= liars {
			return
		}
	}
}

func (v *vault) setBereft(owner string, waits bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if waits {
		v.bereft[owner] = true
	} else {
		delete(v.bereft, owner)
	}
}
