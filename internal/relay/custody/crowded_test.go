package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
)

// spendTrickle leaves a crowded heir as an earlier estate would: unable to adopt a large parcel for most of an hour.
func (w *world) spendTrickle(name string) {
	h := w.relay(name).heir
	h.turn <- struct{}{}
	defer func() { <-h.turn }()
	for _, from := range append(w.ring(name), name) {
		h.allowanceOf(tenant{from, ownerKeyOf(hosttest.Key(from))}).trickle.AllowN(time.Now(), maxContents)
		h.allowanceOf(tenant{name: bequestMark + from}).trickle.AllowN(time.Now(), maxContents)
	}
}

// crowdAll has no relay but the first able to adopt, and returns heads that the first has acknowledged.
func (w *world) crowdAll() []head.Head {
	w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
	w.start(namesOf(w.Directory().Relays())...)
	for _, name := range w.ring(first) {
		w.crowd(name)
		w.spendTrickle(name)
	}
	return w.acknowledged(first, 60, bulky)
}

func TestAnEstateThatNoHeirCanAdoptGetsNewCopies(t *testing.T) {
	for _, relays := range []int{3, 4, 8} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			simulateLease(t, relays, 12*time.Second, func(w *world) {
				heads := w.crowdAll()
				w.wipe(first)
				for _, name := range w.ring(first) {
					time.Sleep(90 * time.Second)
					w.wipe(name)
					w.start(name)
					w.spendTrickle(name)
				}
				time.Sleep(90 * time.Second)
				w.start(w.ring(first)...) // What was only in a mix is gone.
				for _, name := range w.ring(first) {
					w.spendTrickle(name)
				}
				time.Sleep(90 * time.Second)
				w.checkNotLost(heads)
				if got, want := w.copies(first, heads[0]), min(relays-1, 3); len(got) < want {
					w.t.Errorf("the estate is left at %v", got)
				}

				w.settle(heads)
				time.Sleep(10 * time.Minute)
				if got := w.copies(first, heads[0]); len(got) > 0 {
					w.t.Errorf("all is safe, and %v still keep it", got)
				}
			})
		})
	}
}

// A living owner that found a made-up parcel in its account would lose its lease there.
func TestALiarCannotHaveACrowdedHeirKeepAParcelInAnothersName(t *testing.T) {
	simulate(t, 8, func(w *world) {
		heads, heir, liar := w.crowdAll(), w.ring(first)[0], w.ring(first)[1]
		recovered := w.relay(first).owner.recovered.Load()
		must.Do(w.bequeath(liar, heir, first, heads))
		time.Sleep(handover)
		w.checkPendingAt(heads, first, heir)
		o := w.relay(first).owner
		held := must.Get(Lease.Call(w.t.Context(), w.Endpoint(first), heir, LeaseRequest{Owner: ownerKeyOf(o.env.Key)})).Held
		o.mu.Lock()
		defer o.mu.Unlock()
		if len(slices.DeleteFunc(held, o.knows)) > 0 || o.recovered.Load() > recovered {
			w.t.Error("the heir keeps it in the owner's account")
		}
	})
}

func TestRelaysAreReadyAfterARemovalThoughAllHeirsAreCrowded(t *testing.T) {
	simulateLease(t, 4, 12*time.Second, func(w *world) {
		heads, ring := w.crowdAll(), w.ring(first)
		w.wipe(first)
		time.Sleep(30 * time.Second)
		w.remove(first)
		time.Sleep(2 * time.Minute)
		w.checkNotLost(heads)
		for _, name := range ring {
			if problem := w.problem(name); problem != "" {
				w.t.Errorf("%s after two minutes: %s", name, problem)
			}
		}

		w.settle(heads)
		for _, name := range ring {
			w.awaitReady(name, 10*time.Minute)
		}
	})
}

func TestDisksReplacedAsSoonAsReadyKeepARemovedRelaysCrowdedEstate(t *testing.T) {
	simulateLease(t, 4, shortLease, func(w *world) {
		heads, ring := w.crowdAll(), w.ring(first)
		w.wipe(first)
		w.remove(first)
		w.awaitNoProblem(ring...)
		for _, name := range ring {
			w.wipe(name)
			w.start(name)
			w.spendTrickle(name)
			w.awaitReady(name, 2*shortLease)
		}
		time.Sleep(2 * shortLease)
		w.checkNotLost(heads)
	})
}
