package custody

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/directory"
)

// handover is how long after the lease the heirs must have the heads.
const handover = 4 * time.Second

func TestHeirsTakeOverAfterTheLeaseAndNotBefore(t *testing.T) {
	eachSize(t, func(w *world) {
		ring := w.ring(first)
		heads := w.acknowledged(first, 3)
		w.wipe(first, ring[0])
		w.isolate(first, ring[0]) // A lost machine does not even refuse connections.
		time.Sleep(lease - roundTrip)
		w.checkPendingAt(heads)
		time.Sleep(handover)
		w.checkPendingAt(heads, w.heirs(first)...)
	})
}

func TestInheritedHeadsAreInCustodyAgain(t *testing.T) {
	simulate(t, 39, func(w *world) {
		heads := w.acknowledged(first, 3)
		for range 3 {
			owners := w.pendingAt(heads[0])
			w.wipe(owners...)
			time.Sleep(lease + epoch)
			w.checkNotLost(heads)
			// The others were lost together with their own key holders.
			last := owners[slices.IndexFunc(owners, func(name string) bool { return w.relay(w.ring(name)[0]) != nil })]
			for _, custodian := range w.ring(last) {
				if w.relay(custodian) != nil && w.bytesAt(custodian, last) > 0 {
					w.t.Errorf("%s has not let go of the parcels of %s", custodian, last)
				}
			}
		}
	})
}

func TestTheLastOfThreeRelaysAdoptsAndKeeps(t *testing.T) {
	for lost := range 2 {
		simulate(t, 3, func(w *world) {
			ring := w.ring(first)
			heads, last := w.acknowledged(first, 3), ring[1-lost]
			w.wipe(first, ring[lost])
			time.Sleep(lease + handover)
			w.checkPendingAt(heads, last)
			time.Sleep(5 * lease)
			if !slices.Contains(w.copies(first, heads[0]), last) {
				w.t.Error("the only copy was let go before it was resealed")
			}
			w.start(last)
			w.checkPendingAt(heads, last)
			w.settle(heads)
			time.Sleep(2 * lease)
			if size := w.bytesAt(last, first); size > 0 {
				w.t.Errorf("%d bytes are left when all is safe", size)
			}
		})
	}
}

func TestLiarsAndTwoCrashesLoseNothing(t *testing.T) {
	for _, relays := range []int{9, 40} {
		for asHeir := range heirLies {
			t.Run(fmt.Sprint(relays, " relays, lie ", asHeir), func(t *testing.T) {
				simulate(t, relays, func(w *world) {
					ring, sizing := w.ring(first), w.sizes()
					for _, name := range ring[:sizing.LyingCustodians()] {
						w.lie(name, asHeir)
					}
					// The spare custodians never get the parcel, so it has the fewest copies allowed.
					w.Net.Partition(func(from, to string) bool { return from == first && slices.Index(ring, to) >= sizing.Copies })
					heads := w.acknowledged(first, 3)
					w.wipe(first, ring[sizing.LyingCustodians()])
					time.Sleep(lease + handover)
					w.checkPendingAt(heads, ring[sizing.LyingCustodians()+1:sizing.Copies]...)
					time.Sleep(2 * lease)
					if size := w.bytesAt(ring[sizing.LyingCustodians()+1], first); size > 0 {
						w.t.Errorf("the liars kept a custodian from letting go of %d bytes", size)
					}
				})
			})
		}
	}
}

func TestALyingHeirCannotMakeCustodiansLetGo(t *testing.T) {
	simulate(t, 7, func(w *world) {
		ring := w.ring(first)
		heads := w.acknowledged(first, 1)
		w.lie(ring[0], givesWrongShares)
		w.crash(first, ring[4], ring[5]) // Too few are left for the honest heir to reseal.
		time.Sleep(3 * lease)
		if got := w.copies(first, heads[0]); !slices.Contains(got, ring[3]) {
			w.t.Errorf("the head is left at %v", got)
		}
	})
}

