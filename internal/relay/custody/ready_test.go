package custody

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// change is an edition's news of the relays.
type change struct {
	removed, leaving, joining []string
	zoneOf                    func(name string) string
}

func newNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("new-", i))
	}
	return names
}

// sign gives the running relays an edition. It stops those that are removed, and starts none.
func (w *world) sign(c change) {
	w.wipe(c.removed...)
	w.offer(w.Amend(func(spec *directory.Spec) {
		spec.Nodes = slices.DeleteFunc(slices.Clone(spec.Nodes), func(n directory.Node) bool { return slices.Contains(c.removed, n.Name) })
		for _, name := range c.joining {
			spec.Nodes = append(spec.Nodes, hosttest.Node(name, directory.Relay))
		}
		for i, node := range spec.Nodes {
			spec.Nodes[i].Leaving = slices.Contains(c.leaving, node.Name)
			if c.zoneOf != nil {
				spec.Nodes[i].Zone = c.zoneOf(node.Name)
			}
		}
	}), w.running()...)
}

func (w *world) running() (names []string) {
	for _, node := range w.Directory().Spec().Nodes {
		if w.relay(node.Name) != nil {
			names = append(names, node.Name)
		}
	}
	return names
}

func (w *world) awaitAll() {
	w.t.Helper()
	w.await(w.running())
}

// await returns at the first moment at which all of some relays are ready.
func (w *world) await(names []string) {
	w.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		unready := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return w.problem(name) == "" })
		if len(unready) == 0 {
			return
		}
		if time.Since(began) > 3*time.Minute {
			w.t.Fatalf("%v stay unready: %s", unready, w.problem(unready[0]))
		}
	}
}

func (w *world) checkWaitsFor(name, whom string) {
	w.t.Helper()
	if problem := w.problem(name); !strings.Contains(problem, whom) {
		w.t.Errorf("%s should wait for %s, and says %q", name, whom, problem)
	}
}

func refuse[Request, Reply any](r *relay, method peer.Method[Request, Reply], err error) {
	method.Handle(r.env.Mux, func(context.Context, string, Request) (none Reply, _ error) { return none, err })
}

func TestALargeParcelFollowsNewZones(t *testing.T) {
	simulateLease(t, 7, shortLease, func(w *world) {
		old, fresh, heads := w.running(), newNames(8), w.acknowledged(first, 60, bulky)
		time.Sleep(shortLease)
		w.sign(change{joining: fresh, zoneOf: func(name string) string { return fmt.Sprint("zone-", 2+slices.Index(fresh, name)%2) }})
		w.start(fresh...)
		w.awaitAll()
		w.wipe(old...)
		time.Sleep(4 * shortLease)
		w.checkNotLost(heads)
	})
}

func TestALargeParcelMovesToCustodiansThatStartLate(t *testing.T) {
	simulateLease(t, 7, shortLease, func(w *world) {
		fresh, heads := newNames(20), w.acknowledged(first, 60, bulky)
		w.sign(change{joining: fresh})
		time.Sleep(2 * shortLease)
		w.start(fresh...)
		w.awaitAll()
		w.wipe(append(w.ring(first)[w.sizes().Custodians:], first)...)
		if got := w.copies(first, heads[0]); len(got) < w.sizes().Copies {
			w.t.Errorf("of its custodians, only %v have the head", got)
		}
		time.Sleep(2 * shortLease)
		w.checkNotLost(heads)
	})
}

func TestARestartedOwnerWithoutEscrowIsUnreadyUntilItHasMovedItsParcels(t *testing.T) {
	for _, relays := range []int{3, 7} {
		simulateLease(t, relays, shortLease, func(w *world) {
			ring, heads := w.ring(first), w.acknowledged(first, 1)
			w.crash(slices.Concat(ring[2:], []string{first})...)
			w.sign(change{removed: ring[:1], joining: newNames(1)})
			w.start(first)
			time.Sleep(15 * shortLease)
			w.checkWaitsFor(first, "new-0")
			w.start(slices.Concat(ring[2:], newNames(1))...)
			w.awaitAll()
			if got := w.copies(first, heads[0]); len(got) <= w.sizes().Copies {
				w.t.Errorf("ready, and the head is only at %v", got)
			}
		})
	}
}

