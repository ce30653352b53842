package custody

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

// spendTrickle leaves a crowded heir as an earlier estate would: unable to adopt a large parcel for most of an hour.
func (w *world) spendTrickle(name string) {
	h := w.relay(name).heir
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, from := range append(w.ring(name), name) {
		must.Get(h.giverNamed(from)).trickle.AllowN(time.Now(), maxContents)
	}
}

// crowdAll has no relay but the first able to adopt, and returns heads that the first has acknowledged.
func (w *world) crowdAll() []head.Head {
	w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
	w.start(names(w.Directory().Relays())...)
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
		var l load
		for _, h := range heads {
			l.add(h)
		}
		p, shares := sealParcel(hosttest.Key(first), 1, 6, l.encode(1))
		must.Get(Bequeath.Call(w.t.Context(), w.Endpoint(liar), heir, BequeathRequest{Owner: first, Bequests: []Bequest{{p.name, shares[1], 1}}}))
		must.Get(Deliver.Call(w.t.Context(), w.Endpoint(liar), heir, Parcels{[][]byte{p.raw}}))
		w.checkPendingAt(heads, first, heir)
		for _, kept := range parcelsOn(w.Disk(heir), first) {
			if kept.name == p.name {
				w.t.Error("the heir keeps it")
			}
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
		var symptom error
		for _, name := range ring {
			switch problem := w.problem(name); {
			case strings.Contains(problem, "handing a removed relay's parcels"):
				symptom = fmt.Errorf("%s after two minutes: %s", name, problem)
			case problem != "":
				w.t.Errorf("%s: %s", name, problem)
			}
		}
		knownbug.Expect(w.t, "C15", symptom)

		w.settle(heads)
		for _, name := range ring {
			w.awaitReady(name, 10*time.Minute)
		}
	})
}