func TestAWipedHeirGetsTheSharesAgain(t *testing.T) {
	simulate(t, 9, func(w *world) {
		ring := w.ring(first)
		heads := w.acknowledged(first, 1)
		w.crash(first)
		for len(w.pendingAt(heads[0])) == 0 {
			time.Sleep(time.Millisecond)
		}
		w.wipe(ring[:2]...)
		w.start(ring[:2]...)
		time.Sleep(epoch)
		w.checkNotLost(heads)
	})
}

func TestACustodiansOwnAbsenceIsNoLapse(t *testing.T) {
	absences := map[string]func(w *world, name string) (end func()){
		"down":    func(w *world, name string) func() { w.crash(name); return func() { w.start(name) } },
		"paused":  func(w *world, name string) func() { w.Endpoint(name).Pause(); return w.Endpoint(name).Resume },
		"cut off": func(w *world, name string) func() { w.isolate(name); return func() { w.Net.Partition(nil) } },
	}
	for name, begin := range absences {
		t.Run(name, func(t *testing.T) {
			for away := lease; away < 4*lease; away += 17 * time.Second {
				simulate(t, 4, func(w *world) {
					heads := w.acknowledged(first, 1)
					end := begin(w, w.ring(first)[0])
					time.Sleep(away)
					end()
					time.Sleep(2 * lease)
					w.checkPendingAt(heads, first)
				})
			}
		})
	}
}

func TestAPartitionThatHealsAtTheLastMomentIsNoLapse(t *testing.T) {
	for early := time.Second; early < 4*time.Second; early += time.Second {
		simulate(t, 4, func(w *world) {
			heads := w.acknowledged(first, 1)
			w.isolate(w.ring(first)[0])
			time.Sleep(lease - early)
			w.Net.Partition(nil)
			time.Sleep(lease)
			w.checkPendingAt(heads, first)
		})
	}
}

// A process that was stopped sees one very late beat. Simulated time cannot stop
// one process, so this drives the count by hand.
func TestOneLateBeatCountsForLittle(t *testing.T) {
	simulate(t, 3, func(w *world) {
		name := w.ring(first)[0]
		v := w.relay(name).vault
		w.crash(name)
		time.Sleep(10 * lease)
		if overdue := v.age(10 * lease); len(v.accounts) != 2 || len(overdue) > 0 {
			w.t.Errorf("%d of %d owners are overdue after one beat", len(overdue), len(v.accounts))
		}
	})
}

func TestARemovedOwnerLapsesAtOnce(t *testing.T) {
	for _, canConnect := range []bool{false, true} {
		simulate(t, 7, func(w *world) {
			heirs := w.heirs(first)
			heads := w.acknowledged(first, 1)
			if w.remove(first); canConnect {
				w.Net.Partition(nil)
			}
			time.Sleep(handover)
			w.checkPendingAt(heads, append(heirs, first)...)
		})
	}
}

func TestAnOwnerWithANewKeyDoesNotHoldTheOldLease(t *testing.T) {
	simulate(t, 4, func(w *world) {
		heads, key := w.acknowledged(first, 1), hosttest.Key("new")
		w.wipe(first)
		w.offer(w.Amend(func(spec *directory.Spec) {
			spec.Nodes = slices.Clone(spec.Nodes)
			spec.Nodes[slices.Index(namesOf(spec.Nodes), first)].Key = key.Public().(ed25519.PublicKey)
		}), w.ring(first)...)
		w.configure = func(env *host.Env) { env.Key = key }
		w.start(first)
		w.acknowledged(first, 1)
		time.Sleep(lease + handover)
		w.checkPendingAt(heads, w.heirs(first)...)
	})
}

