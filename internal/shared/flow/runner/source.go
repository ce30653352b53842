package runner

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// flightBytes is what a pending head takes beside its own bytes.
const flightBytes = 512

// Pending is one of a relay's own heads. Its functions hold up the beat, so they must not wait.
type Pending struct {
	Head head.Head
	// Done is called once, with a verified receipt that was signed after Backlog returned the head.
	Done func(receipt.Receipt)
	// Wanted, if set, is asked before the head is offered again. After a false, Done is never called.
	Wanted func() bool
}

func (p *Pending) bytes() int { return len(p.Head.Bytes()) + flightBytes }

// source offers a relay's heads on one road. Only the goroutine that beats uses it.
type source struct {
	runner *Runner
	road   int
	flow   *flow.Source[*Pending]
	// room is the bytes that are left for heads without a receipt.
	room    int
	offered uint64
	// nonces has a random key, and turns an offer's number into its nonce.
	nonces   cipher.Block
	verifier receipt.Verifier
}

func (r *Runner) newSource(road, room int) *source {
	var key [16]byte
	_, _ = rand.Read(key[:]) // It never fails.
	s := &source{runner: r, road: road, room: max(room, leastBytes), nonces: must.Get(aes.NewCipher(key[:]))}
	// A calm trip takes up to ten beats.
	s.flow = flow.NewSource[*Pending](flow.SourceOptions{
		Room: s.room / flightBytes, LeastPatience: 15, MostPatience: 200, Eager: road == urgent,
	})
	s.flow.Wanted = func(p *Pending) bool {
		wanted := p.Wanted == nil || p.Wanted()
		if !wanted {
			s.room += p.bytes()
		}
		return wanted
	}
	r.hops[road][own].OpenFrom(r.env.Self)
	return s
}

func (s *source) nonce(number uint64) (n nonce) {
	binary.BigEndian.PutUint64(n[:], number)
	s.nonces.Encrypt(n[:], n[:])
	return n
}

func (s *source) beat() (offers []*offer) {
	for _, p := range s.flow.Beat(s.next) {
		offers = append(offers, &offer{Head: p.Head.Bytes(), Nonce: s.nonce(s.offered), verified: p.Head})
		s.offered++
	}
	return offers
}

func (s *source) next() (*Pending, bool) {
	if s.room <= 0 {
		return nil, false
	}
	p, ok := s.runner.options.Backlog(s.road == urgent)
	if ok {
		s.room -= p.bytes()
	}
	return &p, ok
}

// replied checks receipts on all cores.
func (s *source) replied(replies flow.Replies) {
	type checked struct {
		flow.Result
		receipt receipt.Receipt
		valid   bool
	}
	results := make([]checked, len(replies.Results))
	for i, result := range replies.Results {
		results[i].Result = result
	}
	var checking sync.WaitGroup
	for some := range slices.Chunk(results, len(results)/s.runner.options.Cores+1) {
		checking.Go(func() {
			var pacer clock.Pacer
			for i := range some {
				some[i].receipt, some[i].valid = s.check(some[i].Result)
				pacer.Pace()
			}
		})
	}
	checking.Wait()
	s.flow.Replied(flow.Replies{Limit: replies.Limit}, nil)
	for _, c := range results {
		s.flow.Replied(flow.Replies{Results: []flow.Result{c.Result}}, func(p *Pending, _ []byte) bool {
			if c.valid {
				s.room += p.bytes()
				p.Done(c.receipt)
			}
			return c.valid
		})
	}
}

func (s *source) check(result flow.Result) (r receipt.Receipt, valid bool) {
	p, open := s.flow.Offered(result.Offer)
	if !open {
		return r, false
	}
	r, err := peer.Decode[receipt.Receipt](result.Receipt)
	if err != nil {
		return r, false
	}
	d, n := s.runner.env.Directory.Get(), s.nonce(result.Offer)
	if s.verifier.VerifyID(d, n.subject(p.Head), r) {
		return r, true
	}
	// A hop leaves out a signer that has left the directory since the head was opened.
	h, err := d.Logs().Open(p.Head.Bytes())
	return r, err == nil && n.subject(h) != n.subject(p.Head) && s.verifier.VerifyID(d, n.subject(h), r)
}
