package custody

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// maxLonelyLeases is how many leases a custodian that reaches no node at all
// waits before it takes the others for dead, and not itself for cut off.
const maxLonelyLeases = 5

// run counts each owner's silence. It counts beats that it was awake for, never
// the clock, so time that this relay spent down or paused is no owner's fault.
func (v *vault) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for last := time.Now(); ; {
		if !clock.Sleep(ctx, paceOf(v.env).beat) {
			return
		}
		now := time.Now()
		for _, a := range v.age(now.Sub(last)) {
			running.Go(func() { v.chase(ctx, a) })
		}
		last = now
	}
}

// age adds to every silence, and returns the accounts that have become overdue.
func (v *vault) age(elapsed time.Duration) (overdue []*account) {
	pace := paceOf(v.env)
	v.mu.Lock()
	defer v.mu.Unlock()
	for t, a := range v.accounts {
		if v.isForfeit(a) {
			a.silence += min(elapsed, 2*pace.beat)
		} else {
			a.silence += min(elapsed, 2*pace.beat, time.Since(a.heardAt))
		}
		if !v.isListed(t) { // It cannot renew, so waiting would only risk the copies.
			a.silence = max(a.silence, pace.lease)
		}
		switch {
		case a.chased || a.silence < pace.lease/2:
		case len(a.items) == 0:
			if time.Since(a.heardAt) >= pace.lease/2 || !v.isListed(t) {
				delete(v.accounts, t)
			}
		default:
			a.chased = true
			overdue = append(overdue, a)
		}
	}
	return overdue
}

func (v *vault) remind(ctx context.Context, t tenant, limit time.Duration) (reply RemindReply, answered bool) {
	if !v.isListed(t) {
		return reply, false
	}
	reply, err := call(peer.Brief(ctx), v.env, limit, Remind, t.name, RemindRequest{Owner: t.key, Up: time.Since(v.began)})
	return reply, err == nil
}

// pursuit follows one spell of an owner's silence, from reminders to heirs.
type pursuit struct {
	*vault
	account  *account
	renewals uint64 // The account's count when the silence began.
	rounds   int
	refusals int // Rounds in which heirs could have opened a parcel, and none had.
	lonely   int
	pardoned bool
}

// chase runs until the owner is heard from, or none of its parcels is left.
func (v *vault) chase(ctx context.Context, a *account) {
	v.mu.Lock()
	p := &pursuit{vault: v, account: a, renewals: a.renewals}
	v.mu.Unlock()
	for ctx.Err() == nil {
		silence, over := p.status()
		if over {
			break
		}
		pace := paceOf(v.env)
		if left := pace.lease - silence; left > 0 {
			next := time.Now().Add(min(max(left, pace.beat/4), pace.epoch))
			if silence >= pace.lease/2 && left > pace.beat {
				v.remind(ctx, a.tenant, min(left, callTimeout))
			}
			clock.Sleep(ctx, time.Until(next))
		} else if p.attemptHandover(ctx, pace.lease) {
			p.rounds++
			clock.Sleep(ctx, min(pace.beat<<min(p.rounds-1, 16), pace.lease/2))
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	a.chased = false
}

func (p *pursuit) status() (silence time.Duration, over bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.account.silence, p.account.renewals != p.renewals || len(p.account.items) == 0
}

func (p *pursuit) isOver() bool {
	_, over := p.status()
	return over
}

// attemptHandover runs one round with the heirs, unless the fault may be this
// custodian's own. It calls the owner last, after other nodes have answered, so
// that a partition which has just healed does not look like a lapse.
func (p *pursuit) attemptHandover(ctx context.Context, lease time.Duration) bool {
	heirs, connected := p.findHeirs(ctx)
	if !connected && p.lonely < maxLonelyLeases && !p.reachesAuditor(ctx) {
		p.lonely++
		p.rewind(0)
		return false
	}
	byDetour := make(chan bool, 1)
	go func() { byDetour <- p.hearsByDetour(ctx) }()
	_, answered := p.remind(ctx, p.account.tenant, p.probeTimeout())
	if <-byDetour {
		p.rewind(0)
		return false
	}
	// An owner that answers but never renews cannot recover, so it lapses in the end.
	if answered && !p.pardoned {
		p.pardoned = true
		p.rewind(lease / 2)
		return false
	}
	if p.rounds == 0 && !p.isOver() && ctx.Err() == nil {
		p.lapses.Add(1)
		p.env.Log.Warn("a lease has lapsed", "owner", p.account.name, "heirs", heirs)
	}
	p.handOver(ctx, heirs)
	return true
}

func (p *pursuit) rewind(silence time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.account.silence = min(p.account.silence, silence)
}
