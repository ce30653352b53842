package hostile

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// siege is a simulated network in which the relays just after the target on the ring are malicious.
type siege struct {
	*sim.Network
	log    *simlog.Log
	target string
	allies []string
	honest []string
	relays map[string]*Relay
	folder string
}

func newLog() *simlog.Log {
	return simlog.New(simlog.Config{Origin: "example.com/log", Size: 1 << 24, Rate: 1, Interval: time.Minute})
}

func newSiege(t *testing.T, allies int, behave ...string) *siege {
	log := newLog()
	s := &siege{Network: sim.New(t, 8, 2, sim.Log{Log: log}), log: log, relays: map[string]*Relay{}, folder: t.TempDir()}
	ring := s.Names(directory.Relay)
	s.target, s.allies, s.honest = ring[0], ring[1:1+allies], slices.Concat(ring[:1], ring[1+allies:])
	config := Config{
		Behave: behave, Targets: []string{s.target}, Allies: s.allies, From: time.Now().Add(3 * time.Second),
		ForgedRate: 50, ReplayRate: 20, Logs: []simlog.Config{log.Config()}, Record: s.folder,
	}
	s.Prepare = func(env *host.Env) {
		if slices.Contains(s.allies, env.Self) {
			s.corrupt(t, env, config)
		}
	}
	s.BootAll()
	return s
}

func (s *siege) corrupt(t *testing.T, env *host.Env, config Config) {
	r, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	var handler atomic.Pointer[peer.Handler]
	honest := peer.Handler(env.Mux)
	handler.Store(&honest)
	endpoint := s.Net.Join(env.Self, peer.Funcs{
		Serve: func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
			return (*handler.Load()).ServePeer(ctx, from, method, request)
		},
		Accept: func(s *peer.Stream) (peer.Receive, error) { return (*handler.Load()).AcceptStream(s) },
	}, env.Bans)
	env.Net = endpoint
	wrapped := r.Wrap(env, env.Mux)
	handler.Store(&wrapped)
	s.relays[env.Self] = r
	ended := make(chan error)
	go func() { ended <- r.Run(t.Context()) }()
	t.Cleanup(func() {
		if endpoint.Leave(); <-ended != nil {
			t.Error("the record was not written")
		}
	})
}

// fork hands the target a head off the log's branch.
func (s *siege) fork(t *testing.T) head.Head {
	t.Helper()
	size := s.log.Size()
	victim := s.Open(s.log.Fork("victim", size-3).Sign(size).Note)
	if outcome := s.HandIn(s.target, s.NewClient(), victim); outcome.Status != api.Durable {
		t.Fatalf("the fork got %+v", outcome)
	}
	return victim
}

func (s *siege) exposed(victim head.Head) func() bool {
	return sim.Every(s.Names(directory.Auditor), func(name string) bool { return s.Verdict(name, victim) == api.Conflicting })
}

func (s *siege) forgers() (named []string) {
	for _, name := range slices.Concat(s.honest, s.Names(directory.Auditor)) {
		named = append(named, s.Status(name).Forgers...)
	}
	slices.Sort(named)
	return slices.Compact(named)
}

// overheard says by which ways the allies could read h.
func (s *siege) overheard(t *testing.T, h head.Head) (ways []record.Via) {
	t.Helper()
	time.Sleep(1100 * time.Millisecond) // A record is written each second.
	facts, err := record.Read(s.folder)
	if err != nil {
		t.Fatal(err)
	}
	for _, sighting := range facts.Sightings {
		if slices.Contains(sighting.Refs, record.RefOf(h.Bytes())) && !slices.Contains(ways, sighting.Via) {
			ways = append(ways, sighting.Via)
		}
	}
	return ways
}

func TestNoBehaviourHidesAForkAndOnlyForgersAreNamed(t *testing.T) {
	for behave, named := range map[string]bool{
		"forge-feed": true, "forge-deals": true, "false-evidence": true,
		"forge-handovers":                  false, // A custodian cannot know what is in the parcel that it hands over.
		"replay drop":                      false,
		"ack-and-drop keep-nothing":        false,
		"lie-feed lie-crowds wrong-proofs": false,
		"spoil-receipts lie-mirror":        false,
		"false-credits":                    false, "withhold-credits": false, "hoard-credits": false,
		"stall": false,
	} {
		t.Run(behave, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t, 1, strings.Fields(behave)...)
				s.Traffic(s.honest, 60)
				time.Sleep(10 * time.Second)
				s.Within(10*time.Second, "the fork is exposed", s.exposed(s.fork(t)))
				if got := s.forgers(); named && !slices.Equal(got, s.allies) || !named && len(got) > 0 {
					t.Errorf("%v are named as forgers", got)
				}
			})
		})
	}
}

func TestHeirsOpenMadeUpParcels(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, 1)
		s.Traffic(s.honest, 60)
		victim := s.Open(s.log.Fork("victim", 5).Sign(s.log.Size()).Note)
		_, _ = custody.Bequeath.Call(t.Context(), s.Node(s.allies[0]).Env.Net, s.target, madeUpEstate(1, [][]byte{victim.Bytes()}))
		s.Within(time.Minute, "the head in the parcel comes out", s.exposed(victim))
	})
}

