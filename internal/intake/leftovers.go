package intake

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/visitor"
)

const (
	maxLeftovers     = 8192
	maxLeftoverBytes = 4 << 20
	// Once a quarter is taken, a client may hold one share in leftoverShares.
	leftoverShares = 32
	// Leftovers are read at 400 a second, which is little beside an overload.
	leftoverPause  = 40 * time.Millisecond
	leftoversATime = 16
)

// leftovers keeps one copy of each head that an overloaded relay turned away
// unread, because it may be a fork whose client never comes back. Honest
// clients share few heads, so these fit. If they do not, a random one gives way.
type leftovers struct {
	added chan struct{}

	mu    sync.Mutex
	heads []leftover
	kept  map[spelling]bool
	bytes int
	// places counts what each client holds.
	places map[visitor.ID]int
}

type leftover struct {
	client netip.Addr
	item   item
}

// places counts a large head as several, so that one share bounds the bytes too.
func (l leftover) places() int { return 1 + len(l.item.raw)/(maxLeftoverBytes/maxLeftovers) }

func newLeftovers() *leftovers {
	return &leftovers{added: make(chan struct{}, 1), kept: map[spelling]bool{}, places: map[visitor.ID]int{}}
}

func (l *leftovers) add(client netip.Addr, it *item) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.kept[it.spelling] || len(it.raw) > maxLeftoverBytes/256 {
		return
	}
	from := visitor.Of(client)
	crowded := len(l.heads) >= maxLeftovers/4 || l.bytes >= maxLeftoverBytes/4
	if crowded && l.places[from] >= maxLeftovers/leftoverShares {
		return
	}
	for len(l.heads) == maxLeftovers || l.bytes+len(it.raw) > maxLeftoverBytes {
		l.removeAny()
	}
	left := leftover{client, item{format: it.format, raw: bytes.Clone(it.raw), spelling: it.spelling}}
	l.heads = append(l.heads, left)
	l.places[from] += left.places()
	l.kept[it.spelling], l.bytes = true, l.bytes+len(it.raw)
	select {
	case l.added <- struct{}{}:
	default:
	}
}

func (l *leftovers) removeAny() leftover {
	i, last := rand.IntN(len(l.heads)), len(l.heads)-1
	removed := l.heads[i]
	l.heads[i], l.heads[last] = l.heads[last], leftover{}
	l.heads, l.bytes = l.heads[:last], l.bytes-len(removed.item.raw)
	delete(l.kept, removed.item.spelling)
	from := visitor.Of(removed.client)
	if l.places[from] -= removed.places(); l.places[from] == 0 {
		delete(l.places, from)
	}
	return removed
}

func (l *leftovers) take(count int) (taken []leftover) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(taken) < count && len(l.heads) > 0 {
		taken = append(taken, l.removeAny())
	}
	return taken
}

// keepUnread saves the items of x that were shed.
func (d *desk) keepUnread(x *exchange) {
	for i := range x.items {
		if it := &x.items[i]; it.unread() {
			d.leftovers.add(x.client, it)
		}
	}
}

func (it *item) unread() bool { return !it.valid && it.result.Status == "" }

// readLeftovers passes the valid leftovers on to the backend until ctx ends.
func (d *desk) readLeftovers(ctx context.Context) {
	for {
		taken := d.leftovers.take(leftoversATime)
		for _, left := range taken {
			x, t := &exchange{client: left.client, from: visitor.Of(left.client), items: []item{left.item}}, d.table()
			if t.lookUp(x.items) > 0 && !d.flood.flooding(x.from, true) {
				d.verify(x, t, 0)
				d.passOn(ctx, x)
			}
		}
		if len(taken) == 0 {
			select {
			case <-d.leftovers.added:
			case <-ctx.Done():
			}
		}
		if !clock.Sleep(ctx, leftoverPause) {
			return
		}
	}
}
