package main

import "keelstone.example/treepollen/internal/mix"

// road is the way from a crowd to a feed. Every road uses the real core's
// crowds, holds and retries; the rejected ones readdress what it sends.
type road string

const (
	direct        road = "direct"         // the relay publishes
	fixedCarriers road = "fixed-carriers" // a carrier publishes; after a pooled crowd or a loss, the relay
	randomRelay   road = "random-relay"   // the whole batch goes to one random relay, which publishes
	twoCarriers   road = "two-carriers"   // as the product, but each head is dealt twice
	product       road = "product"        // a carrier passes the head to a random relay, which publishes
)

var roads = []road{direct, fixedCarriers, randomRelay, twoCarriers, product}

func (way road) send(r *run, from int, messages []mix.Message) {
	if len(messages) == 0 {
		return
	}
	view := r.views[from]
	anyRelay := view.Others[r.rand.IntN(len(view.Others))]
	fly := func(to string, dealt bool, part mix.Part) {
		r.inFlight = append(r.inFlight, flight{from: from, to: r.number[to], dealt: dealt, part: part})
	}
	for _, m := range messages {
		if m.Part.Crowd {
			fly(m.To, true, mix.Part{Crowd: true})
		}
		heads := mix.Part{Heads: m.Part.Heads}
		switch {
		case len(heads.Heads) == 0:
		case way == direct, way == fixedCarriers && !m.Dealt:
			for _, raw := range heads.Heads {
				r.publish(from, r.traceOf(raw))
			}
		case way == fixedCarriers:
			fly(m.To, false, heads)
		case way == randomRelay && m.Dealt:
			fly(anyRelay, false, heads)
		case way == twoCarriers && m.Dealt:
			fly(m.To, true, heads)
			fly(view.Others[r.rand.IntN(view.Carriers)], true, heads)
		default:
			fly(m.To, m.Dealt, heads)
		}
	}
}
