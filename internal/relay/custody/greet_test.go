package custody

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
)

// awaitReady fails the test unless a relay has no problem within a time.
func (w *world) awaitReady(name string, limit time.Duration) {
	w.t.Helper()
	for began := time.Now(); w.problem(name) != ""; time.Sleep(time.Millisecond) {
		if time.Since(began) > limit {
			w.t.Fatalf("%s after %v: %s", name, limit, w.problem(name))
		}
	}
}

// swap starts a relay on another disk, and waits until it is ready.
func (w *world) swap(name string, disk *kv.Memory, limit time.Duration) {
	w.t.Helper()
	w.crash(name)
	w.SetDisk(name, disk)
	w.start(name)
	w.awaitReady(name, limit)
}

func TestAReadyCustodianLeavesEveryHeadWithItsCopies(t *testing.T) {
	for _, relays := range []int{3, 4, 6, 9, 40} {
		for _, backup := range []bool{false, true} {
			t.Run(fmt.Sprint(relays, " relays, from backups: ", backup), func(t *testing.T) {
				simulate(t, relays, func(w *world) {
					custodians, disks := w.ring(first)[:w.sizes().Custodians], map[string]*kv.Memory{}
					for _, name := range custodians {
						if disks[name] = kv.NewMemory(); backup {
							disks[name] = w.Disk(name).CrashImage()
						}
					}
					heads := w.acknowledged(first, 1)
					for _, name := range custodians {
						w.swap(name, disks[name], 2*epoch)
						if got := w.copies(first, heads[0]); len(got) <= w.sizes().Copies {
							w.t.Fatalf("%s is ready, and the head is only at %v", name, got)
						}
					}
				})
			})
		}
	}
}

func TestACustodianGetsItsCopyBackFromAnOwnerThatIsShortOfOthers(t *testing.T) {
	simulate(t, 4, func(w *world) {
		ring, heads := w.ring(first), w.acknowledged(first, 1)
		w.wipe(ring[1:]...)
		time.Sleep(2 * lease)
		w.swap(ring[0], kv.NewMemory(), lease+2*epoch)
		w.swap(first, kv.NewMemory(), lease+2*epoch)
		w.checkPendingAt(heads, first)
	})
}

func TestDisksReplacedInTurnWaitForASilentOwner(t *testing.T) {
	for _, relays := range []int{4, 9} {
		simulate(t, relays, func(w *world) {
			heads := w.acknowledged(first, 1)
			w.wipe(first)
			for _, name := range w.ring(first) {
				w.swap(name, kv.NewMemory(), lease+2*epoch)
			}
			time.Sleep(2 * lease)
			w.checkNotLost(heads)
		})
	}
}

// swapSlowly is swap with a pause, in which owners replace and retire the parcels that the relay had.
func (w *world) swapSlowly(name string, disk *kv.Memory, meanwhile func()) {
	w.t.Helper()
	w.crash(name)
	time.Sleep(epoch + time.Second)
	meanwhile()
	w.swap(name, disk, lease+2*epoch)
}

func TestDisksReplacedSlowlyWaitForASilentOwner(t *testing.T) {
	for _, relays := range []int{3, 4} {
		for _, variant := range []string{"empty disks", "backups", "the other owners restart"} {
			t.Run(fmt.Sprint(relays, " relays, ", variant), func(t *testing.T) {
				simulate(t, relays, func(w *world) {
					ring, disks := w.ring(first), map[string]*kv.Memory{}
					for _, name := range ring {
						if disks[name] = kv.NewMemory(); variant == "backups" {
							disks[name] = w.Disk(name).CrashImage()
						}
					}
					time.Sleep(3 * epoch)
					heads := w.acknowledged(first, 1)
					w.wipe(first)
					for i, name := range ring {
						w.swapSlowly(name, disks[name], func() {
							if i == 0 && variant == "the other owners restart" {
								w.start(ring[1:]...)
							}
						})
						if i == 0 {
							w.checkNotLost(heads) // An heir has it before the next disk goes.
						}
					}
					w.start(first)
					time.Sleep(2 * lease)
					w.checkNotLost(heads)
				})
			})
		}
	}
}

// stopCleanly stops a relay as a signal does, and returns the lease that it asked for.
func (w *world) stopCleanly(name string) time.Duration {
	leave := paceOf(w.relay(name).env).leave
	w.relay(name).stop()
	time.Sleep(time.Second)
	return leave
}

