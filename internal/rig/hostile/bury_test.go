package hostile

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/must"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
)

// The log gives its fork to a liar first. The liar spends its old quota at the auditors alone, and
// then shows the fork to the relays under its own stamp.
func TestAForkCannotBeBuriedUnderASpentQuota(t *testing.T) {
	old := func(s *siege, _ *simlog.Log) head.Head { return s.monthOldFork() }
	larger := func(s *siege, _ *simlog.Log) head.Head {
		return s.Open(s.log.Fork("victim", s.log.Size()-3).Sign(s.log.Size() + 100_000).Note)
	}
	withoutTiles := func(s *siege, ct *simlog.Log) head.Head {
		return s.Open(ct.Fork("victim", ct.Size()-20).Sign(ct.Size() - 7).Note)
	}
	for name, c := range map[string]struct {
		auditors  int
		headStart time.Duration
		fork      func(s *siege, ct *simlog.Log) head.Head
	}{
		"old, with too few auditors to wait for": {2, 10 * time.Second, old},
		"old, and taken late":                    {3, 4 * time.Minute, old},
		"current and larger":                     {3, 10 * time.Second, larger},
		"current, of a log without tiles":        {3, 10 * time.Second, withoutTiles},
	} {
		t.Run(name, func(t *testing.T) {
			if bubble.UnderRaceDetector && c.auditors > 2 {
				t.Skip("each case takes 20 s with the race detector, and one is enough for it")
			}
			bubble.Test(t, func(t *testing.T) {
				ct := simlog.New(simlog.Config{Origin: "example.com/ct", API: simlog.RFC6962, Size: 1 << 24, Rate: 1, Interval: time.Minute})
				s := &siege{log: newLog()}
				s.Network = sim.New(t, 8, c.auditors, sim.Log{Log: s.log}, sim.Log{Log: ct})
				ring := s.Names(directory.Relay)
				s.target = ring[0]
				s.BootAll()
				s.Traffic(slices.Concat(ring[:1], ring[2:]), 60)
				var replays []head.Head
				for minutes := range 1600 {
					replays = append(replays, s.headFromMinutesAgo(2000+minutes))
				}
				serve := s.twoFaced(ring[1])
				serve(directory.Auditor, replays...)
				time.Sleep(time.Minute)
				victim := c.fork(s, ct)
				serve(directory.Relay, victim)
				time.Sleep(c.headStart)
				if outcome := s.HandIn(s.target, s.NewClient(), victim); outcome.Status != api.Durable {
					t.Fatalf("the fork got %+v", outcome)
				}
				held := func(name string) bool { return s.Verdict(name, victim) != "" }
				s.Within(10*time.Second, "the auditors hold the fork", sim.Every(s.Names(directory.Auditor), held))
			})
		})
	}
}

// The log shows the liar's followers a branch of their own, so that its head looks consistent there.
func TestASplitViewCannotBeBuriedUnderASpentQuota(t *testing.T) {
	t.Run("shown to some relays", func(t *testing.T) { buryASplitView(t, 8, true) })
	t.Run("shown to every honest relay", func(t *testing.T) { buryASplitView(t, 5, true) })
	t.Run("seen only in polls", func(t *testing.T) { buryASplitView(t, 8, false) })
}

func buryASplitView(t *testing.T, relays int, handIn bool) {
	bubble.Test(t, func(t *testing.T) {
		s, serve, lastOfQuota := nearlySpent(t, relays, 1)
		ring, size := s.Names(directory.Relay), s.log.Size()
		followers := slices.Concat(ring[relays-3:], ring[:1])
		branch := s.log.Fork("victim", size).Lead(10)
		victim := s.Open(branch.Head().Note)
		s.log.Show(branch, followers...)
		time.Sleep(2 * s.Directory().Timing().Poll)
		serve(directory.Relay, victim)
		time.Sleep(50 * time.Millisecond)
		serve(directory.Auditor, lastOfQuota...)
		time.Sleep(3 * time.Second)

		public := s.Open(s.log.Grow(5000).Note)
		s.log.Show(s.log.Fork("victim", size).Lead(10-5000), followers...)
		time.Sleep(30 * time.Second)
		for _, h := range []head.Head{victim, public} {
			if !handIn {
				break
			}
			if outcome := s.HandIn(followers[0], s.NewClient(), h); outcome.Status != api.Durable {
				t.Fatalf("the head of size %d got %+v", h.Size(), outcome)
			}
		}
		proves := func(name string) bool { return s.Proves(name, victim) }
		s.Within(10*time.Minute, "the auditors prove the fork", sim.Every(s.Names(directory.Auditor), proves))
	})
}