func TestAnEditionThatChangesNoRelayHoldsUpNoRestart(t *testing.T) {
	for _, stop := range []func(*world, ...string){(*world).crash, (*world).wipe} {
		simulateLease(t, 3, shortLease, func(w *world) {
			heads := w.acknowledged(first, 1)
			w.crash(w.ring(first)[1])
			w.listLogs(w.signer.Config(), headtest.NewSigner("other.example/log").Config())
			time.Sleep(2 * shortLease)
			stop(w, first)
			w.start(first)
			time.Sleep(2 * shortLease)
			w.awaitAll()
			w.checkNotLost(heads)
		})
	}
}

func TestANewDiskThatBeginsWithAnOldEditionWaitsForNoDeadRelay(t *testing.T) {
	simulateLease(t, 3, shortLease, func(w *world) {
		old, ring := w.Directory(), w.ring(first)
		w.sign(change{joining: newNames(1)})
		w.start(newNames(1)...)
		w.awaitAll()
		heads := w.acknowledged(first, 1)
		w.wipe(append(newNames(1), ring[1])...)
		time.Sleep(2 * shortLease)
		w.wipe(first)
		w.caughtUp, w.configure = make(chan struct{}), func(env *host.Env) { env.Directory = directory.NewLive(old, nil) }
		w.start(first)
		w.offer(w.Directory(), first)
		close(w.caughtUp)
		w.awaitAll()
		w.checkNotLost(heads)
	})
}

func TestALapsedOwnersNewParcelsHoldUpNoRestart(t *testing.T) {
	simulateLease(t, 9, shortLease, func(w *world) {
		ring := w.ring(first)
		w.lapseWithReplays(0, nil)
		const pause = 200 * time.Millisecond
		store := func(length time.Duration) {
			for range length / pause {
				time.Sleep(pause)
				p, shares := sealParcel(hosttest.Key(first), 2, 2, new(load).encode(1))
				for _, fellow := range ring[1:6] {
					must.Get(Store.Call(w.t.Context(), w.Endpoint(first), fellow, StoreRequest{Parcel: p.raw, Share: shares[0], Reseal: true}))
				}
			}
		}
		for _, fellow := range ring[1:6] { // This puts their rounds out of step.
			must.Get(Lease.Call(w.t.Context(), w.Endpoint(first), fellow, LeaseRequest{Owner: ownerKeyOf(hosttest.Key(first))}))
			store(6 * pause)
		}
		store((stalledLeases + 2) * shortLease)
		w.start(ring[0])
		store(5 * shortLease)
		if problem := w.problem(ring[0]); problem != "" {
			w.t.Error(problem)
		}
	})
}

func TestHeirsGetTheSharesOfLeavingKeyHolders(t *testing.T) {
	for _, relays := range []int{4, 7} {
		simulateLease(t, relays, shortLease, func(w *world) {
			leaving, fresh, heads := w.ring(first), newNames(relays), w.acknowledged(first, 1)
			w.sign(change{removed: []string{first}, leaving: leaving, joining: fresh})
			w.start(fresh...)
			w.awaitAll()
			w.sign(change{removed: leaving})
			w.awaitAll()
			w.checkNotLost(heads)
		})
	}
}

func TestAnHeirWaitsForKeyHoldersThatAreDown(t *testing.T) {
	simulateLease(t, 12, shortLease, func(w *world) {
		ring, heads := w.ring(first), w.acknowledged(first, 1)
		w.crash(ring[1:6]...)
		w.sign(change{removed: []string{first}})
		time.Sleep(10 * shortLease)
		w.checkWaitsFor(ring[0], slices.Min(ring[1:6]))
		w.start(ring[1:6]...)
		w.awaitAll()
		w.checkNotLost(heads)
	})
}

func TestFormerCustodiansAnswerForAnOwnerThatIsAway(t *testing.T) {
	for name, meanwhile := range map[string]func(w *world, former []string){
		"it returns on a new disk": func(w *world, _ []string) { w.start(first) },
		"it stays away":            func(*world, []string) {},
		"they restart":             func(w *world, former []string) { w.start(former...) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateLease(t, 5, shortLease, func(w *world) {
				time.Sleep(2 * shortLease)
				leaving, fresh, heads := w.ring(first), newNames(4), w.acknowledged(first, 1)
				w.stopCleanly(first)
				w.wipe(first)
				w.sign(change{leaving: leaving, joining: fresh})
				w.start(fresh...)
				time.Sleep(2 * shortLease)
				meanwhile(w, leaving)
				w.awaitAll()
				w.sign(change{removed: leaving})
				time.Sleep(2 * shortLease)
				w.checkNotLost(heads)
			})
		})
	}
}

