package load

import (
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/internal/rig/plan"
)

// Request draws a client that comes now on a new connection, for a driver that sends it by itself.
// Without heads it draws those too. It returns the client's relay and the bytes to send.
func (c *Clients) Request(random *rand.Rand, heads ...[]byte) (*plan.Node, []byte) {
	h := c.draw(random, time.Now())
	if h.fresh = true; len(heads) == 0 {
		heads = c.drawHeads(h)
	}
	return h.relay.Node, appendRequest(nil, h, pollinatePath, heads...)
}
