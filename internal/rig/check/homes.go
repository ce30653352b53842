package check

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

const (
	// homes is how many auditors keep an old head, and may ask its log about it.
	homes      = 3
	rangeWidth = 256

	// receiptTime is how long a head may stay unseen while nothing is wrong. It allows for one lost offer.
	receiptTime = 10 * time.Second

	homesLost = "honest old head whose three homes lost their disks together"
)

// homesOf names a head's homes, or none if the record does not fix three.
func (f *facts) homesOf(h *head) (names []string) {
	if len(f.ring) < homes || h.Size == 0 {
		return nil
	}
	log := sha256.Sum256([]byte(h.Origin))
	spot := sha256.Sum256(binary.BigEndian.AppendUint64(log[:8], (h.Size-1)/rangeWidth))
	first, _ := bits.Mul64(binary.BigEndian.Uint64(spot[:]), uint64(len(f.ring)))
	for i := range homes {
		names = append(names, f.ring[(int(first)+i)%len(f.ring)])
	}
	return names
}

// staysAtItsHomes reports whether nothing asked for more than three copies of a head.
func (h *head) staysAtItsHomes() bool {
	// The rig's probes are declared as tags, but are ordinary heads that only one client has.
	tag := h.tag != "" && h.tag != record.TagPrivate
	current := h.log.firstPollen > 0 && h.Size > h.log.firstPollen
	return !h.offBranch && !tag && !current && !h.published && !h.widespread && !slices.Contains(h.log.forkSizes, h.Size)
}

// shownConsistent reports whether a look-up or a client's ticket ever said so.
func (h *head) shownConsistent() bool {
	return !h.proven.IsZero() || slices.ContainsFunc(h.fates, func(fate record.Fate) bool { return fate.State == "consistent" })
}

// mayBeConsistentBy also allows for a head that nothing showed unresolved, and whose ticket cannot tell.
func (f *facts) mayBeConsistentBy(h *head, t time.Time) bool {
	return h.shownConsistent() || !h.unresolved && !h.log.Withholds && f.ticketCannotTell(h, t)
}

// ticketCannotTell reports whether a client could not hear what had become of its head by t: its
// relay had a fault, or it gave up too early. Proofs for clients also stop when a log splits the auditors.
func (f *facts) ticketCannotTell(h *head, t time.Time) bool {
	ack, _ := f.firstOutcome(h, record.Durable)
	return slices.ContainsFunc(h.fates, func(fate record.Fate) bool {
		struck := len(f.faults.of(fate.Relay, ack.Sent, fate.At, outages...)) > 0
		return fate.State == "" && struck || fate.State == "waiting" && (h.log.split || fate.At.Before(t.Add(receiptTime)))
	})
}

// hadReceiptBy reports whether a head can have left custody by t. Look-ups lag, so one that no
// auditor ever showed can have too, if it had a crowd and was not long overdue.
func (f *facts) hadReceiptBy(h *head, t time.Time) bool {
	return !h.public.IsZero() || f.hadCrowdBy(h, t) && !f.wasOverdueBy(h, t)
}

// wasOverdueBy reports whether, before t, a head had its crowd and receiptTime without any fault.
func (f *facts) wasOverdueBy(h *head, t time.Time) bool {
	ack, _ := f.firstOutcome(h, record.Durable)
	dueFrom := func(start time.Time) bool {
		due := start.Add(receiptTime)
		return due.Before(t) && f.faults.spare(start, due) && f.hadCrowdBy(h, start)
	}
	return dueFrom(ack.Answered) || slices.ContainsFunc(f.faults, func(fault record.Fault) bool {
		return fault.To.After(ack.Answered) && dueFrom(fault.To)
	})
}

// lostWithItsHomes reports whether all the disks that had to keep a head were lost at one moment,
// which is a loss more than promise 1 covers. A later hand-in has to bring the head back.
func (f *facts) lostWithItsHomes(h *head) bool {
	names := f.homesOf(h)
	if names == nil || !h.staysAtItsHomes() {
		return false
	}
	var handed time.Time
	for _, o := range h.outcomes {
		if f.honest(o.Relay) && o.Status == record.Durable && (handed.IsZero() || !o.Answered.After(f.Until)) {
			handed = o.Sent
		}
	}
	// A loss does not explain the absence of a head that was found after it.
	after := func(loss record.Fault) bool {
		return loss.From.After(handed) && (loss.To.IsZero() || loss.To.After(latest(h.public, h.proven)))
	}
	// If losses overlap, they all do when the last one begins.
	return !handed.IsZero() && slices.ContainsFunc(f.faults, func(last record.Fault) bool {
		return last.Kind == record.DiskLost && f.hadReceiptBy(h, last.From) && f.mayBeConsistentBy(h, last.From) && !slices.ContainsFunc(names, func(home string) bool {
			return !slices.ContainsFunc(f.faults.of(home, last.From, last.From, record.DiskLost), after)
		})
	})
}
