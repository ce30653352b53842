package custody

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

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

// downlink is shared by all the replies that one relay gets, wanted or no longer, a packet at a time.
type downlink struct {
	peer.Network
	ctx       context.Context
	perSecond int
	mu        sync.Mutex
	free      time.Time
}

func (d *downlink) carry(message []byte) {
	for packet := range slices.Chunk(message, 4<<10) {
		d.mu.Lock()
		wait := max(time.Until(d.free), 0) + time.Duration(len(packet))*time.Second/time.Duration(d.perSecond)
		d.free = time.Now().Add(wait)
		d.mu.Unlock()
		clock.Sleep(d.ctx, wait)
	}
}

func (d *downlink) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := d.Network.Call(ctx, to, method, request)
	arrived := make(chan struct{})
	go func() {
		defer close(arrived)
		d.carry(reply)
	}()
	select {
	case <-arrived:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// startOnSlowLink gives the first relay many heads, and then an empty disk and a slow link.
func startOnSlowLink(w *world, bytesPerSecond int) (heads []head.Head) {
	for range 10 {
		heads = append(heads, w.acknowledged(first, 60, bulky)...)
	}
	w.wipe(first)
	w.configure = func(env *host.Env) {
		env.Net = &downlink{Network: env.Net, ctx: w.t.Context(), perSecond: bytesPerSecond}
	}
	w.start(first)
	w.configure = nil
	return heads
}

func (w *world) problem(name string) string { return w.relay(name).Problem() }

func TestAWipedOwnerOnASlowLinkIsReadyOnlyWithAllItsHeads(t *testing.T) {
	simulateLease(t, 8, 12*time.Second, func(w *world) {
		heads := startOnSlowLink(w, 1e6/8)
		for limit := time.Now().Add(40 * time.Second); w.problem(first) != ""; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(limit) {
				w.t.Fatal("after twice the time that the link needs: ", w.problem(first))
			}
		}
		w.checkPendingAt(heads, first)
	})
}

// hangingDisk stops completing syncs.
type hangingDisk struct {
	kv.Store
	ctx  context.Context
	hung *atomic.Bool
}

func (d hangingDisk) WriteSync(batch *kv.Batch) {
	if d.hung.Load() {
		<-d.ctx.Done()
	}
	d.Store.WriteSync(batch)
}

func TestARelayThatLivesButDoesNoWorkLosesItsLease(t *testing.T) {
	const lease = 12 * time.Second
	const limit = (stalledLeases + 5) * lease
	restarting := func(clean bool) func(w *world) []head.Head {
		return func(w *world) []head.Head {
			heads := w.acknowledged(first, 1)
			for range limit / (3 * time.Second) {
				if clean {
					w.relay(first).stop()
				}
				time.Sleep(time.Second)
				w.start(first)
				time.Sleep(2 * time.Second)
			}
			return heads
		}
	}
	for name, fault := range map[string]func(w *world) []head.Head{
		"it crashes again and again": restarting(false),
		"it stops again and again":   restarting(true),
		"its disk hangs": func(w *world) []head.Head {
			ctx, mend := context.WithCancel(w.t.Context())
			defer mend()
			var hung atomic.Bool
			w.configure = func(env *host.Env) { env.Store = hangingDisk{env.Store, ctx, &hung} }
			w.start(first)
			heads := w.acknowledged(first, 1)
			hung.Store(true)
			time.Sleep(limit)
			return heads
		},
		"its parcels never arrive": func(w *world) []head.Head {
			heads := startOnSlowLink(w, 10<<10)
			time.Sleep(limit)
			return heads
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateLease(t, 8, lease, func(w *world) {
				for _, h := range fault(w) {
					if at := w.pendingAt(h); !slices.Contains(at, w.ring(first)[0]) {
						w.t.Fatalf("head %d is pending at %v, and not at the heir", h.Size(), at)
					}
				}
			})
		})
	}
}

