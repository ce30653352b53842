package custody

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// maxLonelyLeases is how many leases a custodian that reaches no node at all
	// waits before it takes the others for dead, and not itself for cut off.
	maxLonelyLeases = 5
	probesAtOnce    = 8
	// calmSteps go by between two looks at the silences while no lease is near its end.
	calmSteps = 5
	// A key holder cannot know when the last heir is done. So the shares of an owner that
	// stays away are kept for the directory's window, and at least for leastKeeping.
	leastKeeping = 24 * time.Hour
)

// run counts each owner's silence. It counts steps that it was awake for, never
// the clock, so time that this relay spent down or paused is no owner's fault.
func (v *vault) run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	for last, isClose := time.Now(), true; ; {
		step := paceOf(v.env).step
		wait := step
		if !isClose {
			wait = clock.UntilBeat(calmSteps * step)
		}
		if !clock.SleepOrWake(ctx, wait, v.env.Directory.Changed()) {
			return
		}
		v.followLayout()
		now := time.Now()
		for _, a := range v.age(now.Sub(last)) {
			running.Go(func() { v.chase(ctx, a) })
		}
		v.saveSilences()
		last, isClose = now, v.isCloseToALapse()
	}
}

func (v *vault) isCloseToALapse() bool {
	lease := paceOf(v.env).lease
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, a := range v.accounts {
		if a.chased && a.silence >= 0 && a.silence < lease {
			return true
		}
	}
	return false
}

