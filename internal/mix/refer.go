package mix

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/peer"
)

// A flood at every relay spends all publishers' quotas of old heads. So a publisher
// refers what it cannot publish to an auditor, whose mirror can tell a fork.
const (
	referralsPerStep = 8
	// An auditor allows each relay twice what it sends with the default tick.
	referralsPerSecond = 2 * referralsPerStep * StepsPerTick
	// maxReferralBytes is more than the shares of twenty liars.
	maxReferralBytes = 32 * maxQueuedBytes
	// A head is offered many times at first, and referred once in referralMemory steps.
	referralMemory = 60 * StepsPerTick
	// referees is how many auditors, the next on the ring, a relay draws from.
	referees = 3
)

var errTooManyReferrals = errors.New("mix: the sender's share of referrals is used up")

// passing is a head that another relay asked this one to publish.
type passing struct {
	sender string
	head   head.Head
}

// referral names the sender too, or a liar could park a fork at the end of its own queue.
type referral struct {
	sender string
	id     head.ID
}

// refer queues the passed heads that were not published, and returns the next few,
// from the senders in turn. What it drops is offered again.
func (c *Core) refer(passed []passing) (part Part) {
	if c.now.step%referralMemory == 0 {
		clear(c.referred)
	}
	for _, p := range passed {
		name := referral{p.sender, p.head.ID()}
		if c.hooks.Stuck != nil && !c.referred[name] && c.hooks.Stuck(p.head) && c.referrals.push(delivery{sender: p.sender, raw: p.head.Bytes()}) {
			c.referred[name] = true
		}
	}
	for _, d := range c.referrals.take(referralsPerStep) {
		part.Heads = append(part.Heads, d.raw)
	}
	// In a queue that stands, a new head would wait behind copies that come again anyway.
	if c.referrals.total > maxReferralBytes {
		c.referrals = newInbox()
		clear(c.referred)
	}
	slices.SortFunc(part.Heads, bytes.Compare)
	return part
}

func (m *Mix) sendReferral(ctx context.Context, part Part) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if auditors := m.env.Directory.Get().After(m.env.Self, directory.Auditor); len(auditors) > 0 {
		_, _ = Refer.Call(ctx, m.env.Net, auditors[rand.IntN(min(referees, len(auditors)))].Name, part)
	}
}

// AnswerReferrals makes an auditor show judge each valid head that is referred to it.
func AnswerReferrals(env host.Env, judge func(head.Head)) {
	shares := peer.NewShares(referralsPerSecond, referralsPerSecond)
	Refer.Handle(env.Mux, func(_ context.Context, from string, part Part) (Receipt, error) {
		if !shares.Take(from, len(part.Heads)) {
			return Receipt{}, errTooManyReferrals
		}
		for _, raw := range part.Heads {
			h, err := env.Directory.Get().Logs().Open(raw)
			if head.IsForged(err) {
				env.Bans.Forged(from)
				return Receipt{}, err
			}
			if err == nil {
				judge(h)
			}
		}
		return Receipt{}, nil
	})
}
