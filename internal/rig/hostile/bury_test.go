package hostile

import (
	"context"
	"errors"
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
				s.serveInPlaceOf(ring[1], directory.Auditor, replays...)
				time.Sleep(time.Minute)
				victim := c.fork(s, ct)
				s.serveInPlaceOf(ring[1], directory.Relay, victim)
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

// serveInPlaceOf runs a feed of heads under a relay's stamp, for the readers of one role.
func (s *siege) serveInPlaceOf(name string, role directory.Role, heads ...head.Head) {
	s.Crash(name)
	s.Start(name, func(env host.Env) func(context.Context) {
		var additions []feed.Addition
		for _, h := range heads {
			key, now := entry.HeadKey(h), time.Now()
			body := entry.Stamped{Checkpoint: h.Bytes(), Stamp: entry.NewStamp(name, env.Key, key, entry.HourOf(now))}
			additions = append(additions, feed.Addition{Entry: feed.Entry{Key: key, Time: now.Unix(), Body: body.Encode()}, Live: true})
		}
		own := env
		own.Store, own.Mux = kv.NewMemory(), new(peer.Mux)
		feed.New(own, feed.Options{Vital: entry.KindEvidence}).Append(additions)
		endpoint := s.Net.Join(name, peer.HandlerFunc(func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
			if reader, _ := s.Directory().Node(from); reader.Role != role {
				return nil, errors.New("not for you")
			}
			return own.Mux.ServePeer(ctx, from, method, request)
		}), env.Bans)
		return func(ctx context.Context) {
			<-ctx.Done()
			endpoint.Leave()
		}
	})
}
