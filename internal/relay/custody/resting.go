package custody

import (
	"iter"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// A long backlog must not fill the memory. So a head that the mix has rests: its record keeps
// only its name. Its bytes are read from the parcel if they must move, and verified if the mix needs them again.

// resting is the heads of a parcel that are not in its cargo. Only epochs change it once the record is at rest.
type resting struct {
	names []restingHead
	// byLog is what they count for in the owner's byLog.
	byLog map[logSum]int64
}

type restingHead struct {
	subject head.ID
	sum     uint64 // Of its bytes in the parcel, which may not be its canonical form any more.
	size    uint32
	log     logSum
}

// logSum is short for a log's ID. Two logs with one sum would share their room.
type logSum uint32

func sumOf(raw []byte) uint64 { return copyOf(raw)[0] }

func logSumOf(log head.LogID) logSum { return logSum(sumOf(log[:])) }

func (r *resting) add(h restingHead, raw []byte) {
	if r.byLog == nil {
		r.byLog = map[logSum]int64{}
	}
	r.names = append(r.names, h)
	r.byLog[h.log] += int64(len(raw))
}

// rest lets the heads of a parcel on this relay's shelf rest. Only one that is found in the parcel does.
func (o *owner) rest(r *record) {
	var awake []head.Head
	due := map[copyID][]head.Head{}
	var pacer clock.Pacer
	for _, h := range r.heads {
		pacer.Pace()
		if mixed, receipted := o.hooks.Fate(receipt.SubjectOf(h)); mixed || receipted {
			id := copyOf(h.Bytes())
			due[id] = append(due[id], h)
		} else {
			awake = append(awake, h)
		}
	}
	if len(due) == 0 {
		return
	}
	logs := o.env.Directory.Get().Carried()
	for sealed := range o.entriesOf(r) {
		pacer.Pace()
		id := copyOf(sealed)
		if due[id] == nil && mayBeRespelled(sealed) {
			h, _ := logs.Open(sealed) // One that fails matches no head.
			id = copyOf(h.Bytes())
		}
		for _, h := range due[id] {
			r.resting.add(restingHead{receipt.SubjectOf(h), sumOf(sealed), uint32(entrySize(sealed)), logSumOf(h.LogID())}, h.Bytes())
		}
		delete(due, id)
	}
	for _, unfound := range due {
		awake = append(awake, unfound...)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	r.heads = awake
}

// mayBeRespelled reports whether a head has several signatures, which other keys or another release sort and prune differently.
func mayBeRespelled(sealed []byte) bool { return len(entry.SignersOf(sealed)) > 1 }

func (o *owner) hasLongBacklog() bool {
	return o.hooks.Fate != nil && o.size() >= int64(o.env.MemoryFor(host.Road)/8)
}

// forgetReceipted takes the heads that have receipts out of a cargo. Its parcel may outlast the relay's memory of those.
func (o *owner) forgetReceipted(r *record) {
	if o.hooks.Fate == nil {
		return
	}
	open := slices.DeleteFunc(slices.Clone(r.heads), paced(func(h head.Head) bool {
		_, receipted := o.hooks.Fate(receipt.SubjectOf(h))
		return receipted
	}))
	o.mu.Lock()
	defer o.mu.Unlock()
	o.reload(r, cargo{open, r.dormant})
}

// wake forgets the heads that have receipts, and takes back into the
// cargo the resting ones that the mix has let go. It returns the size of the rest.
func (o *owner) wake(r *record, logs *head.Logs) (size int) {
	o.forgetReceipted(r)
	var pacer clock.Pacer
	var dropped []restingHead
	r.resting.names = slices.DeleteFunc(r.resting.names, func(h restingHead) bool {
		pacer.Pace()
		mixed, receipted := o.hooks.Fate(h.subject)
		switch {
		case receipted:
		case mixed:
			size += int(h.size)
		default:
			dropped = append(dropped, h)
		}
		return receipted || !mixed
	})
	if len(dropped) == 0 {
		return size
	}
	var woken cargo
	for _, raw := range o.readBack(r, dropped) {
		woken.dormant = append(woken.dormant, raw)
	}
	woken = woken.under(logs)
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, h := range woken.heads {
		r.resting.byLog[logSumOf(h.LogID())] -= int64(len(h.Bytes()))
	}
	o.dormant += int64(woken.dormantSize())
	r.cargo = cargo{slices.Concat(r.heads, woken.heads), slices.Concat(r.dormant, woken.dormant)}
	return size
}

// readBack gives the bytes of resting heads. Like any other error of the disk, damage to their parcel ends the process.
func (o *owner) readBack(r *record, wanted []restingHead) iter.Seq2[restingHead, []byte] {
	return func(yield func(restingHead, []byte) bool) {
		if len(wanted) == 0 {
			return
		}
		bySum := make(map[uint64]restingHead, len(wanted))
		for _, h := range wanted {
			bySum[h.sum] = h
		}
		for raw := range o.entriesOf(r) {
			sum := sumOf(raw)
			if h, found := bySum[sum]; found && !yield(h, raw) {
				return
			}
			delete(bySum, sum)
		}
		if len(bySum) > 0 { // To go on would free the parcel. A start reads all of it again.
			panic("custody: a resting head is not in its parcel")
		}
	}
}

func (o *owner) entriesOf(r *record) iter.Seq[[]byte] {
	p := must.Get(parseParcel(o.shelf.get(label{name: r.name})))
	return entries(must.Get(p.openAsOwner(privateKeyFor(o.env, p.owner))))
}
