package custody

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// A long backlog must not fill the memory. So a head that the mix has, in a parcel that stays,
// rests: its record keeps only its name, and reads it from the parcel if it is needed again.

// resting is a record's heads that are not in its cargo. Only epochs change it.
type resting struct {
	names []restingHead
	// byLog is what they count for in the owner's byLog.
	byLog map[head.LogID]int64
}

type restingHead struct {
	subject head.ID
	// sum finds it in the parcel. A collision wakes another head too.
	sum, size uint32
}

func sumOf(raw []byte) uint32 { return uint32(copyOf(raw)[0]) }

// rest lets the heads of a parcel that stays rest, if custody has many.
func (o *owner) rest(r *record) {
	if o.hooks.Fate == nil || o.size() < int64(o.env.MemoryFor(host.Road)/8) || time.Since(r.since) < paceOf(o.env).epoch {
		return
	}
	var awake []head.Head
	var pacer clock.Pacer
	byLog := map[head.LogID]int64{}
	for _, h := range r.heads {
		pacer.Pace()
		subject := receipt.SubjectOf(h)
		if mixed, receipted := o.hooks.Fate(subject); !mixed && !receipted {
			awake = append(awake, h)
			continue
		}
		r.resting.names = append(r.resting.names, restingHead{subject, sumOf(h.Bytes()), uint32(entrySize(h.Bytes()))})
		byLog[h.LogID()] += int64(len(h.Bytes()))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for log, bytes := range r.resting.byLog {
		byLog[log] += bytes
	}
	r.heads, r.resting.byLog = awake, byLog
}

// wake forgets the resting heads that have receipts. It takes back into the cargo those that the mix has
// let go, or all if they are too few for the parcel to stay. It returns the size of the rest.
func (o *owner) wake(c candidate, logs *head.Logs) (size int) {
	if len(c.resting.names) == 0 {
		return 0
	}
	var pacer clock.Pacer
	woken := map[uint32]bool{}
	c.resting.names = slices.DeleteFunc(c.resting.names, func(h restingHead) bool {
		pacer.Pace()
		mixed, receipted := o.hooks.Fate(h.subject)
		switch {
		case receipted:
		case mixed:
			size += int(h.size)
		default:
			woken[h.sum] = true
		}
		return receipted || !mixed
	})
	if !c.staysFor(size) {
		for _, h := range c.resting.names {
			woken[h.sum] = true
		}
		c.resting.names, size = nil, 0
	}
	if len(woken) > 0 {
		o.readBack(c.record, woken, logs)
	}
	return size
}

// readBack reads a parcel that this process has synced. Like any other error of the disk, damage to it ends the process.
func (o *owner) readBack(r *record, sums map[uint32]bool, logs *head.Logs) {
	contents := must.Get(must.Get(parseParcel(o.shelf.get(label{name: r.name}))).openAsOwner(o.env.Key))
	raws := slices.DeleteFunc(slices.Collect(entries(contents)), func(raw []byte) bool { return !sums[sumOf(raw)] })
	woken := cargo{dormant: raws}.under(logs)
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, h := range woken.heads {
		r.resting.byLog[h.LogID()] -= int64(len(h.Bytes()))
	}
	r.cargo = cargo{slices.Concat(r.heads, woken.heads), slices.Concat(r.dormant, woken.dormant)}
}
