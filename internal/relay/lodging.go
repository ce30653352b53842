package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/fair"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/listed"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// sealingBytes bounds the hand-ins that wait for custodians. If those are stuck,
	// there must be connections left for settled heads, so each counts handInBytes more.
	sealingBytes = 8 << 20
	handInBytes  = 6 << 10
	// A receipt is remembered for receiptEpochs at least, or maxReceipts: many seconds of a whole core.
	receiptEpochs = 5
	maxReceipts   = 200_000
	// maxStay ends the stay of a head that custody freed unnoticed, or never got.
	maxStay = time.Hour
)

type place = fair.Place[visitor.ID]

// A sealer is the relay's custody.
type sealer interface {
	Seal(context.Context, []head.Head) error
	Room() int
	Admits(log head.LogID, urgent bool) bool
	Epoch() time.Duration
}

// lodging shares custody's room among clients, with a reserve for forks, and knows when a head may leave.
type lodging struct {
	custody sealer
	public  knowledge
	parking *parking

	mu            sync.Mutex
	room, sealing *fair.Bound[visitor.ID]
	stays         []*stay
	// The heads with a receipt, for custody's next epochs. One that is forgotten just goes up again.
	newer, older map[head.ID]uint32 // to the number of reviews before it came
	reviews      uint32
	newerSince   time.Time
}

// A stay is one hand-in's claim on custody for one head. It ends with that hand-in's
// own receipt, so a client's account shows nothing of who else has the head.
type stay struct {
	head   head.Head
	urgent bool
	sealed bool // for the caller of seal

	at            place
	charged       int
	since         uint32 // in reviews
	began, looked time.Time
	ended         bool
}

func newLodging(public knowledge, parking *parking) *lodging {
	return &lodging{
		public: public, parking: parking, sealing: fair.NewBound[visitor.ID](sealingBytes),
		newer: map[head.ID]uint32{}, newerSince: time.Now(),
	}
}

// open gives the lodging its custody, which needs the lodging to be made.
func (l *lodging) open(custody sealer) {
	l.custody, l.room = custody, fair.NewBound[visitor.ID](custody.Room())
}

// seal makes durable the heads that the client has room for, and marks those.
func (l *lodging) seal(ctx context.Context, client visitor.ID, stays []*stay) {
	extra, now := handInBytes/len(stays), time.Now()
	var heads []head.Head
	room := l.custody.Room()
	stays = slices.DeleteFunc(stays, func(s *stay) bool {
		return !l.parking.admits(s.head.LogID(), s.urgent, room) || !l.custody.Admits(s.head.LogID(), s.urgent)
	})
	l.mu.Lock()
	stays = slices.DeleteFunc(stays, func(s *stay) bool {
		s.at, s.since, s.began, s.looked = place{Urgent: s.urgent, Sender: client}, l.reviews, now, now
		size := len(s.head.Bytes())
		if !l.sealing.Take(s.at, size+extra) {
			return true
		}
		if !l.room.Take(s.at, size) {
			l.sealing.Give(s.at, size+extra)
			return true
		}
		s.charged, l.stays, heads = size, append(l.stays, s), append(heads, s.head)
		return false
	})
	l.mu.Unlock()
	sealed := len(heads) > 0 && l.custody.Seal(ctx, heads) == nil
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range stays {
		s.sealed = sealed
		l.sealing.Give(s.at, len(s.head.Bytes())+extra)
	}
}

// leave ends a stay. The next review gives its room back.
func (l *lodging) leave(s *stay) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.ended = true
}

// leaveWith ends a stay with its own receipt.
func (l *lodging) leaveWith(s *stay, r receipt.Receipt) {
	l.mu.Lock()
	inCustody := s.charged > 0
	s.ended = true
	l.mu.Unlock()
	if inCustody && r.Undeposited {
		l.parking.note(s.head, r, true)
	}
}

func (l *lodging) noteReceipt(h head.Head, r receipt.Receipt) {
	if l.parking.note(h, r, false); r.Undeposited {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.newer[receipt.SubjectOf(h)] = l.reviews; len(l.newer) >= maxReceipts {
		l.forgetOlder()
	}
}

func (l *lodging) forgetOlder() {
	l.newer, l.older, l.newerSince = map[head.ID]uint32{}, l.newer, time.Now()
}

// isSafe reports whether custody may free a head.
func (l *lodging) isSafe(h head.Head) bool {
	return l.isSafeSince(h, 0)
}

// isSafeSince is isSafe, but counts no receipt from before a review.
func (l *lodging) isSafeSince(h head.Head, review uint32) bool {
	subject := receipt.SubjectOf(h)
	l.mu.Lock()
	came, receipted := l.newer[subject]
	if !receipted {
		came, receipted = l.older[subject]
	}
	l.mu.Unlock()
	return receipted && came >= review || isSafe(h, l.public)
}

// review gives back the room of the stays that are over. Most end with their receipt; the
// others' heads have become safe without one, were offered again by custody, or have lost their keys.
func (l *lodging) review(logs *head.Logs) {
	epoch, now := l.custody.Epoch(), time.Now()
	var overdue []*stay
	l.mu.Lock()
	if l.reviews++; now.Sub(l.newerSince) >= receiptEpochs*epoch {
		l.forgetOlder()
	}
	sweep := l.reviews%receiptEpochs == 0
	l.stays = slices.DeleteFunc(l.stays, func(s *stay) bool {
		if s.ended {
			l.room.Give(s.at, s.charged)
		} else if now.Sub(s.looked) >= epoch {
			s.looked, overdue = now, append(overdue, s)
		}
		return s.ended
	})
	l.mu.Unlock()
	if sweep {
		l.parking.forgetUnseen(now.Add(-receiptEpochs * epoch))
	}
	for _, s := range overdue {
		// A receipt from before the stay began is another client's business.
		if l.isSafeSince(s.head, s.since) || !listed.In(logs, s.head) || now.Sub(s.began) > maxStay {
			l.leave(s)
		}
	}
}
