package custody

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// A custodian cannot tell what its disk has lost, but its owners can. So it greets them at every start,
// and is unready until they have made up for it. Otherwise disks that are replaced in turn would count together.

// firstGreetingPause doubles with each round of greetings, up to a step.
const firstGreetingPause = 10 * time.Millisecond

// patience is how long a greeting waits for an owner that may be dead or lying. By then a dead
// one's heirs have sealed its heads again, and so has a live one that was not greeted.
func (p pace) patience() time.Duration { return p.lease + p.epoch }

// greet counts no answer before the relay has caught up, since the directory
// that it starts with may lack owners. Those that it knows can mend meanwhile.
func (v *vault) greet(ctx context.Context, caughtUp <-chan struct{}) {
	if caughtUp != nil {
		var early sync.WaitGroup
		defer early.Wait()
		early.Go(func() { v.remindAll(ctx, v.ownersToGreet()) })
		select {
		case <-caughtUp:
		case <-ctx.Done():
			return
		}
	}
	v.awaitOwners(ctx)
	v.greeted.Store(ctx.Err() == nil)
}

// awaitOwners asks the owners until none is mending. A silent one is waited for only if another shows
// that this disk lost something, or if none can say, so a dead relay delays no plain restart.
func (v *vault) awaitOwners(ctx context.Context) {
	began, waiting, silent := time.Now(), v.ownersToGreet(), map[tenant]bool{}
	var heard, lost bool
	var heirs sync.WaitGroup
	defer heirs.Wait()
	awaited, over := map[tenant]bool{}, make(chan struct{})
	defer close(over)
	for pause := firstGreetingPause; ; pause = min(2*pause, paceOf(v.env).step) {
		replies := v.remindAll(ctx, waiting)
		for t := range waiting {
			reply, answered := replies[t]
			heard, lost = heard || answered, lost || reply.Lost
			if !answered && v.isListed(t) {
				silent[t] = true
			}
			if !reply.Mending {
				delete(waiting, t)
			}
		}
		lost = lost || v.forgot.Load()
		for t := range silent {
			if !awaited[t] {
				awaited[t] = true
				heirs.Go(func() { v.awaitHeirs(ctx, t, over) })
			}
		}
		liars := 0
		if time.Since(began) >= paceOf(v.env).patience() {
			liars = sizesOf(v.env.Directory.Get()).LyingHolders()
		} else if lost || !heard {
			maps.Copy(waiting, silent)
			clear(silent)
		}
		if len(waiting) <= liars {
			return
		}
		if !clock.Sleep(ctx, pause) {
			return
		}
	}
}

// ownersToGreet are told of a start, so that they soon see what this disk has lost.
func (v *vault) ownersToGreet() map[tenant]bool {
	owners := map[tenant]bool{}
	for _, node := range v.before(sizesOf(v.env.Directory.Get()).Holders) {
		owners[tenant{node.Name, OwnerKey(node.Key)}] = true
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for t := range v.accounts {
		owners[t] = true
	}
	return owners
}

// remindAll returns the replies of the owners that answer.
func (v *vault) remindAll(ctx context.Context, owners map[tenant]bool) map[tenant]RemindReply {
	replies := map[tenant]RemindReply{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for t := range owners {
		asking.Go(func() {
			if reply, answered := v.remind(ctx, t, callTimeout); answered {
				mu.Lock()
				defer mu.Unlock()
				replies[t] = reply
			}
		})
	}
	asking.Wait()
	return replies
}

// welcome answers a custodian that has been up for so long. It needs o.mu.
func (o *owner) welcome(l *link, up time.Duration) RemindReply {
	reply := RemindReply{Lost: time.Since(l.lostAt) < up+callTimeout} // The reminder may have been that long on its way.
	if l.isDown() || time.Since(l.reportAt) >= up {
		reply.Mending = up < paceOf(o.env).patience() // One that cannot be called is replaced meanwhile.
	} else {
		reply.Mending = l.needed && o.choked < chokeLimit // The heirs mend for a relay that cannot send.
	}
	return reply
}

// looksNew reports whether a custodian's first report has nothing from this relay's earlier life. Such an
// owner has forgotten what the custodian confirmed, but every epoch gave it a parcel. It needs o.mu.
func (o *owner) looksNew(l *link, held []Name) bool {
	return l.reportAt.IsZero() && o.recovered.Load() > 0 && len(held) <= len(l.holds)
}

// needsMoreThan reports whether a parcel is short of copies or shares, and a relay that holds these could
// add one. It looks at no head, so it does not show whether one is pending. It needs o.mu.
func (o *owner) needsMoreThan(held map[Name]bool, isCustodian bool) bool {
	d := o.env.Directory.Get()
	couldAdd := func(name Name) bool {
		r := o.records[name]
		return r == nil || !held[name] && (isCustodian && !o.hasCopies(d, r) || !held[r.keyName] && !o.hasShares(d, r))
	}
	for name, r := range o.records {
		if r.owed && couldAdd(name) && (len(r.standIns) == 0 || slices.ContainsFunc(r.standIns, couldAdd)) {
			return true
		}
	}
	return false
}