// age adds to every silence, and returns the accounts that have become overdue.
func (v *vault) age(elapsed time.Duration) (overdue []*account) {
	pace := paceOf(v.env)
	elapsed = min(elapsed, (calmSteps+1)*pace.step)
	v.mu.Lock()
	defer v.mu.Unlock()
	for t, a := range v.accounts {
		if v.isForfeit(a) {
			a.silence += elapsed
		} else {
			a.silence += min(elapsed, time.Since(a.heardAt))
		}
		if !v.isListed(t) { // It cannot renew, so waiting would only risk the copies.
			a.silence = max(a.silence, pace.lease)
		}
		switch {
		case a.chased || !v.needsReminder(a):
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

// needsReminder reports whether an owner may have forgotten this relay. It needs v.mu.
func (v *vault) needsReminder(a *account) bool {
	pace := paceOf(v.env)
	return a.silence >= pace.lease/2 || time.Since(a.heardAt) >= pace.renewal() && a.hasMisplaced(v.layout()) || v.leftToSwitch(a.tenant, a.silence)
}

func (p *pursuit) isReminderDue() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.needsReminder(p.account)
}

func (v *vault) remind(ctx context.Context, t tenant, limit time.Duration) (reply RemindReply, answered bool) {
	owner, named := relayNamed(v.env.Directory.Get(), t.name)
	if !named {
		return reply, false
	}
	reply, err := call(peer.Brief(ctx), v.env, limit, Remind, t.name, RemindRequest{Owner: t.key, Up: time.Since(v.began), HasWayOut: v.heir.owner.hasWayOut()})
	return reply, err == nil && (owner.HasKey(ed25519.PublicKey(t.key[:])) || v.takeSuccession(t, owner, reply.Succession))
}

// pursuit follows one spell of an owner's silence, from reminders to heirs.
type pursuit struct {
	*vault
	keyring
	rests    map[Name]rest
	account  *account
	renewals uint64 // The account's count when the silence began.
	rounds   int
	quiet    int // Rounds since one adopted a parcel. Each doubles the pause.
	lonely   int
	pardoned bool

	givingBack atomic.Bool
	passes     sync.WaitGroup
}

// chase runs until the owner is heard from, or none of its parcels and shares is left.
func (v *vault) chase(ctx context.Context, a *account) {
	v.mu.Lock()
	p := &pursuit{vault: v, account: a, renewals: a.renewals, rests: map[Name]rest{}}
	v.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer must.Wait(&p.passes)
	defer cancel()
	for ctx.Err() == nil {
		silence, over := p.status()
		if over {
			break
		}
		pace := paceOf(v.env)
		if left := pace.lease - silence; left > 0 {
			next := time.Now().Add(min(max(left, pace.step/4), pace.epoch))
			if p.isReminderDue() && left > pace.step {
				v.remind(ctx, a.tenant, min(left, callTimeout))
			}
			clock.Sleep(ctx, time.Until(next))
		} else if p.isIdle(pace) {
			p.doze(ctx, silence)
		} else if p.attemptHandover(ctx, pace.lease) {
			p.rounds++
			clock.Sleep(ctx, p.pause(pace))
			p.quiet++
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	a.chased, a.lapsed = false, false
}

// pause is the time to the next round. It stays short while a key is missing, since
// its holders may find the lapse later than this relay did, and the heads wait for that round.
func (p *pursuit) pause(pace pace) time.Duration {
	longest := pace.lease / 2
	if len(p.missing) > 0 && !p.keysAreGone {
		longest = pace.lease / 6
	}
	return min(pace.step<<min(p.quiet, 16), longest)
}

// isIdle reports whether only shares are left, and no heir has lately asked for them. The
// lapse then has to be found again before one is given out.
func (p *pursuit) isIdle(pace pace) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.account
	if p.rounds == 0 {
		a.askedAt = time.Now()
	}
	idle := a.parcels == 0 && time.Since(a.askedAt) > pace.lease+3*callTimeout
	a.lapsed = a.lapsed && !idle
	return idle
}

// doze waits for an heir, and reminds an owner that may be back and have forgotten this relay.
func (p *pursuit) doze(ctx context.Context, silence time.Duration) {
	if silence > p.keeping() {
		p.mu.Lock()
		_, keys := p.account.list()
		p.mu.Unlock()
		p.release(p.account, keys)
	}
	p.remind(ctx, p.account.tenant, callTimeout)
	p.account.asked.Wait(ctx, paceOf(p.env).lease/2)
}

func (v *vault) keeping() time.Duration {
	return max(v.env.Directory.Get().Timing().Window, leastKeeping)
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

// attemptHandover finds the lease lapsed and inherits, unless the fault may be this
// custodian's own. It calls the owner last, after other nodes have answered, so
// that a partition which has just healed does not look like a lapse.
func (p *pursuit) attemptHandover(ctx context.Context, lease time.Duration) bool {
	connected := p.isConnected(ctx)
	if !connected && p.lonely < maxLonelyLeases {
		p.lonely++
		p.rewind(0)
		return false
	}
	byDetour := make(chan bool, 1)
	go func() { byDetour <- p.hearsByDetour(ctx) }()
	_, answered := p.remind(ctx, p.account.tenant, p.probeTimeout())
	if <-byDetour || answered && !p.isListed(p.account.tenant) { // An unlisted key cannot renew, but its successor lives.
		p.rewind(0)
		return false
	}
	// An owner that answers but never renews cannot recover, so it lapses in the end.
	if answered && !p.pardoned {
		p.pardoned = true
		p.rewind(lease / 2)
		return false
	}
	p.mu.Lock()
	gone, isHeir := p.account.renewals == p.renewals && ctx.Err() == nil, p.account.parcels > 0
	p.account.lapsed = gone && connected
	p.mu.Unlock()
	if !gone || !isHeir {
		return true
	}
	if p.rounds == 0 && !isBequest(p.account.name) {
		p.lapses.Add(1)
		p.env.Log.Warn("a lease has lapsed", "owner", p.account.name)
	}
	p.inheritAll(ctx)
	return true
}

// isConnected reports whether any other relay answers, or else an auditor.
func (p *pursuit) isConnected(ctx context.Context) bool {
	d := p.env.Directory.Get()
	others := slices.DeleteFunc(namesOf(d.After(p.env.Self, directory.Relay)), func(name string) bool { return name == p.account.name })
	for names := range slices.Chunk(others, probesAtOnce) {
		if p.isOver() || p.anyAnswers(ctx, names, p.probeTimeout()) {
			return true
		}
	}
	auditors := namesOf(firstOf(d.After(p.env.Self, directory.Auditor), probesAtOnce))
	return len(auditors) == 0 || p.anyAnswers(ctx, auditors, 2*p.probeTimeout())
}

func (p *pursuit) anyAnswers(ctx context.Context, names []string, limit time.Duration) bool {
	for range callEach(ctx, p.env, limit, Probe, names, Empty{}) {
		return true
	}
	return false
}

// probeTimeout starts short, for exposure time, and grows in case the network is only slow.
func (p *pursuit) probeTimeout() time.Duration {
	return min(time.Duration(1+p.rounds)*time.Second, callTimeout)
}

func (p *pursuit) rewind(silence time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.account.silence, p.account.lapsed = min(p.account.silence, silence), false
}