func TestTheLastTwoRelaysKeepAnEstateThatNeitherCanAdopt(t *testing.T) {
	simulateLease(t, 4, shortLease, func(w *world) {
		heads, ring := w.crowdAll(), w.ring(first)
		w.wipe(first, ring[2])
		time.Sleep(2 * shortLease)
		for turn := range 4 {
			w.awaitAll()
			w.wipe(ring[turn%2])
			w.start(ring[turn%2])
			w.spendTrickle(ring[turn%2])
			w.awaitAll()
			if got := w.disksWith(heads[0]); len(got) < 2 {
				w.t.Fatalf("both are ready after disk %d, and the head is only at %v", turn+1, got)
			}
		}
	})
}

// dropCopiesAt leaves some of the first relay's custodians only their shares.
func (w *world) dropCopiesAt(custodians []string) {
	for _, name := range custodians {
		free := LeaseRequest{Owner: ownerKeyOf(hosttest.Key(first))}
		for _, p := range parcelsOn(w.Disk(name), first) {
			free.Free = append(free.Free, p.name)
		}
		must.Get(Lease.Call(w.t.Context(), w.Endpoint(first), name, free))
	}
}

func TestAnEstateThatOnlyOneHeirHadOutlivesThatHeirsDisk(t *testing.T) {
	simulateLease(t, 5, shortLease, func(w *world) {
		heads, ring := w.crowdAll(), w.ring(first)
		w.dropCopiesAt(ring[1:])
		w.wipe(first)
		time.Sleep(2 * shortLease)
		for _, name := range ring {
			w.awaitAll()
			w.wipe(name)
			w.start(name)
			w.crowd(name)
			w.spendTrickle(name)
		}
		w.awaitAll()
		if got := w.disksWith(heads[0]); len(got) < 3 {
			w.t.Errorf("all are ready, and the head is only at %v", got)
		}
	})
}

func TestTwoRelaysWithFullCustodyGetReadyForEachNewDisk(t *testing.T) {
	simulateLease(t, 4, shortLease, func(w *world) {
		w.configure = func(env *host.Env) { env.DiskBudget = 32 << 20 }
		w.start(w.running()...)
		var samples []head.Head
		ring, full := w.ring(first), diskShare(w.relay(first).env)/2
		// A new disk has no room for two estates that are quite full, and the other relay then stays unready.
		for name, size := range map[string]int64{first: full * 7 / 8, ring[2]: full * 7 / 8, ring[0]: full - maxContents/2, ring[1]: full - maxContents/2} {
			for w.relay(name).owner.size() < size {
				samples = append(samples, w.acknowledged(name, 30, bulky)[0])
			}
		}
		w.wipe(first, ring[2])
		time.Sleep(2 * shortLease)
		for turn := range 3 {
			w.awaitAll()
			w.wipe(ring[turn%2])
			w.start(ring[turn%2])
		}
		w.awaitAll()
		time.Sleep(2 * shortLease)
		w.checkNotLost(samples)
	})
}

// disksWith lists the relays that have a head in anybody's parcel.
func (w *world) disksWith(h head.Head) (list []string) {
	for _, owner := range w.Directory().Relays() {
		list = append(list, w.copies(owner.Name, h)...)
	}
	slices.Sort(list)
	return slices.Compact(list)
}

func TestTheRelayWithTheLastCopyIsUnreadyUntilAnotherTakesOne(t *testing.T) {
	for _, inherited := range []bool{false, true} {
		simulateLease(t, 3, shortLease, func(w *world) {
			last, other, owner := w.ring(first)[0], w.ring(first)[1], w.ring(first)[0]
			if inherited {
				owner = first
			}
			heads := w.acknowledged(owner, 1)
			w.wipe(first, other)
			time.Sleep(2 * shortLease)
			w.checkWaitsFor(last, other)
			w.Net.Partition(func(from, to string) bool { return from == last && to == other })
			w.start(other)
			refuse(w.relay(other), Store, errNoRoom)
			w.Net.Partition(nil)
			time.Sleep(15 * shortLease)
			w.checkWaitsFor(last, other)
			w.start(other)
			w.awaitAll()
			if got := w.disksWith(heads[0]); len(got) < 2 {
				w.t.Errorf("both are ready, and the head is only at %v", got)
			}
		})
	}
}

