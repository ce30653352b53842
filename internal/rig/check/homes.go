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
	if h.offBranch || tag || current || h.published || h.widespread || slices.Contains(h.log.forkSizes, h.Size) {
		return false
	}
	return !h.proven.IsZero() || !h.unresolved && !h.log.Withholds
}

// hadReceiptBy reports whether a head can have left custody by t. Look-ups lag, so one that no
// auditor ever showed can have too, if it had a crowd and was not long overdue.
func (f *facts) hadReceiptBy(h *head, t time.Time) bool {
	if !h.public.IsZero() {
		return true
	}
	ack, _ := f.firstOutcome(h, record.Durable)
	dueFrom := func(start time.Time) bool {
		due := start.Add(receiptTime)
		return due.Before(t) && f.faults.spare(start, due) && f.hadCrowdBy(h, start)
	}
	return f.hadCrowdBy(h, t) && !dueFrom(ack.Answered) && !slices.ContainsFunc(f.faults, func(fault record.Fault) bool {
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
		return last.Kind == record.DiskLost && f.hadReceiptBy(h, last.From) && !slices.ContainsFunc(names, func(home string) bool {
			return !slices.ContainsFunc(f.faults.of(home, last.From, last.From, record.DiskLost), after)
		})
	})
}
