package custody

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

var errNotOwner = errors.New("custody: not a relay of this directory with that key")

// link is what an owner knows of one custodian. The owner's mutex guards it.
type link struct {
	name  string
	peers *peer.Table
	renew clock.Signal
	asked chan struct{} // Closed after the first attempt to recover from it.
	// renewals has one while it waits to be taken along.
	renewals chan renewal

	holds      []Name    // Its last report, and what it has confirmed since.
	lacked     []Name    // The parcels that the report had and this relay did not.
	formerKeys []Name    // The keys in that report that are from an earlier life.
	recovering bool      // A goroutine fetches what is lacked.
	downSince  time.Time // Zero while it answers in time.
	answeredAt time.Time // When it last renewed the lease, or asked for that.
	remindedAt time.Time // When it last asked.
	hurriedAt  time.Time // When it last brought an epoch forward.
	wayOutAt   time.Time // When it last said that it has a way to the auditors.
	reportAt   time.Time // When its last report was asked for.
	lostAt     time.Time // When a report last lacked a copy that it had confirmed.
	storedAt   time.Time // When it last confirmed a parcel or share.
	laggedAt   time.Time // When it last made a parcel need its spares.
	lateAt     time.Time // When it last had a parcel go to a substitute, unless it has been gone since.
	full       bool      // It has had no room since it was last told what to free.
	gone       bool      // It has refused a call or fallen silent, so its copies do not count.
	needed     bool      // Its last report lacked a parcel that is short of copies.
	openStores int
	openBytes  int
}

func (l *link) isDown() bool { return !l.downSince.IsZero() }

func (l *link) isPassedOver() bool { return l.isDown() || l.full || l.peers.State(l.name) != peer.Well }

// noteLate needs o.mu.
func (l *link) noteLate() {
	l.lateAt = time.Now()
	l.peers.Late(l.name)
}

// markDown has the custodian's copies replaced, unless it is only slow. That may move a whole backlog, so
// it must have been silent for longer than a parcel waits. It needs o.mu.
func (o *owner) markDown(l *link, err error) {
	l.downSince, l.lateAt = cmp.Or(l.downSince, time.Now()), time.Now()
	if !l.gone && (!peer.IsTimeout(err) || l.peers.Silence(l.name) >= longestReseal) {
		l.gone = true
		if len(l.holds) > 0 {
			o.hurry(l)
		}
	}
}

// markUp needs o.mu.
func (o *owner) markUp(l *link) {
	if (l.gone || l.full) && o.short {
		o.hurry(l)
	}
	if l.gone {
		l.lateAt = time.Time{}
	}
	l.downSince, l.gone, l.full = time.Time{}, false, false
}

// hurry brings the next epoch forward, which no custodian may do often. The other key holders
// count as one, or a network that starts slowly would spend itself on epochs. It needs o.mu.
func (o *owner) hurry(l *link) {
	last := &o.hurriedAt
	if o.isAmong(o.sizes().Custodians, l) {
		last = &l.hurriedAt
	}
	if last.IsZero() || time.Since(*last) >= paceOf(o.env).epoch {
		*last = time.Now()
		o.epochDue.Raise()
	}
}

// linkTo returns the link to a relay, and starts to tend it if it is new. It needs o.mu.
func (o *owner) linkTo(name string) *link {
	l := o.links[name]
	if l == nil {
		l = &link{name: name, peers: o.env.Peers, renew: clock.NewSignal(), asked: make(chan struct{}), renewals: make(chan renewal)}
		o.links[name] = l
		if o.startLink != nil {
			o.startLink(l)
		}
	}
	return l
}

// nearby is the ring up to the last of so many relays that are not down. It needs o.mu.
func (o *owner) nearby(wanted int) []directory.Node {
	ring := firstOf(o.env.Directory.Get().After(o.env.Self, directory.Relay), wanted+maxWalk)
	for i, node := range ring {
		if l := o.links[node.Name]; l == nil || !l.isDown() {
			wanted--
		}
		if wanted == 0 {
			return ring[:i+1]
		}
	}
	return ring
}

// isAmong reports whether one of so many slots would now go to a relay. It needs o.mu.
func (o *owner) isAmong(slots int, l *link) bool {
	return slices.ContainsFunc(o.nearby(slots), func(n directory.Node) bool { return n.Name == l.name })
}

func (o *owner) sizes() Sizes { return sizesOf(o.env.Directory.Get()) }

// renewAll has every lease renewed, and returns the links to the custodians.
func (o *owner) renewAll() (near []*link) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.links {
		l.renew.Raise()
	}
	for _, node := range o.nearby(o.sizes().Custodians) {
		near = append(near, o.linkTo(node.Name))
	}
	return near
}

// serveRemind is how an owner learns of a custodian that it has forgotten, or
// that has restarted and may have lost its disk.
func (o *owner) serveRemind(_ context.Context, from string, request RemindRequest) (RemindReply, error) {
	if _, ok := relayNamed(o.env.Directory.Get(), from); !ok || from == o.env.Self || request.Owner != ownerKeyOf(privateKeyFor(o.env, request.Owner)) {
		return RemindReply{}, errNotOwner
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.startLink == nil {
		return RemindReply{}, errNotRunning
	}
	l := o.linkTo(from)
	l.answeredAt, l.remindedAt = time.Now(), time.Now()
	l.noteWayOut(request.HasWayOut)
	l.renew.Raise()
	reply := o.welcome(l, request.Up)
	reply.WalledIn = request.HasWayOut && o.awaitsRescue(from)
	if present := ownerKeyOf(o.env.Key); request.Owner != present {
		reply.Succession = ed25519.Sign(o.env.OldKey, succession(tenant{o.env.Self, present}))
	}
	return reply, nil
}

// dropIfUseless forgets a far custodian that holds nothing or has long been down.
// If it does hold something, it will send a reminder.
func (o *owner) dropIfUseless(l *link) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	useless := len(l.holds) == 0 && time.Since(l.remindedAt) > callTimeout // One that greets must learn that its report was seen.
	if l.isDown() {
		useless = time.Since(l.downSince) > paceOf(o.env).lease
	}
	if !useless || l.openStores > 0 || o.isAmong(o.sizes().Holders, l) {
		return false
	}
	delete(o.links, l.name)
	return true
}
