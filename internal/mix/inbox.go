package mix

import (
	"crypto/sha256"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/fair"
)

// One sender's share of the inbox. What does not fit is dropped, and the relay
// that took the head offers it again.
const (
	maxQueuedHeads = 256
	maxQueuedBytes = 128 << 10
)

// delivery is a head from a peer, not yet verified.
type delivery struct {
	sender string // Empty for this relay itself.
	dealt  bool
	stuck  bool
	raw    []byte
}

// inbox queues deliveries with a bounded share for each sender.
type inbox struct{ queued fair.Queue[string, delivery] }

// pushAll queues a delivery like d for each head.
func (in *inbox) pushAll(d delivery, heads [][]byte) error {
	for _, d.raw = range heads {
		if len(d.raw) == 0 || len(d.raw) > head.MaxSize {
			return errBadLength
		}
		if count, bytes := in.queued.Of(d.sender); count >= maxQueuedHeads || bytes+len(d.raw) > maxQueuedBytes {
			return errOverShare
		}
		in.queued.Push(d.sender, d, len(d.raw))
	}
	return nil
}

// take returns up to n deliveries, from the senders in turn.
func (in *inbox) take(n int) (taken []delivery) {
	for len(taken) < n {
		d, ok := in.queued.Pop()
		if !ok {
			break
		}
		taken = append(taken, d)
	}
	return taken
}

const maxVerified = 512

// verified remembers the heads that peers sent lately, because many relays
// send the same one. It never holds this relay's pending heads, so the time
// that a check takes says nothing about them.
type verified map[[sha256.Size]byte]head.Head

func (v verified) open(raw []byte, open func([]byte) (head.Head, error)) (head.Head, error) {
	sum := sha256.Sum256(raw)
	if h, ok := v[sum]; ok {
		return h, nil
	}
	h, err := open(raw)
	if err != nil {
		return h, err
	}
	if len(v) >= maxVerified {
		clear(v)
	}
	v[sum] = h
	return h, nil
}
