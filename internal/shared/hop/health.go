package hop

import (
	"context"
	"time"
)

const (
	// healthSpan is the time over which an inbox judges whether it keeps up.
	healthSpan = time.Minute
	// fewOffers in that time are no overload, whatever comes of them.
	fewOffers = 1000
	// timely is the wait beyond which relays hold their heads back.
	timely = Patience / 2
)

// health says whether an inbox keeps up. Each peer has one vote, so a few cannot feign an overload.
type health struct {
	began   time.Time
	peers   map[string]*service
	swamped bool
}

type service struct{ offers, timely int }

func (h *health) of(name string, now time.Time) *service {
	if now.Sub(h.began) >= healthSpan {
		*h = health{began: now, peers: map[string]*service{}, swamped: h.failsMost()}
	}
	if h.peers[name] == nil {
		h.peers[name] = new(service)
	}
	return h.peers[name]
}

func (h *health) failsMost() bool {
	offers, failed := 0, 0
	for _, s := range h.peers {
		if offers += s.offers; s.offers > 2*s.timely {
			failed++
		}
	}
	return offers > fewOffers && 2*failed > len(h.peers)
}

// noteOffers counts a peer even if it has none, and reports whether the inbox is swamped.
func (in *Inbox) noteOffers(from string, count int) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.health.of(from, time.Now()).offers += count
	return in.health.swamped
}

// KeepsUp asks a peer, with no head, whether it takes this step's heads and keeps up with them.
func (s *Sender) KeepsUp(ctx context.Context, to string) bool {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	reply, err := s.method.Call(ctx, s.env.Net, to, Part{Probe: true})
	return err == nil && !reply.Swamped
}
