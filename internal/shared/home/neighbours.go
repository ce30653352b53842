package home

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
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

// unfilledKey marks a new disk until its Safe is filled, through any restart.
var unfilledKey = kv.Key(kv.SpaceSafe, []byte{0})

// noteIfNew must come before the relay's Keeper runs, whose mark shows a used disk.
func (s *Safe) noteIfNew() {
	if _, used := s.env.Store.Get(markKey); !used {
		var b kv.Batch
		b.Set(unfilledKey, nil)
		s.env.Store.Write(&b)
	}
}

// Restored reports whether the Safe has its deposits. For a used disk, those of the neighbours that answer will do.
func (s *Safe) Restored() bool { return s.restored.Load() }

// Problem says why the restoring cannot end. It is empty at first, and afterwards.
func (s *Safe) Problem() string {
	needed := s.needed.Load()
	if needed == nil || s.Restored() || time.Since(s.began) < lostAfter {
		return ""
	}
	return "this disk is new, and cannot know that it has its deposits until these relays answer or leave the directory: " + strings.Join(*needed, ", ")
}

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

// restore copies from the neighbours. A new disk goes on until they, or else the homes, have given all.
func (s *Safe) restore(ctx context.Context) {
	var gave sync.Map
	for {
		d := s.env.Directory.Get()
		silent := s.copyFromNeighbours(ctx, d, &gave)
		if _, isNew := s.env.Store.Get(unfilledKey); !isNew {
			break
		}
		if len(silent) <= d.Sizing().F || s.fillWithout(ctx, d, len(silent)) {
			var b kv.Batch
			b.Delete(unfilledKey)
			s.env.Store.WriteSync(&b)
			break
		}
		if s.needed.Store(&silent); !clock.Sleep(ctx, probePause) {
			return
		}
	}
	s.restored.Store(true)
}

// fillWithout has the homes stand in for some silent neighbours, and reports whether that is enough.
// If those may be all the other keepers of an arc, it leaves room for their deposits.
func (s *Safe) fillWithout(ctx context.Context, d *directory.Directory, silent int) bool {
	arcs := min(safesFor(d), len(d.Relays()))
	if silent < arcs-1 {
		return s.refill(ctx, d, arcs, s.hasRoom)
	}
	allFit := true
	return s.refill(ctx, d, arcs, func(log head.LogID, size int64) bool {
		fits := s.hasSpareRoom(log, size)
		allFit = allFit && fits
		return fits
	}) && allFit
}

// copyFromNeighbours copies from the relays that share an arc with this one, and names those that have yet to give all.
func (s *Safe) copyFromNeighbours(ctx context.Context, d *directory.Directory, gave *sync.Map) (silent []string) {
	var copying sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	ring, reach := d.After(s.env.Self, directory.Relay), safesFor(d)-1
	hasGiven := func(name string) bool { under, _ := gave.Load(name); return under == d }
	spans, done := s.ownSpans(d), make(chan struct{}, len(ring))
	for i, node := range ring {
		if (i < reach || i >= len(ring)-reach) && !hasGiven(node.Name) {
			silent = append(silent, node.Name)
			copying.Go(func() {
				if s.copyFrom(ctx, node.Name, spans) {
					gave.Store(node.Name, d)
				}
				done <- struct{}{}
			})
		}
	}
	patience := time.NewTimer(lostAfter)
	defer patience.Stop()
	for late, spared := len(silent), 0; late > spared; {
		select {
		case <-done:
			late--
		case <-patience.C: // So few may be liars that are never done. The others have the same deposits.
			spared = d.Sizing().F
		}
	}
	stop()
	copying.Wait()
	return slices.DeleteFunc(silent, hasGiven)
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

// copyFrom reports whether it got all. It gives up on a neighbour that has not answered for callLimit.
func (s *Safe) copyFrom(ctx context.Context, neighbour string, spans []span) bool {
	answered := time.Now()
	for _, rest := range spans {
		for len(rest.From) > 0 && ctx.Err() == nil {
			call, cancel := context.WithTimeout(ctx, callLimit)
			page, err := inSafe.Call(call, s.env.Net, neighbour, rest)
			if cancel(); err == nil {
				_, _ = s.take(page.Heads, s.hasRoomAgain) // One whose key is unlisted comes from the homes, with a later directory.
				rest.From, answered = page.Next, time.Now()
			} else if time.Since(answered) >= callLimit || !clock.Sleep(ctx, retryPause) {
				return false
			}
		}
	}
	return ctx.Err() == nil
}