func TestARelayThatWorksAgainHasItsLeaseBack(t *testing.T) {
	simulate(t, 8, func(w *world) {
		for range 2 * stalledLeases * 4 {
			w.start(first)
			time.Sleep(lease / 4)
		}
		time.Sleep(2 * lease)
		heads := w.acknowledged(first, 1)
		time.Sleep(2 * stalledLeases * lease)
		w.checkPendingAt(heads, first)
	})
}

func TestMadeUpNamesCostAnOwnerNeitherItsLeaseNorItsReadiness(t *testing.T) {
	simulate(t, 9, func(w *world) {
		w.lie(w.ring(first)[1], givesWrongShares)
		w.start(first)
		heads := w.acknowledged(first, 1)
		if time.Sleep(3 * time.Second); w.problem(first) != "" {
			w.t.Error(w.problem(first))
		}
		time.Sleep(2 * stalledLeases * lease)
		w.checkPendingAt(heads, first)
	})
}

// replace signs an edition with new relays in place of some, which stop for good.
func (w *world) replace(old []string, fresh ...string) {
	staying := namesOf(w.Directory().Relays())
	w.wipe(old...)
	w.offer(w.Amend(func(spec *directory.Spec) {
		spec.Nodes = slices.DeleteFunc(slices.Clone(spec.Nodes), func(n directory.Node) bool { return slices.Contains(old, n.Name) })
		for _, name := range fresh {
			spec.Nodes = append(spec.Nodes, hosttest.Node(name, directory.Relay))
		}
	}), staying...)
}

func TestReplacingRelaysAsSoonAsAllAreReadyLosesNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(w *world){
		"at once":                 func(*world) {},
		"the new ones start late": func(*world) { time.Sleep(3 * lease) },
		"the last one restarts":   func(w *world) { time.Sleep(lease / 2); w.start("relay-2") },
	} {
		for _, owner := range []string{first, "relay-2"} {
			t.Run(name+", heads at "+owner, func(t *testing.T) {
				simulate(t, 3, func(w *world) {
					heads := w.acknowledged(owner, 1)
					w.relay(first).stop() // So it has the long lease.
					time.Sleep(time.Second)
					w.replace([]string{first, "relay-1"}, "new-0", "new-1")
					meanwhile(w)
					w.start("new-0", "new-1")
					for limit := time.Now().Add(2 * lease); w.problem("relay-2")+w.problem("new-0")+w.problem("new-1") != ""; time.Sleep(time.Millisecond) {
						if time.Now().After(limit) {
							w.t.Fatal("not ready: ", w.problem("relay-2"))
						}
					}
					w.replace([]string{"relay-2"}, "new-2")
					w.start("new-2")
					time.Sleep(2 * lease)
					w.checkNotLost(heads)
				})
			})
		}
	}
}

func TestAShareThatNoHeirCanUseKeepsNoRelayUnready(t *testing.T) {
	simulate(t, 9, func(w *world) {
		owner := w.ring(first)[0]
		if err := store(w, owner, minContents); err != nil {
			w.t.Fatal(err)
		}
		w.replace([]string{owner})
		if time.Sleep(lease); w.problem(first) != "" || w.bytesAt(first, owner) == 0 {
			w.t.Errorf("the custodian keeps %d bytes, and says %q", w.bytesAt(first, owner), w.problem(first))
		}
	})
}

func TestACustodianThatAloneCannotReachAnOwnerKeepsItsShare(t *testing.T) {
	eachSize(t, func(w *world) {
		heads, custodian := w.acknowledged(first, 1), w.ring(first)[2]
		w.Net.Partition(func(from, to string) bool {
			return from == first && to == custodian || from == custodian && to == first
		})
		time.Sleep(5 * lease)
		if sent, kept := w.reveals.Load(), w.bytesAt(custodian, first); sent > 0 || kept > 0 {
			w.t.Errorf("%d messages asked for shares, and the custodian still keeps %d bytes", sent, kept)
		}
		w.checkPendingAt(heads, first)
	})
}