// twoFaced replaces a relay by a liar. Serve stamps heads and shows them to the nodes of a role.
func (s *siege) twoFaced(name string) (serve func(directory.Role, ...head.Head)) {
	liar := s.TwoFaced(name)
	return func(role directory.Role, heads ...head.Head) { liar.Show(s.Names(role), liar.Stamp(heads...)...) }
}

// The liar's heads of the log's next tree come first, and stay hearsay.
func TestHearsayDoesNotUncoverTagsOfAPublicTree(t *testing.T) {
	for name, c := range map[string]struct {
		lies    int
		restart bool
		// byRelays makes the true head reach the relays as hearsay too.
		byRelays bool
	}{
		"one head":                    {lies: 1},
		"many heads, then a restart":  {lies: 40, restart: true},
		"the true head settles later": {lies: 40, byRelays: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s, serve, restOfQuota := nearlySpent(t, 8, c.lies)
				honest := s.Names(directory.Relay)[2:]
				next := s.log.Sign(s.log.Size() + 5000)
				for i := range c.lies {
					lie := s.log.Tag(simlog.TagExtension, next, int64(1000+i))
					if c.byRelays && i == c.lies-1 { // Past the quota, relays would not take it.
						lie = next
					}
					serve(directory.Relay, s.Open(lie.Note))
				}
				time.Sleep(50 * time.Millisecond)
				serve(directory.Auditor, restOfQuota...)
				time.Sleep(3 * time.Second)
				base := s.log.Grow(5000)
				time.Sleep(time.Minute)
				if c.restart {
					for _, name := range honest {
						s.Crash(name)
						s.Boot(name)
						time.Sleep(10 * time.Second)
					}
				}
				s.expectTagsRefused(t, base, honest)
			})
		})
	}
}

func (s *siege) expectTagsRefused(t *testing.T, base simlog.Head, relays []string) {
	t.Helper()
	var tags []head.Head
	for i := range 60 {
		tags = append(tags, s.Open(s.log.Tag(simlog.TagExtension, base, int64(i+1)).Note))
		if got := s.HandIn(relays[i%len(relays)], s.NewClient(), tags[i]).Status; got != api.Refused {
			t.Fatalf("tag %d was answered %q", i, got)
		}
	}
	time.Sleep(90 * time.Second)
	for _, name := range relays {
		s.Disk(name).Scan([]byte{kv.SpaceFeed}, []byte{kv.SpaceFeed + 1}, func(_, value []byte) bool {
			if slices.ContainsFunc(tags, func(tag head.Head) bool { return bytes.Contains(value, tag.Bytes()) }) {
				t.Errorf("%s has a tag on its feed", name)
				return false
			}
			return true
		})
	}
}

// nearlySpent starts a network whose second relay has spent its current quota at the auditors, but for some heads.
func nearlySpent(t *testing.T, relays, left int) (s *siege, serve func(directory.Role, ...head.Head), rest []head.Head) {
	currentQuota := (8192 + 8*120) / relays * 3 / 2 // What a reader allows each relay.
	s = &siege{log: simlog.New(simlog.Config{Origin: "example.com/log", Size: 1 << 24})}
	s.Network = sim.New(t, relays, 3, sim.Log{Log: s.log})
	ring := s.Names(directory.Relay)
	s.BootAll()
	s.Traffic(slices.Concat(ring[:1], ring[2:]), 60)
	serve = s.twoFaced(ring[1])
	time.Sleep(time.Minute)
	var flood []head.Head
	for i := range int64(currentQuota) {
		flood = append(flood, s.Open(s.log.Sign(s.log.Size()+1000+i).Note))
	}
	serve(directory.Auditor, flood[left:]...)
	time.Sleep(20 * time.Second)
	return s, serve, flood[:left]
}

