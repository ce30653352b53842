package home

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
)

// After a start a Safe first copies from its neighbours. Homes cannot tell which of their heads
// were deposited, and the others could take all the room.

// inSafe gives a relay the deposits that another has of some spots.
const inSafe peer.Method[span, deposited] = "home.safe/1"

// Restored reports whether the Safe has its deposits from the neighbours that answer.
func (s *Safe) Restored() bool { return s.restored.Load() }

func (s *Safe) serveInSafe(ctx context.Context, from string, wanted span) (page deposited, err error) {
	if node, _ := s.env.Directory.Get().Node(from); node.Role != directory.Relay {
		return page, errors.New("home: only relays copy a safe")
	}
	size := 0
	s.scan(kv.Key(kv.SpaceSafe, wanted.From), func(key feed.Key, raw []byte) bool {
		place := safeKey(key)[1:]
		if len(wanted.To) > 0 && slices.Compare(place, wanted.To) >= 0 {
			return false
		}
		if len(page.Heads) == namesAtOnce || size >= maxTransfer {
			page.Next = place
			return false
		}
		page.Heads, size = append(page.Heads, slices.Clone(raw)), size+len(raw)
		return true
	})
	return page, s.shares.Wait(ctx, from, max(len(page.Heads), 1))
}

// restore copies from all the relays that share an arc with this one.
func (s *Safe) restore(ctx context.Context) {
	defer s.restored.Store(true)
	var copying sync.WaitGroup
	defer copying.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	d := s.env.Directory.Get()
	ring, reach := d.After(s.env.Self, directory.Relay), safesFor(d)-1
	spans, late, done := s.ownSpans(d), 0, make(chan struct{}, len(ring))
	for i, node := range ring {
		if i < reach || i >= len(ring)-reach {
			late++
			copying.Go(func() {
				s.copyFrom(ctx, node.Name, spans)
				done <- struct{}{}
			})
		}
	}
	patience := time.NewTimer(lostAfter)
	defer patience.Stop()
	for spared := 0; late > spared; {
		select {
		case <-done:
			late--
		case <-patience.C: // So few may be liars that are never done. The others have the same deposits.
			spared = d.Sizing().F
		}
	}
}

// ownSpans has the spots whose deposits come to this relay while all are up.
func (s *Safe) ownSpans(d *directory.Directory) []span {
	relays := len(d.Relays())
	self := slices.IndexFunc(d.Relays(), func(n directory.Node) bool { return n.Name == s.env.Self })
	if self < 0 {
		return nil
	}
	first, arcs := self+1-min(safesFor(d), relays), func(first, last int) span {
		return spanOf(arcStart(first, relays), lastSpot(last, relays))
	}
	if first >= 0 {
		return []span{arcs(first, self)}
	}
	return []span{arcs(0, self), arcs(relays+first, relays-1)}
}

// copyFrom gives up on a neighbour that has not answered for callLimit.
func (s *Safe) copyFrom(ctx context.Context, neighbour string, spans []span) {
	answered := time.Now()
	for _, rest := range spans {
		for len(rest.From) > 0 && ctx.Err() == nil {
			call, cancel := context.WithTimeout(ctx, callLimit)
			page, err := inSafe.Call(call, s.env.Net, neighbour, rest)
			if cancel(); err == nil {
				_, _ = s.take(page.Heads, s.hasRoomAgain) // One whose key is unlisted comes from the homes, with a later directory.
				rest.From, answered = page.Next, time.Now()
			} else if time.Since(answered) >= callLimit || !clock.Sleep(ctx, retryPause) {
				return
			}
		}
	}
}
