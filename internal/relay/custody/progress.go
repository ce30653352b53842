package custody

import (
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// stalledLeases is for how many leases the calls of a stalled owner still renew its lease.
	stalledLeases = 5
	// chokeLimit outlasts a spell of overload, in which heirs would only add work, and leaves them
	// time within the ten minutes. chokeSlack keeps one lucky epoch from renewing the lease.
	chokeLimit, chokeSlack = 3 * time.Minute, 30 * time.Second
	// drainLimit is so short because the backlog shrinks while the owner chokes and its lease runs out.
	drainLimit = 4 * time.Minute
)

// noteEpoch adds up the time in which enough custodians answer, and yet a parcel reaches no honest one in time,
// as on a slow uplink, or in which the relay is walled in. Other time is set against it. It needs o.mu.
func (o *owner) noteEpoch(d *directory.Directory, prompt bool) {
	answering := 0
	for _, l := range o.links {
		if time.Since(l.answeredAt) < chokeLimit/2 {
			answering++
		}
	}
	took := min(time.Since(o.epochAt), chokeSlack)
	cannotSend := !prompt && answering >= sizesOf(d).Shares
	if !cannotSend && !o.isWalledIn() {
		took = -took
	}
	o.choked, o.epochAt = min(max(o.choked+took, 0), chokeLimit+chokeSlack), time.Now()
}

// trialSize is the least size of an epoch's first parcel. An uplink that cannot send its copies in time could
// not get the backlog out within drainLimit either. So the owner chokes, however busy the road is.
func (o *owner) trialSize() int {
	if o.hooks.Queued == nil {
		return 0
	}
	backlog := min(o.hooks.Queued(), int(o.size())) // The mix counts a head at each hand-in.
	return min(backlog/int(drainLimit/sealTimeout)/o.sizes().Custodians, maxContents)
}

func (o *owner) noteSync() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.syncedAt = time.Now()
}

// isStalled reports whether this relay has yet to show that it does its work for the parcels at a
// custodian: it may be crashing at every start, its disk may hang, or it cannot send them or get them back.
// Only that custodian is told, so a liar that reports made-up names ends no other lease. Once an honest
// one is among them, so are those who hold the keys. It needs o.mu.
func (o *owner) isStalled(l *link) bool {
	lease := paceOf(o.env).lease
	return time.Since(o.began) < lease || time.Since(o.syncedAt) > lease || o.choked >= chokeLimit ||
		len(o.stillLacked(l)) > 0 || len(l.formerKeys) > 0 && o.surelyLacksParcels()
}
