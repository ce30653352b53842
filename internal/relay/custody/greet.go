package custody

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A custodian cannot tell what its disk has lost, but its owners can. So it greets them at every start,
// and is unready until they have made up for it. Otherwise disks that are replaced in turn would count together.

// firstGreetingPause doubles with each round of greetings, up to a step.
const firstGreetingPause = 10 * time.Millisecond

// patience is how long a greeting waits for an owner that may be dead or lying. After that a dead
// one's other custodians answer for its parcels, and a live one is itself unready while they lack copies.
func (p pace) patience() time.Duration { return p.lease + p.epoch }

// greet counts no answer before the relay has caught up, since the directory
// that it starts with may lack owners. Those that it knows can mend meanwhile.
func (v *vault) greet(ctx context.Context, caughtUp <-chan struct{}) {
	if caughtUp != nil {
		var early sync.WaitGroup
		defer must.Wait(&early)
		early.Go(func() { v.remindAll(ctx, v.ownersToGreet()) })
		select {
		case <-caughtUp:
		case <-ctx.Done():
			return
		}
	}
	var telling sync.WaitGroup
	owners := v.ownersToGreet()
	for _, node := range Custodians(v.env.Directory.Get(), v.env.Self) { // As heirs, they may count on this disk too.
		if t := (tenant{node.Name, OwnerKey(node.Key)}); !owners[t] {
			telling.Go(func() { v.remind(ctx, t, fellowTimeout) })
		}
	}
	v.awaitOwners(ctx, owners)
	telling.Wait()
	v.greeted.Store(ctx.Err() == nil)
}

func (v *vault) greetingProblem() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case v.greeted.Load():
		return ""
	case len(v.bereft) > 0:
		return "the relay may have lost copies for " + inWords(slices.Collect(maps.Keys(v.bereft))) + ", and waits for them or their heirs"
	}
	return "the relay is waiting for " + cmp.Or(inWords(v.mending), "other relays") + " to check the copies that it held for them"
}

func (v *vault) setMending(owners map[tenant]bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.mending = nil
	for t := range owners {
		v.mending = append(v.mending, t.name)
	}
}

// awaitOwners asks the owners until none is mending. A silent one is waited for only if another shows
// that this disk lost something, or if none can say, so a dead relay delays no plain restart.
func (v *vault) awaitOwners(ctx context.Context, waiting map[tenant]bool) {
	began, silent := time.Now(), map[tenant]bool{}
	var heard, lost bool
	var heirs sync.WaitGroup
	defer must.Wait(&heirs)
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
		v.setMending(waiting)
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
	d, owners := v.env.Directory.Get(), map[tenant]bool{}
	for _, node := range v.before(sizesOf(d).Holders) {
		owners[tenant{node.Name, OwnerKey(node.Key)}] = true
	}
	for _, node := range leaversOf(d) { // They are not on the ring, but their parcels are.
		if _, holders := d.CustodyHolders(node.Name); slices.Contains(holders, v.env.Self) {
			owners[tenant{node.Name, OwnerKey(node.Key)}] = true
		}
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
	for _, r := range o.records {
		if r.owed && o.couldAddTo(d, r, held, isCustodian) {
			return true
		}
	}
	return false
}

// couldAddTo is needsMoreThan for one parcel. It needs o.mu.
func (o *owner) couldAddTo(d *directory.Directory, r *record, held map[Name]bool, isCustodian bool) bool {
	couldAdd := func(name Name) bool {
		r := o.records[name]
		return r == nil || !held[name] && (isCustodian && !o.hasCopies(d, r) || !held[r.keyName] && !o.hasShares(d, r))
	}
	return couldAdd(r.name) && (len(r.standIns) == 0 || slices.ContainsFunc(r.standIns, couldAdd))
}