func TestWhatRecordersCanRead(t *testing.T) {
	t.Run("one custodian, nothing until it is an heir", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t, 1, "record", "lie-crowds")
			victim := s.fork(t)
			if time.Sleep(time.Minute); len(s.overheard(t, victim)) > 0 {
				t.Fatal("a head without a crowd could be read")
			}
			s.Crash(s.target)
			if time.Sleep(90 * time.Second); !slices.Equal(s.overheard(t, victim), []record.Via{record.ViaShares}) {
				t.Errorf("read by %v, want by an heir's shares", s.overheard(t, victim))
			}
		})
	})
	t.Run("too many custodians, the parcel", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t, 3, "record")
			victim := s.fork(t)
			if ways := s.overheard(t, victim); !slices.Equal(ways, []record.Via{record.ViaCollusion}) {
				t.Errorf("read by %v, want by collusion alone", ways)
			}
			s.Crowd(s.target, 50)
			s.Within(time.Minute, "a peer shows the head", func() bool { return slices.Contains(s.overheard(t, victim), record.ViaPeer) })
		})
	})
}

func TestDropperHoldsEvidenceAndServesNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, 1, "drop")
		s.Traffic(s.honest, 60)
		victim := s.fork(t)
		time.Sleep(20 * time.Second)
		keys := []feed.Key{entry.HeadKey(victim), entry.EvidenceKey(victim), entry.HeadKey(s.Open(s.log.Head().Note))}
		page, err := feed.Fetch.Call(t.Context(), s.Node(s.target).Env.Net, s.allies[0], keys)
		if err != nil || len(page.Entries) != 1 || page.Entries[0].Key != keys[2] || s.Status(s.allies[0]).Logs[0].Forks != 1 {
			t.Errorf("got %d entries, %v; want the honest head alone", len(page.Entries), err)
		}

		backend := s.relays[s.allies[0]].WrapBackend(s.Node(s.allies[0]).Relay)
		second := s.Open(s.log.Fork("second", 5).Sign(s.log.Size()).Note)
		outcomes, _ := backend.Admit(t.Context(), intake.HandIn{Client: s.NewClient(), Heads: []head.Head{second}})
		if time.Sleep(time.Minute); outcomes[0].Status != api.Durable || s.exposed(second)() {
			t.Errorf("got %+v, want the fork acknowledged and lost", outcomes)
		}
	})
}

func TestUnknownBehaviourIsRefused(t *testing.T) {
	if _, err := New(Config{Behave: []string{"drop", "sulk"}}); err == nil || !strings.Contains(err.Error(), `"sulk"`) {
		t.Errorf("got %v", err)
	}
}

func (s *siege) headFromMinutesAgo(minutes int) head.Head {
	return s.Open(s.log.HeadAt(time.Now().Add(-time.Duration(minutes) * time.Minute)).Note)
}

func (s *siege) monthOldFork() head.Head {
	then := time.Now().AddDate(0, -1, 0)
	size := s.log.SizeAt(then)
	return s.Open(s.log.Fork("victim", size-3).SignAt(size, then).Note)
}

func (s *siege) mustExpose(t *testing.T, victim head.Head) {
	t.Helper()
	if outcome := s.HandIn(s.target, s.NewClient(), victim); outcome.Status != api.Durable {
		t.Fatalf("the fork got %+v", outcome)
	}
	s.Within(10*time.Second, "the fork is exposed", s.exposed(victim))
}

func TestReplaysAtARelayDoNotShutAnOldForkOut(t *testing.T) {
	for name, attack := range map[string]struct {
		behave         []string
		clients, heads int
	}{
		"a relay and a client": {[]string{"replay", "drop"}, 1, 600},
		"twenty clients":       {[]string{"drop"}, 20, 50},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t, 1, attack.behave...)
				s.Traffic(s.honest, 60)
				for i := range attack.clients {
					flooder := s.NewClient()
					for j := range attack.heads {
						s.HandIn(s.target, flooder, s.headFromMinutesAgo(2000+attack.heads*i+j))
					}
				}
				time.Sleep(15 * time.Second)
				s.mustExpose(t, s.monthOldFork())
			})
		})
	}
}

func TestAnOldForkGetsOutFromAnAddressThatFloods(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, 1, "drop")
		s.Traffic(s.honest, 60)
		archivist, victim := s.NewClient(), s.monthOldFork()
		for minutes := range 1000 {
			s.HandIn(s.target, archivist, s.headFromMinutesAgo(2000+minutes))
		}
		s.HandIn(s.target, archivist, victim)
		s.Within(30*time.Second, "the fork is exposed", s.exposed(victim))
	})
}

func TestLiarsGiveReceiptsThatDoNotVerify(t *testing.T) {
	for behave, genuine := range map[string]bool{"ack-and-drop": false, "spoil-receipts": true} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t, 1, behave)
			time.Sleep(5 * time.Second)
			env := s.Node(s.target).Env
			var good, bad atomic.Int64
			offerer := frames.NewOfferer(t.Context(), env.Net)
			for minutes := range 100 {
				h := s.headFromMinutesAgo(2000 + minutes)
				offer := frames.OfferOf(h.Bytes())
				offerer.Offer(s.allies[0], frames.Lane{At: runner.Carrier}, frames.Item{Offer: offer, Done: func(encoded []byte) {
					r, err := peer.Decode[receipt.Receipt](encoded)
					if err == nil && new(receipt.Verifier).VerifyID(env.Directory.Get(), offer.Nonce.Subject(h), r) {
						good.Add(1)
					} else if err == nil {
						bad.Add(1)
					}
				}})
			}
			time.Sleep(3 * time.Minute)
			if bad.Load() < 20 || good.Load() > 0 != genuine {
				t.Errorf("%s gave %d receipts that verify, and %d that do not", behave, good.Load(), bad.Load())
			}
		})
	}
}