func TestTwoOfThreeRelaysGetNewDisksAtAnyMomentAfterTheThirdCrashed(t *testing.T) {
	for wait := time.Duration(0); wait < 2*shortLease; wait += 1100 * time.Millisecond {
		simulateLease(t, 3, shortLease, func(w *world) {
			var heads []head.Head
			for _, name := range w.running() {
				heads = append(heads, w.acknowledged(name, 30, bulky)[0], w.acknowledged(name, 1)[0])
			}
			w.wipe(first)
			for turn := range 3 {
				time.Sleep(wait / time.Duration(1+9*turn))
				w.awaitAll()
				w.wipe(w.ring(first)[turn%2])
				w.start(w.ring(first)[turn%2])
			}
			time.Sleep(2 * shortLease)
			w.checkNotLost(heads)
		})
	}
}

func TestANewDiskWaitsForItsParcelsThoughTheirReportIsLate(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 17 * time.Second, 3 * shortLease, 10 * shortLease} {
		simulateLease(t, 3, shortLease, func(w *world) {
			ring, heads := w.ring(first), w.acknowledged(first, 350)
			w.wipe(ring[1:]...)
			time.Sleep(3 * shortLease)
			custodian, until := w.relay(ring[0]), time.Now().Add(delay)
			Lease.Handle(custodian.env.Mux, func(ctx context.Context, from string, request LeaseRequest) (LeaseReply, error) {
				clock.Sleep(ctx, time.Until(until))
				return custodian.vault.serveLease(ctx, from, request)
			})
			Fetch.Handle(custodian.env.Mux, func(ctx context.Context, from string, request FetchRequest) (Parcels, error) {
				clock.Sleep(ctx, time.Second)
				return custodian.vault.serveFetch(ctx, from, request)
			})
			w.wipe(first)
			w.start(first)
			w.awaitAll()
			if !slices.Contains(w.disksWith(heads[0]), first) {
				w.t.Errorf("a report is %v late, both are ready, and the heads are only at %v", delay, w.disksWith(heads[0]))
			}
		})
	}
}

func TestAMadeUpEstateKeepsNoRelayUnready(t *testing.T) {
	simulateLease(t, 9, shortLease, func(w *world) {
		var l load
		l.add(headtest.NewSigner("other.example/log").Head(head.Tree{N: 1}))
		straw := hosttest.Key("nobody")
		p, _ := sealParcel(straw, 1, 1, l.encode(math.MaxUint64), must.Get(pairWith(straw, hosttest.Node(first, "").Key, "nobody")))
		must.Get(Entrust.Call(w.t.Context(), w.Endpoint(w.ring(first)[0]), first, EntrustRequest{"nobody", [][]byte{p.raw}}))
		time.Sleep(shortLease)
		w.start(first)
		w.awaitReady(first, 2*time.Second)
		w.sign(change{removed: w.ring(first)[:1]})
		w.awaitReady(first, 2*shortLease)
	})
}

// lapseWithReplays has the first relay leave two heirs nearly a full allowance of safe heads, again and again.
func (w *world) lapseWithReplays(times int, meanwhile func()) {
	w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
	w.start(w.running()...)
	var l load
	for _, h := range w.newHeads(30, bulky) {
		l.add(h)
	}
	w.settle(l.heads)
	w.stopCleanly(first)
	refuse(w.relay(first), Remind, errNotRunning)
	for _, name := range w.ring(first) { // This ends its leave, which is rightly waited for.
		must.Get(Lease.Call(w.t.Context(), w.Endpoint(first), name, LeaseRequest{Owner: ownerKeyOf(hosttest.Key(first)), Stalled: true}))
	}
	for range times {
		for range 14 {
			p, shares := sealParcel(hosttest.Key(first), 1, 1, l.encode(1))
			for _, heir := range w.ring(first)[:2] {
				must.Get(Store.Call(w.t.Context(), w.Endpoint(first), heir, StoreRequest{Parcel: p.raw, Share: shares[0], Reseal: true}))
			}
		}
		time.Sleep(shortLease)
		meanwhile()
		time.Sleep(shortLease)
	}
}

func TestTwoLiarsCannotSpendTheAllowanceThatARestartWaitsFor(t *testing.T) {
	simulateLease(t, 9, shortLease, func(w *world) {
		ring := w.ring(first)
		w.lapseWithReplays(3, func() {
			for _, heir := range ring[:2] {
				must.Get(Compare.Call(w.t.Context(), w.Endpoint(ring[5]), heir, CompareRequest{Name: first, Owner: ownerKeyOf(hosttest.Key(first))}))
			}
		})
		w.start(ring[2])
		time.Sleep(2 * shortLease)
		if problem := w.problem(ring[2]); strings.Contains(problem, "their heirs") {
			w.t.Error(problem)
		}
	})
}

