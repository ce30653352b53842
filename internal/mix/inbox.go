package mix

import (
	"crypto/sha256"

	"keelstone.example/treepollen/head"
)

// One sender's share of the inbox. What does not fit is dropped, and the relay
// that took the head offers it again.
const (
	maxQueuedHeads = 256
	maxQueuedBytes = 128 << 10
)

// delivery is a head from a peer, not yet verified.
type delivery struct {
	sender string
	dealt  bool
	raw    []byte
}

// inbox queues deliveries with a bounded share for each sender.
type inbox struct {
	queued lanes[string, delivery]
	bytes  map[string]int
	total  int
}

func newInbox() inbox { return inbox{bytes: make(map[string]int)} }

func (in *inbox) push(d delivery) bool {
	if len(in.queued.queues[d.sender]) >= maxQueuedHeads || in.bytes[d.sender]+len(d.raw) > maxQueuedBytes {
		return false
	}
	in.bytes[d.sender] += len(d.raw)
	in.total += len(d.raw)
	in.queued.push(d.sender, d)
	return true
}

// take returns up to n deliveries, from the senders in turn.
func (in *inbox) take(n int) (taken []delivery) {
	for len(taken) < n {
		d, ok := in.queued.pop()
		if !ok {
			break
		}
		if in.bytes[d.sender] -= len(d.raw); in.bytes[d.sender] == 0 {
			delete(in.bytes, d.sender)
		}
		in.total -= len(d.raw)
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