func TestHeadsOutliveDirectoriesThatDiffer(t *testing.T) {
	added := headtest.NewSigner("added.example/log")
	heads := []head.Head{added.Head(head.Tree{N: 1})}
	addLog := func(spec *directory.Spec) { spec.Logs = append(slices.Clone(spec.Logs), added.Config()) }
	dropLog := func(spec *directory.Spec) { spec.Logs = spec.Logs[:1] }
	begin := func(w *world) {
		w.offer(w.Amend(addLog), first)
		if err := w.handIn(w.relay(first), heads); err != nil {
			w.t.Fatal(err)
		}
	}
	t.Run("the heir is behind", func(t *testing.T) {
		simulate(t, 4, func(w *world) {
			begin(w)
			w.wipe(first)
			time.Sleep(2 * steadyEpochs * epoch)
			w.offer(w.Directory(), w.ring(first)...)
			time.Sleep(lease)
			w.checkNotLost(heads)
		})
	})
	t.Run("the log is removed by mistake", func(t *testing.T) {
		simulate(t, 4, func(w *world) {
			begin(w)
			w.offer(w.Amend(dropLog), append(w.ring(first), first)...)
			time.Sleep(lease)
			w.wipe(first)
			w.start(first)
			time.Sleep(lease)
			w.offer(w.Amend(addLog), append(w.ring(first), first)...)
			time.Sleep(lease)
			w.checkPendingAt(heads, first)
		})
	})
	t.Run("the log is removed for good", func(t *testing.T) {
		simulate(t, 4, func(w *world) {
			begin(w)
			w.offer(w.Amend(func(spec *directory.Spec) {
				dropLog(spec)
				spec.Timing.Window = time.Hour
			}), append(w.ring(first), first)...)
			time.Sleep(time.Hour + lease)
			if got := w.copies(first, heads[0]); len(got) > 0 {
				w.t.Errorf("a head that can never be safe is kept at %v", got)
			}
		})
	})
}

func TestAnHeirDropsForgedHeads(t *testing.T) {
	simulate(t, 4, func(w *world) {
		heads := w.newHeads(2)
		var l load
		l.add(heads[0])
		l.add(heads[1])
		contents := l.encode(1)
		contents[serialSize+2+len(origin)+1] = '9' // The first head's size.
		p, shares := sealParcel(hosttest.Key(first), 1, 2, contents)
		heir := w.ring(first)[0]
		if _, err := Store.Call(context.Background(), w.Endpoint(first), heir, StoreRequest{Parcel: p.raw, Share: shares[0]}); err != nil {
			w.t.Fatal(err)
		}
		w.crash(first)
		time.Sleep(lease + handover)
		w.checkPendingAt(heads[1:], heir)
		w.mu.Lock()
		defer w.mu.Unlock()
		if got := len(w.relays[heir].pending); got != 1 {
			w.t.Errorf("the heir adopted %d heads", got)
		}
	})
}

// crowd fills a relay's custody past the point at which it adopts freely, with heads that never become safe.
func (w *world) crowd(name string) {
	for r := w.relay(name); r.owner.size() <= diskShare(r.env)/3; {
		w.acknowledged(name, 30, bulky)
	}
}

// crowdedHeirs has the first relay die with an estate that no other has room for.
func crowdedHeirs(w *world) (heads []head.Head) {
	w.configure = func(env *host.Env) { env.DiskBudget = 128 << 20 }
	w.start(namesOf(w.Directory().Relays())...)
	for _, name := range w.ring(first) {
		w.crowd(name)
	}
	for range 24 {
		heads = append(heads, w.acknowledged(first, 60, bulky)...)
	}
	w.wipe(first)
	return heads
}

func TestCrowdedHeirsMixAnEstateThatTheyCannotKeep(t *testing.T) {
	simulate(t, 5, func(w *world) {
		heads, heir := crowdedHeirs(w), w.ring(first)[0]
		time.Sleep(lease + handover)
		w.checkNotLost(heads)
		if w.acknowledged(heir, 1); w.bytesAt(heir, first) < len(heads)*len(bulky)*3/4 {
			w.t.Error("a custodian let go of heads that were only in the mix")
		}

		w.mu.Lock()
		for _, r := range w.relays {
			clear(r.pending) // As if the mix had had no room.
		}
		w.mu.Unlock()
		time.Sleep(3 * lease)
		w.checkNotLost(heads)

		w.settle(heads)
		time.Sleep(8 * lease)
		if size := w.bytesAt(heir, first); size > 0 {
			w.t.Errorf("%d bytes are left when all is safe", size)
		}
	})
}
