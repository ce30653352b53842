package road

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	referPause = 50 * time.Millisecond
	// entryWindow keeps the homes busy, yet their queues short: it is here that relays take turns.
	entryWindow = 3 * deskWindow
	// receiptLife is how long a receipt is given again. It spares the home of a popular head,
	// and ends early when a home fails, since its three disks may be gone.
	receiptLife = 5 * time.Second
)

// entrance takes heads from relays.
type entrance struct {
	env      host.Env
	judge    *judge.Judge
	desk     *desk
	sender   *hop.Sender
	window   *window
	referred *gathering[*referral]
	loads    loads

	mu       sync.Mutex
	underWay map[head.ID]*referral
	// recent has the last receipts, in two generations that turn over at turned.
	recent [2]map[head.ID]receipt.Receipt
	turned time.Time
	upsets uint64 // of the homes, when recent was last emptied
	counts map[head.LogID]int
	last   time.Time
}

// referral is a head on its way to a home, for all the relays that have sent it meanwhile.
type referral struct {
	head    head.Head
	subject head.ID
	waiting []done
	tried   []string
	since   time.Time
}

func (e *entrance) take(ctx context.Context, running *sync.WaitGroup) {
	e.window.drain(ctx, e.env.Directory, func(job *hop.Job, leave func()) {
		if job.Urgent {
			running.Go(func() { e.judge.Publish(job.Head) })
		}
		end := func(r receipt.Receipt, ok bool) {
			leave()
			ending(job)(r, ok)
		}
		if r, known := e.join(job, end); known {
			end(r, true)
		}
	})
}

// join returns a recent receipt for a job's head, or else has end called later.
func (e *entrance) join(job *hop.Job, end done) (receipt.Receipt, bool) {
	h, subject, upsets := job.Head, receipt.SubjectOf(job.Head), e.judge.Homes.Upsets()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.counts[h.LogID()], e.last = e.counts[h.LogID()]+1, clock.Now()
	if age := time.Since(e.turned); age > receiptLife/2 || upsets != e.upsets {
		e.recent, e.turned = [2]map[head.ID]receipt.Receipt{{}, e.recent[0]}, time.Now()
		if age > receiptLife || upsets != e.upsets {
			e.recent[1], e.upsets = nil, upsets
		}
	}
	for _, recent := range e.recent {
		if r, known := recent[subject]; known && !job.Urgent {
			return r, true
		}
	}
	if e.underWay[subject] == nil {
		e.underWay[subject] = &referral{head: h, subject: subject, since: time.Now()}
		e.referred.add(e.underWay[subject])
	}
	e.underWay[subject].waiting = append(e.underWay[subject].waiting, end)
	return receipt.Receipt{}, false
}

// refer sends each head to the first of its homes that is up, is not flooded and has not failed it.
func (e *entrance) refer(ctx context.Context, referrals []*referral, running *sync.WaitGroup) {
	d, parts := e.env.Directory.Get(), map[string][]hop.Item{}
	for _, r := range referrals {
		homes := home.Of(d, home.SpotOf(r.head.LogID(), r.head.Size()), home.Copies, func(name string) bool {
			return e.judge.Homes.Up(name) && !slices.Contains(r.tried, name)
		})
		// Any auditor can stand in, so that a fork gets out where no home can be reached.
		to := e.env.Self
		if len(homes) > 0 && len(r.tried) < home.Copies {
			to = e.loads.choose(homes)
		}
		r.tried = append(r.tried, to)
		e.loads.add(to, 1)
		end := func(receipt receipt.Receipt, ok bool) {
			e.loads.add(to, -1)
			e.end(r, receipt, ok)
		}
		if to == e.env.Self {
			e.desk.window.inbox.Put(r.head, end)
		} else {
			parts[to] = append(parts[to], hop.Item{Head: r.head, Done: end})
		}
	}
	for to, items := range parts {
		running.Go(func() {
			if e.sender.Send(ctx, to, nil, items) != nil {
				e.judge.Homes.Failed(to)
			}
		})
	}
}

func (e *entrance) end(r *referral, signed receipt.Receipt, ok bool) {
	if !ok && !slices.Contains(r.tried, e.env.Self) && time.Since(r.since) < hop.Patience*3/4 {
		e.referred.add(r)
		return
	}
	e.mu.Lock()
	if delete(e.underWay, r.subject); ok && signed.Evidence == nil {
		e.recent[0][r.subject] = signed
	}
	e.mu.Unlock()
	for _, end := range r.waiting {
		end(signed, ok)
	}
}
