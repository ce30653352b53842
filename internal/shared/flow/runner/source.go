package runner

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// flightBytes is what a pending head takes beside its own bytes.
const flightBytes = 512

// longestDraw bounds a beat's time at the backlog. Heads that need no offer of their own take no credit,
// and no frame leaves meanwhile.
const longestDraw = Beat * 5 / 2

// A log may have logShare times the room that is free.
const logShare = 3

// Pending is one of a relay's own heads. Its functions hold up the beat, so they must not wait.
type Pending struct {
	// Head is zero if the one whose turn it was needs no offer now.
	Head head.Head
	// Done is called once, with a verified receipt that was signed after Backlog returned the head.
	Done func(receipt.Receipt)
	// Wanted, if set, is asked before the head is offered again. After a false, Done is never called.
	Wanted func() bool
}

func (p Pending) bytes() int { return len(p.Head.Bytes()) + flightBytes }

// flight is the copies of one head that left the backlog in one beat. A later copy has a flight of its own:
// its receipt must be signed after it came, and must not come sooner because another client had the head.
type flight struct {
	head        head.Head
	copies      []Pending
	offers      int
	lastCarrier string
}

// SourceOptions is how a relay repeats its offers on a road, but for its room. A calm trip takes up to nine beats.
func SourceOptions(urgent bool) flow.SourceOptions {
	return flow.SourceOptions{Room: math.MaxInt, LeastPatience: beatsPerSecond, MostPatience: 20 * beatsPerSecond, Eager: urgent}
}

// source offers a relay's heads on one road. Only the goroutine that beats uses it.
type source struct {
	congested atomic.Bool

	runner *Runner
	road   int
	flow   *flow.Source[*flight]
	// leaving has this beat's new flights.
	leaving map[head.ID]*flight
	began   time.Time
	// room is the bytes that are left for heads without a receipt.
	room    int
	byLog   map[head.LogID]int
	closed  bool
	offered uint64
	need    uint32
	// nonces has a random key, and turns an offer's number into its nonce.
	nonces   cipher.Block
	verifier receipt.Verifier
}

func (r *Runner) newSource(road, room int) *source {
	var key [16]byte
	_, _ = rand.Read(key[:]) // It never fails.
	s := &source{runner: r, road: road, byLog: map[head.LogID]int{}, room: max(room, leastBytes), nonces: must.Get(aes.NewCipher(key[:]))}
	s.flow = flow.NewSource[*flight](SourceOptions(road == urgent))
	s.flow.Group = func(f *flight) any { return f.head.LogID() }
	s.flow.Wanted = func(f *flight) bool {
		f.copies = slices.DeleteFunc(f.copies, func(p Pending) bool {
			unwanted := p.Wanted != nil && !p.Wanted()
			if unwanted {
				s.charge(p, -1)
			}
			return unwanted
		})
		return len(f.copies) > 0
	}
	r.hops[road][own].OpenFrom(r.env.Self)
	return s
}

func (s *source) nonce(number uint64) (n Nonce) {
	binary.BigEndian.PutUint64(n[:], number)
	s.nonces.Encrypt(n[:], n[:])
	return n
}

func (s *source) charge(p Pending, sign int) {
	s.room -= sign * p.bytes()
	s.byLog[p.Head.LogID()] += sign * p.bytes()
}

func (s *source) hasRoom(log head.LogID) bool { return s.byLog[log] < logShare*s.room }

func (s *source) beat() (offers []*Offer) {
	if closed := s.runner.options.Closed; closed != nil && closed() {
		s.closed = true
		return nil
	}
	if s.closed {
		s.closed = false
		s.flow.Resume()
	}
	s.congested.Store(s.flow.Congested())
	if waiting := s.runner.options.Waiting; waiting != nil && s.road == ordinary {
		s.need = flow.Need(waiting())
	}
	s.leaving, s.began = map[head.ID]*flight{}, time.Now()
	for _, f := range s.flow.Beat(s.next) {
		offers = append(offers, &Offer{Head: f.head.Bytes(), Nonce: s.nonce(s.offered), IsRepeat: f.offers > 0, verified: f.head, came: s.began, flight: f})
		f.offers++
		s.offered++
	}
	s.runner.metrics.offers.Add(float64(len(offers)))
	s.runner.metrics.firstOffers.Add(float64(len(s.leaving)))
	s.leaving = nil
	return offers
}

func (s *source) next() (*flight, bool) {
	for s.room > 0 {
		if time.Since(s.began) > longestDraw {
			s.runner.Wake()
			break
		}
		p, ok := s.runner.options.Backlog(s.road == urgent, s.hasRoom)
		if !ok {
			break
		}
		if p.Head.IsZero() {
			continue
		}
		s.charge(p, 1)
		subject := receipt.SubjectOf(p.Head)
		if f := s.leaving[subject]; f != nil {
			f.copies = append(f.copies, p)
			continue
		}
		s.leaving[subject] = &flight{head: p.Head, copies: []Pending{p}}
		return s.leaving[subject], true
	}
	return nil, false
}

// replied checks receipts on all cores.
func (s *source) replied(replies flow.Replies) {
	receipts := make([]*receipt.Receipt, len(replies.Results))
	s.runner.onAllCores(len(receipts), fewReceipts, func(i int) { receipts[i] = s.check(replies.Results[i]) })
	s.flow.Replied(flow.Replies{Limit: replies.Limit}, nil)
	for i, result := range replies.Results {
		s.flow.Replied(flow.Replies{Results: replies.Results[i : i+1]}, func(f *flight, _ []byte) bool {
			valid := receipts[i] != nil
			if valid && !result.Interim {
				for _, p := range f.copies {
					s.charge(p, -1)
					p.Done(*receipts[i])
				}
			}
			return valid
		})
	}
}

// check returns nil unless the result has a valid receipt.
func (s *source) check(result flow.Result) *receipt.Receipt {
	f, open := s.flow.Offered(result.Offer)
	if !open {
		return nil
	}
	r, err := peer.Parse[*receipt.Receipt](result.Receipt)
	if err != nil || r == nil {
		return nil
	}
	d, n := s.runner.env.Directory.Get(), s.nonce(result.Offer)
	names := func(h head.Head) bool {
		subject := n.Subject(h)
		if result.Interim {
			subject = interimOf(subject)
		}
		return s.verifier.VerifyID(d, subject, *r)
	}
	if names(f.head) {
		return r
	}
	// A hop leaves out a signer that has left the directory since the head was opened.
	if h, err := d.Carried().Open(f.head.Bytes()); err != nil || n.Subject(h) == n.Subject(f.head) || !names(h) {
		return nil
	}
	return r
}
