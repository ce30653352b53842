package custody

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

// A site that cannot call out may make all of a parcel's copies itself, so the heirs that have a way out have none.
// They fetch the parcels over their own connections. The owner has given its lease up by then, so they see no more than heirs may.

// wallPause lets a holder's word of its way out outlast a few lost calls.
const wallPause = wayOutLife / 4

// awaitsRescue reports whether a relay may have this one's parcels with their keys. It needs o.mu.
func (o *owner) awaitsRescue(by string) bool {
	if o.choked < chokeLimit || !o.isWalledIn() {
		return false
	}
	heirs, _ := o.env.Directory.Get().CustodyHolders(o.env.Self)
	return slices.Contains(heirs, by)
}

// serveRescue frees nothing, since the heir may be a liar.
func (v *vault) serveRescue(ctx context.Context, from string, taken Names) (reply RescueReply, err error) {
	if err := v.admit(ctx, from, taken.Names); err != nil {
		return reply, err
	}
	o, isTaken, keys := v.heir.owner, setOf(taken.Names), map[Name]Key{}
	o.mu.Lock()
	if o.awaitsRescue(from) {
		for name, r := range o.records {
			if isTaken[name] {
				reply.Standing = append(reply.Standing, name)
			} else if r.key != nil { // The next epoch seals the heads of the others.
				keys[name] = r.key.key
			}
		}
	}
	o.mu.Unlock()
	size := 0
	for name, key := range keys {
		if raw := o.shelf.get(label{name: name}); raw != nil {
			reply.Bequests = append(reply.Bequests, Bequest{raw, key})
			size += len(raw)
		}
		if size >= maxTransfer {
			break
		}
	}
	return reply, nil
}

// A rescuer looks after one owner.
type rescuer struct {
	busy atomic.Bool
	// taken are those of the owner's present parcels that it has fetched.
	taken []Name
}

// watchForWalls calls the owners that should call this relay and do not, even if it holds nothing of theirs.
func (v *vault) watchForWalls(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	for rescuers := map[tenant]*rescuer{}; clock.Sleep(ctx, clock.UntilBeat(wallPause)); {
		silent := v.silentOwners()
		maps.DeleteFunc(rescuers, func(t tenant, r *rescuer) bool { return !r.busy.Load() && !slices.Contains(silent, t) })
		for _, t := range silent {
			r := cmp.Or(rescuers[t], new(rescuer))
			if rescuers[t] = r; r.busy.CompareAndSwap(false, true) {
				running.Go(func() {
					defer r.busy.Store(false)
					if reply, answered := v.remind(ctx, t, callTimeout); answered && reply.WalledIn {
						v.rescue(ctx, t.name, r)
					}
				})
			}
		}
	}
}

// silentOwners is empty unless this relay could help them.
func (v *vault) silentOwners() (silent []tenant) {
	d, limit := v.env.Directory.Get(), max(wallPause, paceOf(v.env).lease)
	if time.Since(v.began) < limit || !v.heir.owner.hasWayOut() {
		return nil
	}
	for _, node := range v.before(sizesOf(d).Holders + maxWalk) {
		t := tenant{node.Name, OwnerKey(node.Key)}
		v.mu.Lock()
		calls := v.accounts[t] != nil && time.Since(v.accounts[t].heardAt) < limit
		v.mu.Unlock()
		if calls {
			continue
		}
		if _, holders := d.CustodyHolders(t.name); slices.Contains(holders, v.env.Self) {
			silent = append(silent, t)
		}
	}
	return silent
}

// rescue keeps an owner's parcels as if it had passed them on. After a failure, the next call goes on.
func (v *vault) rescue(ctx context.Context, owner string, r *rescuer) {
	for {
		patient, cancel := peer.Patient(peer.Brief(ctx), callTimeout)
		reply, err := Rescue.Call(patient, v.env.Net, owner, Names{r.taken})
		if cancel(); err != nil || len(reply.Bequests) == 0 {
			return
		}
		if _, err := v.serveBequeath(ctx, owner, BequeathRequest{reply.Bequests}); err != nil {
			return
		}
		for _, b := range reply.Bequests {
			reply.Standing = append(reply.Standing, shortHash(b.Parcel))
		}
		if r.taken = slices.Clone(firstOf(reply.Standing, maxParcels)); !clock.Sleep(ctx, paceOf(v.env).step) {
			return
		}
	}
}