// Each case shows the relays a fork that they cannot judge, and keeps it from some auditors.
func TestEveryAuditorGetsAForkThatARelayLetsGoOf(t *testing.T) {
	for name, show := range map[string]func(s *siege, liar *sim.Liar, victim head.Head){
		"one auditor has quota left": func(s *siege, liar *sim.Liar, victim head.Head) {
			auditors, rest := s.Names(directory.Auditor), s.spendOldLane(liar, 1)
			liar.Show(auditors[:1], liar.Stamp(victim)...)
			liar.Show(auditors[1:], rest...)
		},
		"the relays are just starting": func(s *siege, liar *sim.Liar, victim head.Head) {
			s.spendOldLane(liar, 0)
			s.Net.Partition(s.partsRelaysFrom(s.Names(directory.Auditor)))
			liar.Show(s.honest, liar.Stamp(victim)...)
			for _, name := range s.honest {
				s.Boot(name)
			}
			time.Sleep(10 * time.Second)
			s.Net.Partition(nil)
		},
		"the relays reach one auditor": func(s *siege, liar *sim.Liar, victim head.Head) {
			s.spendOldLane(liar, 0)
			s.Net.Partition(s.partsRelaysFrom(s.Names(directory.Auditor)[1:]))
			time.Sleep(3 * time.Minute)
			liar.Show(s.honest, liar.Stamp(victim)...)
		},
		"in evidence that no auditor has": func(s *siege, liar *sim.Liar, victim head.Head) { s.showInEvidence(liar, victim, 0) },
		"in evidence that one has":        func(s *siege, liar *sim.Liar, victim head.Head) { s.showInEvidence(liar, victim, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			if bubble.UnderRaceDetector && !strings.HasPrefix(name, "in evidence") {
				t.Skip("spending a quota is slow with the race detector")
			}
			bubble.Test(t, func(t *testing.T) {
				s := &siege{log: simlog.New(simlog.Config{Origin: "example.com/log", Size: 1 << 24})}
				s.Network = sim.New(t, 8, 3, sim.Log{Log: s.log})
				s.BootAll()
				s.honest = s.Names(directory.Relay)[1:]
				s.Traffic(s.honest, 20)
				s.log.Set(simlog.Withhold)
				victim := s.Open(s.log.Fork("victim", 5000).Sign(6000).Note)
				show(s, s.TwoFaced(s.Names(directory.Relay)[0]), victim)
				time.Sleep(3 * time.Minute)
				settled := slices.IndexFunc(s.honest, func(name string) bool { return s.Node(name).Relay.Settled(victim) })
				if outcome := s.HandIn(s.honest[max(settled, 0)], s.NewClient(), victim); outcome.Status != api.Durable {
					t.Fatalf("the fork got %+v", outcome)
				}
				held := func(name string) bool { return s.Verdict(name, victim) != "" }
				s.Within(time.Minute, "the auditors hold the fork", sim.Every(s.Names(directory.Auditor), held))
			})
		})
	}
}

// spendOldLane uses up what auditors allow a liar among 8 relays, but for the entries that it returns.
func (s *siege) spendOldLane(liar *sim.Liar, left int) []feed.Entry {
	var flood []feed.Entry
	for i := range 8192 / 8 * 3 / 2 {
		flood = append(flood, liar.Stamp(s.Open(s.log.Sign(1000, strconv.Itoa(i)).Note))...)
	}
	liar.Show(s.Names(directory.Auditor), flood[left:]...)
	time.Sleep(10 * time.Second)
	return flood[:left]
}

func (s *siege) partsRelaysFrom(auditors []string) func(from, to string) bool {
	return func(from, to string) bool {
		return slices.Contains(s.honest, from) && slices.Contains(auditors, to) || slices.Contains(s.honest, to) && slices.Contains(auditors, from)
	}
}

// showInEvidence gives the relays and some auditors a piece with victim as its second head, and the others another with that key.
func (s *siege) showInEvidence(liar *sim.Liar, victim head.Head, told int) {
	first, auditors := s.Open(s.log.Fork("first", 5000).Sign(victim.Size()).Note), s.Names(directory.Auditor)
	against := func(second head.Head) evidence.Evidence {
		return must.Get(evidence.New([2]head.Head{first, second}, first.Size(), [2]head.Hash{first.Root(), second.Root()}, [2]head.Proof{}))
	}
	liar.ShowEvidence(slices.Concat(s.honest, auditors[:told]), against(victim))
	liar.ShowEvidence(auditors[told:], against(s.Open(s.log.Fork("second", 5000).Sign(victim.Size()).Note)))
}
