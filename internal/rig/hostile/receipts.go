package hostile

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// spoilReceipts carries heads up faithfully, and tampers with every receipt on the way back.
func (r *Relay) spoilReceipts() {
	var last atomic.Pointer[[]byte]
	spoil := func(p *runner.Part) {
		results := p.Results
		p.Results = nil
		for _, result := range results {
			encoded := result.Receipt
			genuine, err := peer.Decode[receipt.Receipt](encoded)
			if err != nil {
				continue // not even word of a failure goes back
			}
			switch earlier := cmp.Or(last.Swap(&encoded), new([]byte)); rand.IntN(4) {
			case 0:
				continue
			case 1:
				result.Receipt = *earlier
			case 2:
				result.Receipt = peer.Encode(r.altered(genuine))
			}
			p.Results = append(p.Results, result)
		}
	}
	r.onRoad(func(s *peer.Stream, honest peer.Accept) (peer.Receive, error) {
		s.Filter(func(message []byte) []byte {
			hadResults := false
			message = frames.Edit(message, func(_ frames.Lane, p *runner.Part) {
				hadResults = hadResults || len(p.Results) > 0
				spoil(p)
			})
			if hadResults { // The genuine ones come late.
				clock.Sleep(s.Context(), rand.N(1400*time.Millisecond))
			}
			return message
		})
		return honest(s)
	})
}

// altered changes one thing that a receipt's signature covers, or the signature.
func (r *Relay) altered(genuine receipt.Receipt) *receipt.Receipt {
	switch rand.IntN(4) {
	case 0:
		genuine.Held = !genuine.Held
	case 1:
		accusation, _ := r.accuse()
		genuine.Evidence = slices.Concat(accusation.Body, []byte(" "))
	case 2:
		genuine.Bridge, genuine.Salt[0] = nil, ^genuine.Salt[0]
	default:
		genuine.Signature = slices.Clone(genuine.Signature)
		genuine.Signature[0] ^= 1
	}
	return &genuine
}

// ownReceipt is right in all but its key, which is the relay's.
func (r *Relay) ownReceipt(offer *runner.Offer) []byte {
	d := r.env.Directory.Get()
	h, err := d.Logs().Open(offer.Head)
	if err != nil {
		return nil
	}
	signer := r.env.Self
	if auditor, ok := pick(d.Auditors()); ok && rand.IntN(2) == 0 {
		signer = auditor.Name
	}
	return peer.Encode(receipt.Issue(signer, r.env.Key, []receipt.Finding{{Head: offer.Nonce.Subject(h)}})[0])
}
