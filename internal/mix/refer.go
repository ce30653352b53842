package mix

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/fair"
	"keelstone.example/treepollen/internal/host"
)

// A flood at every relay spends all publishers' quotas of old heads. So a relay refers
// the heads that are stuck to an auditor, who can tell a fork. They go by way of a
// relay drawn from all, itself included, so the auditor cannot tell whose they are.
//
// A referral can cost a log a question, and a replayed head stays stuck for hours.
// So each hop has an allowance, in proportion to the old heads that a relay takes.
const (
	referAtOffer     = 2
	referralGap      = 30 * StepsPerTick
	referralsPerStep = 8
	// For each old head of its hourly throttle, a relay may refer this many at once, and in an hour.
	referralBurst, referralRate = 4, 3
	// referralMargin is how much more the next hop allows than an honest relay sends it on average.
	referralMargin = 2
	// referralSlack is for the few steps in which a relay draws the same go-between.
	referralSlack = 3 * referralsPerStep
	// referees is how many auditors a relay refers to.
	referees     = 3
	stepsPerHour = 3600 * StepsPerTick
)

// allowance is a leaky bucket of referrals. The zero value is empty.
type allowance struct {
	used float64
	step int64
}

// take counts a referral if that leaves no more than limit, for a relay that takes oldPerHour heads.
func (a *allowance) take(step int64, oldPerHour, limit float64) bool {
	a.used, a.step = max(a.used-float64(max(step-a.step, 0))*referralRate*oldPerHour/stepsPerHour, 0), step
	if a.used+1 > limit {
		return false
	}
	a.used++
	return true
}

// allowances has one for each peer.
type allowances map[string]allowance

// take counts a referral from a peer that, if honest, sends the stuck heads of oldPerHour.
func (all allowances) take(peer string, step int64, oldPerHour float64) bool {
	a, allowed := all[peer], referralMargin*oldPerHour
	ok := a.take(step, allowed, referralBurst*allowed+referralSlack)
	all[peer] = a
	return ok
}

// referrals is the part of a Core that refers heads.
type referrals struct {
	waiting fair.Queue[head.LogID, head.Head]
	own     allowance
	others  allowances
}

func (c *Core) stuck(h head.Head) bool { return c.hooks.Stuck != nil && c.hooks.Stuck(h) }

// considerReferral is told of each offer. The more often a head has been referred, the
// less of the allowance is open to it, so a standing backlog leaves room for new heads.
func (c *Core) considerReferral(e *entry) {
	if e.offers < referAtOffer || c.now.step < e.nextReferral || !c.stuck(e.head) {
		return
	}
	old := float64(c.view.OldPerHour)
	if c.referrals.own.take(c.now.step, old, referralBurst*old*2/float64(2+e.referrals)) {
		e.referrals, e.nextReferral = e.referrals+1, c.now.step+referralGap
		c.referrals.waiting.Push(e.head.LogID(), e.head, 0)
	}
}

// referOwn gives the next few stuck heads to a go-between. That is one of the step's
// publishers, who was mostly just passed the same heads.
func (c *Core) referOwn(out *outbox) {
	var heads [][]byte
	for len(heads) < referralsPerStep {
		h, ok := c.referrals.waiting.Pop()
		if !ok {
			break
		}
		heads = append(heads, h.Bytes())
	}
	if len(heads) == 0 {
		return
	}
	slices.SortFunc(heads, bytes.Compare)
	if c.rand.IntN(len(c.view.Others)+1) > 0 {
		out.part(out.drawPublishers()[0], false).Stuck = heads
		return
	}
	// Through the inbox, so that they take as long as they would by way of another relay.
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.inbox.pushAll(delivery{stuck: true}, heads) // Like any referral, it may be lost.
}

// referral is a stuck head at its go-between.
type referral struct {
	sender string
	head   head.Head
}

// referOn returns the heads that this relay, as a go-between, sends to an auditor.
func (c *Core) referOn(referred []referral) (part Part) {
	share := float64(c.view.OldPerHour) / float64(len(c.view.Others)+1)
	for _, r := range referred {
		if c.stuck(r.head) && c.referrals.others.take(r.sender, c.now.step, share) {
			part.Heads = append(part.Heads, r.head.Bytes())
		}
	}
	slices.SortFunc(part.Heads, bytes.Compare)
	return part
}

// refereesOf deals the auditors out by rank, which loads them more evenly than the ring's gaps would.
func refereesOf(d *directory.Directory, relay string) (names []string) {
	rank, auditors := slices.IndexFunc(d.Relays(), func(n directory.Node) bool { return n.Name == relay }), d.Auditors()
	for i := 0; rank >= 0 && i < min(referees, len(auditors)); i++ {
		names = append(names, auditors[(rank+i)%len(auditors)].Name)
	}
	return names
}

// sendReferral tries this relay's referees in random order, until one answers.
func (m *Mix) sendReferral(ctx context.Context, part Part) {
	names := refereesOf(m.env.Directory.Get(), m.env.Self)
	for _, i := range rand.Perm(len(names)) {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := Refer.Call(call, m.env.Net, names[i], part)
		if cancel(); err == nil {
			return
		}
	}
}

// AnswerReferrals makes an auditor show judge each valid head that a relay refers within its allowance.
func AnswerReferrals(env host.Env, judge func(relay string, h head.Head)) {
	var mu sync.Mutex
	relays := allowances{}
	allows := func(d *directory.Directory, relay string) bool {
		mu.Lock()
		defer mu.Unlock()
		return relays.take(relay, clock.Now().UnixNano()/int64(stepOf(d)), float64(budget.OldPerHour(d)))
	}
	Refer.Handle(env.Mux, func(_ context.Context, from string, part Part) (Receipt, error) {
		d := env.Directory.Get()
		if !slices.Contains(refereesOf(d, from), env.Self) {
			return Receipt{}, errNotReferee
		}
		for _, raw := range part.Heads {
			if !allows(d, from) {
				return Receipt{}, errTooManyReferrals
			}
			h, err := d.Logs().Open(raw)
			if head.IsForged(err) {
				env.Bans.Forged(from)
				return Receipt{}, err
			}
			if err == nil {
				judge(from, h)
			}
		}
		return Receipt{}, nil
	})
}
