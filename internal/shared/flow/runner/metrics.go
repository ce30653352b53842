package runner

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"time"

	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/shared/flow"
)

type metrics struct{ frames, offers, firstOffers, replays prometheus.Counter }

var stays = [stages]*timing.Phase{own: timing.Source, Carrier: timing.Carrier, Entry: timing.Entry, Home: timing.Home}

// stamp is for offers that have just come.
func stamp(offers []*Offer) {
	now := time.Now()
	for _, o := range offers {
		o.came, o.cameAlone = now, len(offers) == 1
	}
}

// timeStays is for offers that leave a stage now.
func timeStays(at Stage, offers ...*Offer) {
	now := time.Now()
	for _, o := range offers {
		stays[at].Took(now.Sub(o.came))
	}
}

func (r *Runner) registerMetrics() {
	with := promauto.With(r.env.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, read func() int) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			r.mu.Lock()
			defer r.mu.Unlock()
			return float64(read())
		})
	}
	r.metrics.frames = counter("treepollen_road_frames_total", "Frames that this node has sent to peers on the road.")
	gauge("treepollen_road_links", "Streams that this node has to next hops.", func() int { return len(r.links[flow.Up]) - 1 })
	gauge("treepollen_road_heads", "Heads that wait at this node for a core, or for a next hop's credit.", func() (heads int) {
		for road := range roads {
			for _, hop := range r.hops[road] {
				heads += hop.Len()
			}
		}
		return heads
	})
	if r.options.Backlog != nil {
		r.metrics.offers = counter("treepollen_road_offers_total", "Offers of this relay's own heads, with repeats.")
		r.metrics.firstOffers = counter("treepollen_road_first_offers_total", "Offers of this relay's own heads, without repeats.")
		r.metrics.replays = counter("treepollen_road_replays_total", "Heads that this relay has in a page, and has refused to carry beyond their sender's share.")
	}
}
