package hostile

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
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

// twoFaced replaces a relay by one feed for relays and one for auditors. Serve stamps heads and adds them to one of those.
func (s *siege) twoFaced(name string) (serve func(directory.Role, ...head.Head)) {
	s.Crash(name)
	feeds, muxes := map[directory.Role]*feed.Feed{}, map[directory.Role]*peer.Mux{}
	liar := s.Start(name, func(env host.Env) func(context.Context) {
		for _, role := range []directory.Role{directory.Relay, directory.Auditor} {
			own := env
			own.Store, own.Mux = kv.NewMemory(), new(peer.Mux)
			feeds[role], muxes[role] = feed.New(own, feed.Options{Vital: entry.KindEvidence}), own.Mux
		}
		endpoint := s.Net.Join(name, peer.HandlerFunc(func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
			reader, _ := s.Directory().Node(from)
			return muxes[reader.Role].ServePeer(ctx, from, method, request)
		}), env.Bans)
		return func(ctx context.Context) {
			<-ctx.Done()
			endpoint.Leave()
		}
	})
	return func(role directory.Role, heads ...head.Head) {
		var additions []feed.Addition
		for _, h := range heads {
			key, now := entry.HeadKey(h), time.Now()
			body := entry.Stamped{Checkpoint: h.Bytes(), Stamp: entry.NewStamp(name, liar.Key, key, entry.HourOf(now))}
			additions = append(additions, feed.Addition{Entry: feed.Entry{Key: key, Time: now.Unix(), Body: body.Encode()}, Live: true})
		}
		feeds[role].Append(additions)
	}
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
				for i := range int64(c.lies) {
					serve(directory.Relay, s.Open(s.log.Tag(simlog.TagExtension, next, 1000+i).Note))
				}
				time.Sleep(50 * time.Millisecond)
				serve(directory.Auditor, restOfQuota...)
				time.Sleep(3 * time.Second)
				if c.byRelays {
					serve(directory.Relay, s.Open(next.Note))
				}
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
