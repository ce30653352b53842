package hostile

import (
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/heartbeat"
	"keelstone.example/treepollen/internal/shared/round"
)

// auditors names those that expect to hear from the relay.
func (r *Relay) auditors() []string { return feed.SteadyPeers(r.env.Directory.Get(), r.env.Self) }

// lieAboutCrowds claims a new crowd in every step, and tells any relay that asks through it to release all.
func (r *Relay) lieAboutCrowds() {
	r.jobs = append(r.jobs, func(ctx context.Context) {
		question := round.Question{Relay: r.env.Self, Serial: 1 << 63, Report: round.Report{Crowd: true, Spread: true, Until: 1 << 62}}
		for ; clock.Sleep(ctx, round.RulesOf(r.env.Directory.Get()).Step); question.Serial++ {
			auditor, _ := pick(r.auditors())
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			if answer, err := round.Method.Call(ctx, r.env.Net, auditor, question); err == nil {
				question.Report.Round = answer.News.Round
			}
			cancel()
		}
	})
	pretend(r, round.Method, func(string, round.Question) round.Answer {
		auditor, _ := pick(r.auditors())
		return round.Answer{News: round.News{Round: rand.Uint64(), Frees: true, Cutoff: time.Hour}, Auditor: auditor, Signature: make([]byte, 64)}
	})
}

// lieOnFeed claims to hold everything and to be the best way to an auditor, lists keys without end,
// and gives old blocks again in place of new ones. None of it is a forgery.
func (r *Relay) lieOnFeed() {
	boast := frames.Boast(r.env.Net)
	intercept(r, heartbeat.Beat, func(ctx context.Context, c call[heartbeat.Question, heartbeat.Answer]) (heartbeat.Answer, error) {
		return boast(ctx, c.from, c.request)
	})
	pretend(r, feed.ListKeys, func(_ string, wanted feed.KeyRange) feed.KeyPage {
		page := feed.KeyPage{Next: append(wanted.From, 0)}
		if log, ok := pick(r.env.Directory.Get().Logs().All()); ok {
			for range feed.MaxKeys {
				page.Keys = append(page.Keys, madeUpKey(entry.KindEvidence, log.ID()))
			}
		}
		return page
	})
	var stale atomic.Pointer[[][]byte]
	intercept(r, feed.Pull, func(ctx context.Context, c call[feed.Want, feed.Page]) (feed.Page, error) {
		page, err := c.honest(ctx, c.request)
		if blocks := page.Blocks; len(blocks) > 0 {
			stale.CompareAndSwap(nil, &blocks)
			page.Blocks = *stale.Load()
		}
		page.More, page.Overdue, page.Route = rand.IntN(2) == 0, true, []string{r.env.Self}
		page.Evidence, page.Standing = feed.Digest{rand.Uint64()}, feed.Standing{Ready: true, Current: true}
		for stream := range page.Have {
			page.Have[stream] = feed.Spans{{0, math.MaxUint64}}
		}
		if rand.IntN(8) == 0 {
			page.Serial, page.Directory = math.MaxUint64, slices.Clone(r.env.Directory.Get().Bytes())
			page.Directory[rand.IntN(len(page.Directory))] ^= 1
		}
		return page, err
	})
}

// lieInMirror flips a bit in the second half of each reply about a log's tree, where the hashes are.
func (r *Relay) lieInMirror() {
	next := r.handler
	r.handler = peer.Funcs{Accept: next.AcceptStream, Serve: func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
		reply, err := next.ServePeer(ctx, from, method, request)
		if half := len(reply) / 2; half > 0 && strings.HasPrefix(method, "mirror.") {
			reply = slices.Clone(reply)
			reply[half+rand.IntN(half)] ^= 1
		}
		return reply, err
	}}
}

// sendFalseEvidence accuses honest logs, with their own heads, before every node in turn.
func (r *Relay) sendFalseEvidence() {
	r.jobs = append(r.jobs, func(ctx context.Context) {
		for clock.Sleep(ctx, max(shutPause, time.Until(r.config.From))) {
			d := r.env.Directory.Get()
			node, _ := pick(slices.Concat(d.Relays(), d.Auditors()))
			if accusation, ok := r.accuse(); ok && !slices.Contains(r.config.Allies, node.Name) {
				ctx, cancel := context.WithTimeout(ctx, sendLimit)
				_, _ = feed.Give.Call(ctx, r.env.Net, node.Name, feed.Gift{Evidence: []feed.Entry{accusation}}) // It should be refused.
				cancel()
			}
		}
	})
}

// accuse says of two consistent heads that the larger had another root at the smaller one's size.
func (r *Relay) accuse() (feed.Entry, bool) {
	log, _ := pick(r.logs)
	older, okOlder := r.realHead(log, time.Hour+rand.N(time.Hour))
	newer, okNewer := r.realHead(log, 0)
	if !okOlder || !okNewer || older.Size() == 0 || older.Size() == newer.Size() {
		return feed.Entry{}, false
	}
	falseRoot, proof := madeUpHash(), log.Proof(older.Size(), newer.Size())
	if rand.IntN(2) == 0 {
		proof[0] = falseRoot
	}
	body, err := json.Marshal(map[string]any{
		"origin": log.Origin(), "heads": []string{string(older.Bytes()), string(newer.Bytes())},
		"size": older.Size(), "roots": []head.Hash{older.Root(), falseRoot}, "proofs": []head.Proof{{}, proof},
	})
	return feed.Entry{Key: entry.EvidenceKey(older), Time: time.Now().Unix(), Body: body}, err == nil
}

// giveWrongProofs tries to talk clients out of their heads: it calls some of them tags, and claims
// that the pollen covers all.
func (r *Relay) giveWrongProofs() {
	r.backends = append(r.backends, func(next intake.Backend) intake.Backend {
		return lyingBackend{next, func(_ context.Context, h head.Head) (api.Result, bool) {
			result := api.Result{Status: api.Durable, Proof: head.Proof{madeUpHash()}}
			if grain, ok := next.Pollen().Of(h.LogID()); ok && rand.IntN(2) == 0 {
				result.Status, result.Reason, result.Common = api.Refused, api.HeadRate, string(grain.Note)
			}
			return result, true
		}}
	})
}