func TestNoDetourKeepsTheLeaseOfAnOwnerThatLacksTheParcels(t *testing.T) {
	simulate(t, 3, func(w *world) {
		ring, heads := w.ring(first), w.acknowledged(first, 1)
		w.wipe(first, ring[0])
		w.Net.Partition(func(from, to string) bool { return from == first && to == ring[1] || from == ring[1] && to == first })
		w.start(first, ring[0])
		time.Sleep(3 * lease)
		w.checkNotLost(heads)
	})
}

func TestALiarCannotSpeakForADeadOwner(t *testing.T) {
	simulate(t, 9, func(w *world) {
		heads, liar := w.acknowledged(first, 1), w.relay(w.ring(first)[2]).env
		Detour.Handle(liar.Mux, func(_ context.Context, _ string, request DetourRequest) (DetourReply, error) {
			reply := DetourReply{Free: request.Held}
			reply.Signature = ed25519.Sign(liar.Key, reply.message(request))
			return reply, nil
		})
		w.wipe(first)
		time.Sleep(lease + handover)
		w.checkNotLost(heads)
	})
}

func TestAnOldEstateGetsNewCopiesAsDisksFail(t *testing.T) {
	simulate(t, 5, func(w *world) {
		heads := w.acknowledged(first, 300)
		w.wipe(first)
		for _, name := range w.ring(first) {
			time.Sleep(2 * lease)
			w.wipe(name)
			w.start(name)
		}
		time.Sleep(2 * lease)
		w.checkNotLost(heads)
	})
}

func TestHeadsOfAnUnlistedLogGetNewCopiesAndWake(t *testing.T) {
	simulate(t, 5, func(w *world) {
		other, all := headtest.NewSigner("other.example/log"), namesOf(w.Directory().Relays())
		list := func(logs ...head.LogConfig) {
			w.offer(w.Amend(func(spec *directory.Spec) { spec.Logs = logs }), all...)
		}
		heads := w.acknowledged(first, 3)
		list(other.Config())
		w.wipe(first)
		for _, name := range w.ring(first) {
			time.Sleep(steadyEpochs * epoch)
			w.wipe(name)
			w.start(name)
		}
		time.Sleep(2 * lease)
		list(other.Config(), w.signer.Config())
		time.Sleep(lease)
		w.checkNotLost(heads)
	})
}

func TestACopyUnderARemovedKeyReplacesNoneUnderAListedKey(t *testing.T) {
	simulate(t, 4, func(w *world) {
		private, public, err := note.GenerateKey(rand.Reader, origin)
		must.Do(err)
		list := func(keys ...string) {
			w.offer(w.Amend(func(spec *directory.Spec) {
				spec.Logs = []head.LogConfig{w.signer.Config()}
				spec.Logs[0].Keys = keys
			}), namesOf(w.Directory().Relays())...)
		}
		list(public)
		good := w.newHeads(1)
		text, _, _ := strings.Cut(string(good[0].Bytes()), "\n\n")
		stale := must.Get(w.Directory().Logs().Open(must.Get(note.Sign(&note.Note{Text: text + "\n"}, must.Get(note.NewSigner(private))))))
		must.Do(w.handIn(w.relay(first), good))
		must.Do(w.handIn(w.relay(first), []head.Head{stale}))
		time.Sleep(2 * epoch)
		list()
		w.wipe(first)
		time.Sleep(lease + handover)
		w.checkNotLost(good)
	})
}

func TestAnEstateTooLargeForItsHeirsSurvivesTwoMoreCrashes(t *testing.T) {
	simulate(t, 6, func(w *world) {
		w.configure = func(env *host.Env) { env.DiskBudget = 128 << 20 }
		w.start(namesOf(w.Directory().Relays())...)
		var heads []head.Head
		for range 18 {
			heads = append(heads, w.acknowledged(first, 60, bulky)...)
		}
		for range 13 {
			w.acknowledged(w.ring(first)[0], 60, bulky)
		}
		w.wipe(first)
		time.Sleep(5 * lease)
		w.checkNotLost(heads)
		ring := w.ring(first)
		w.wipe(ring[:2]...)
		w.start(ring[2:]...) // What was only in a mix is gone.
		time.Sleep(2 * lease)
		w.checkNotLost(heads)
	})
}