func TestDisksReplacedInTurnWaitForAnOwnerThatStoppedCleanly(t *testing.T) {
	for _, relays := range []int{3, 4, 9, 16} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			simulateLease(t, relays, 12*time.Second, func(w *world) {
				heads, leave := w.acknowledged(first, 1), w.stopCleanly(first)
				w.wipe(first)
				for _, name := range w.ring(first) {
					w.swap(name, kv.NewMemory(), 2*leave)
				}
				time.Sleep(2 * leave)
				if len(w.pendingAt(heads[0])) == 0 {
					t.Error("an acknowledged head is lost")
				}
			})
		})
	}
}

func TestANewDiskWaitsForALeaveOnlyUntilTheOwnerIsBack(t *testing.T) {
	simulateLease(t, 4, 12*time.Second, func(w *world) {
		custodian, pace := w.ring(first)[0], paceOf(w.relay(first).env)
		heads := w.acknowledged(first, 1)
		w.stopCleanly(first)
		w.crash(first)
		w.wipe(custodian)
		w.start(custodian)
		time.Sleep(2 * pace.patience())
		if w.problem(custodian) == "" {
			t.Error("ready during the owner's leave")
		}
		w.start(first)
		w.awaitReady(custodian, 2*pace.epoch)
		if got := w.copies(first, heads[0]); len(got) <= w.sizes().Copies {
			t.Errorf("ready, and the head is only at %v", got)
		}
	})
}

func TestALeaveDoesNotDelayAPlainRestart(t *testing.T) {
	simulateLease(t, 4, 12*time.Second, func(w *world) {
		custodian := w.ring(first)[0]
		w.acknowledged(first, 1)
		w.stopCleanly(first)
		w.crash(first)
		w.swap(custodian, w.Disk(custodian).CrashImage(), 4*time.Second)
	})
}

func TestOneLiarCannotInventALeave(t *testing.T) {
	simulateLease(t, 9, 12*time.Second, func(w *world) {
		ring, pace := w.ring(first), paceOf(w.relay(first).env)
		w.acknowledged(first, 1)
		w.wipe(first)
		alwaysAnswer(w.relay(ring[1]).env, Compare, CompareReply{Lacking: true})
		w.swap(ring[0], kv.NewMemory(), pace.patience()+pace.epoch)
	})
}

func TestASlowRestartDoesNotWaitForASilentOwner(t *testing.T) {
	for _, relays := range []int{3, 4, 9} {
		simulate(t, relays, func(w *world) {
			time.Sleep(3 * epoch)
			custodian := w.ring(first)[0]
			w.crash(first, custodian)
			time.Sleep(2 * epoch)
			w.start(custodian)
			w.awaitReady(custodian, 4*time.Second)
		})
	}
}

func TestNoOwnerKeepsARestartedCustodianUnready(t *testing.T) {
	const quick, patient = 4 * time.Second, lease + 2*epoch
	for name, c := range map[string]struct {
		fault func(w *world, custodian string)
		limit time.Duration
	}{
		"dead": {func(w *world, _ string) { w.crash(first) }, quick},
		"lying": {func(w *world, _ string) {
			alwaysAnswer(w.relay(first).env, Remind, RemindReply{Mending: true, Lost: true})
		}, patient},
		"unable to call back": {func(w *world, custodian string) {
			Lease.Handle(w.relay(custodian).env.Mux, func(context.Context, string, LeaseRequest) (LeaseReply, error) {
				return LeaseReply{}, errNotRunning
			})
		}, patient},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 9, func(w *world) {
				custodian := w.ring(first)[0]
				w.start(custodian)
				c.fault(w, custodian)
				w.awaitReady(custodian, c.limit)
			})
		})
	}
}

func TestACustodianThatItsOwnerNoLongerUsesIsSoonReady(t *testing.T) {
	simulateLease(t, 12, shortLease, func(w *world) {
		near, far := w.ring(first)[0], w.ring(first)[w.sizes().Custodians]
		w.crash(near)
		w.acknowledged(first, 1)
		time.Sleep(time.Second)
		w.crash(far)
		w.start(near)
		time.Sleep(2 * shortLease)
		w.start(far)
		w.awaitReady(far, 2*time.Second)
	})
}
