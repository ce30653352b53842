package hostile

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// spoilReceipts carries heads up faithfully, and tampers with every receipt on the way back.
func (r *Relay) spoilReceipts() {
	var mu sync.Mutex
	var last *receipt.Receipt
	swap := func(genuine *receipt.Receipt) (earlier *receipt.Receipt) {
		mu.Lock()
		defer mu.Unlock()
		earlier, last = last, genuine
		return earlier
	}
	for _, method := range relayHops {
		intercept(r, method, func(ctx context.Context, c call[hop.Part, hop.Reply]) (hop.Reply, error) {
			reply, err := c.honest(ctx, c.request)
			results := reply.Results
			reply.Results = nil
			for _, result := range results {
				if result.Receipt == nil {
					continue // not even word of a failure goes back
				}
				switch earlier := swap(result.Receipt); rand.IntN(4) {
				case 0:
					continue
				case 1:
					result.Receipt = earlier
				case 2:
					result.Receipt = r.altered(*result.Receipt)
				}
				reply.Results = append(reply.Results, result)
			}
			// The genuine ones come late, but not so late that the caller hangs up.
			if len(results) > 0 {
				clock.Sleep(ctx, rand.N(1400*time.Millisecond))
			}
			return reply, err
		})
	}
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
func (r *Relay) ownReceipt(note []byte) *receipt.Receipt {
	d := r.env.Directory.Get()
	h, err := d.Logs().Open(note)
	if err != nil {
		return nil
	}
	signer := r.env.Self
	if auditor, ok := pick(d.Auditors()); ok && rand.IntN(2) == 0 {
		signer = auditor.Name
	}
	return &receipt.Issue(signer, r.env.Key, []receipt.Finding{{Head: receipt.SubjectOf(h)}})[0]
}