func TestAnOwnerThatHasSpentItsAllowanceKeepsNoRelayUnready(t *testing.T) {
	for name, step := range map[string]func(w *world){
		"an edition": func(w *world) { w.sign(change{removed: []string{first}}) },
		"a restart":  func(w *world) { w.start(w.ring(first)[2]) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateLease(t, 9, shortLease, func(w *world) {
				w.lapseWithReplays(2, func() {})
				step(w)
				for _, name := range w.ring(first) {
					w.awaitReady(name, 2*shortLease)
				}
			})
		})
	}
}

func TestAnOwnerThatFreesNothingHoldsAnEditionUpForALease(t *testing.T) {
	simulateLease(t, 9, shortLease, func(w *world) {
		time.Sleep(2 * shortLease)
		custodian := w.relay(w.ring(first)[0])
		Lease.Handle(custodian.env.Mux, func(ctx context.Context, from string, request LeaseRequest) (LeaseReply, error) {
			if from == first {
				request.Free = nil
			}
			return custodian.vault.serveLease(ctx, from, request)
		})
		Store.Handle(custodian.env.Mux, func(ctx context.Context, from string, request StoreRequest) (StoreReply, error) {
			if from == first && request.Lease != nil {
				request.Lease.Free = nil
			}
			return custodian.vault.serveStore(ctx, from, request)
		})
		w.sign(change{removed: w.ring(first)[7:]})
		time.Sleep(shortLease * 3 / 4)
		w.checkWaitsFor(custodian.env.Self, first)
		w.awaitReady(custodian.env.Self, shortLease)
	})
}

func TestACustodianThatIsCutOffFromALiveOwnerWaitsForNoHeir(t *testing.T) {
	simulateLease(t, 8, shortLease, func(w *world) {
		time.Sleep(2 * shortLease)
		custodian, heads := w.ring(first)[0], w.acknowledged(first, 1)
		w.Net.Partition(func(from, to string) bool {
			return from == first && to == custodian || from == custodian && to == first
		})
		w.swap(custodian, kv.NewMemory(), 3*shortLease)
		if got := w.copies(first, heads[0]); len(got) <= w.sizes().Copies {
			w.t.Errorf("ready, and the head is only at %v", got)
		}
	})
}

func TestANewDiskWaitsForHeirsHoweverLongTheyTake(t *testing.T) {
	simulateLease(t, 9, shortLease, func(w *world) {
		ring, heads := w.ring(first), w.acknowledged(first, 1)
		for _, name := range ring {
			refuse(w.relay(name), Reveal, errNotRunning)
		}
		w.wipe(first, ring[0])
		w.start(ring[0])
		time.Sleep(4 * time.Minute)
		w.checkWaitsFor(ring[0], first)
		w.start(ring[1:]...)
		w.awaitAll()
		w.checkNotLost(heads)
	})
}

func TestAnOwnerThatDoesNoWorkCannotRenewItsLeave(t *testing.T) {
	simulateLease(t, 7, shortLease, func(w *world) {
		time.Sleep(2 * shortLease)
		heads, leave := w.acknowledged(first, 1), w.stopCleanly(first)
		refuse(w.relay(first), Remind, errNotRunning)
		time.Sleep(leave - shortLease)
		for _, name := range w.ring(first) {
			must.Get(Lease.Call(w.t.Context(), w.Endpoint(first), name, LeaseRequest{Owner: ownerKeyOf(hosttest.Key(first)), Leaving: true, Stalled: true}))
		}
		w.crash(first)
		time.Sleep(2 * shortLease)
		w.checkNotLost(heads)
	})
}

func TestAParcelWhoseKeyIsGoneIsSeldomAskedForAndGoesInTheEnd(t *testing.T) {
	const lease = time.Hour
	simulateLease(t, 9, lease, func(w *world) {
		w.offer(w.Amend(func(spec *directory.Spec) { spec.Timing.Window = leastKeeping }), w.running()...)
		owner := w.ring(first)[0]
		must.Do(store(w, owner, minContents))
		w.sign(change{removed: []string{owner}})
		time.Sleep(2 * lease)
		w.reveals.Store(0)
		time.Sleep(10 * lease)
		if asked, kept := w.reveals.Load(), w.bytesAt(first, owner); asked > 21*7 || kept == 0 {
			w.t.Errorf("in ten leases it asked %d times, and it keeps %d bytes", asked, kept)
		}
		time.Sleep(leastKeeping - 10*lease)
		if kept := w.bytesAt(first, owner); kept > 0 {
			w.t.Errorf("%d bytes outlive every share", kept)
		}
	})
}
