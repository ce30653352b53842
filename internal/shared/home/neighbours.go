package home

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
const inSafe peer.Method[span, deposited] = "home.safe"

// unfilledKey marks a disk that is new, or has new arcs, until its Safe is filled, through any restart.
var unfilledKey = kv.Key(kv.SpaceSafe, []byte{0})

// readsPerLook is how many deposits a neighbour reads for one unit of its share. They lie in order, so they cost little.
const readsPerLook = 16

// relaysAtOnce bounds the connections for a walk along the whole ring.
const relaysAtOnce = 32

func (s *Safe) noteUnfilled() {
	var b kv.Batch
	b.Set(unfilledKey, nil)
	s.env.Store.Write(&b)
}

// filling is one restoring of a Safe.
type filling struct {
	under *directory.Directory
	move
	gave sync.Map
	// hollow has the neighbours that gave while they were unfilled themselves.
	hollow sync.Map
	// unlisted is set if a neighbour has deposits that a later directory may verify.
	unlisted atomic.Bool
}

// mayHaveJoined reports whether this relay may be one of many that have joined side by side, with nothing to give each other.
func (f *filling) mayHaveJoined() bool {
	count := 0
	for range f.hollow.Range {
		count++
	}
	return !f.near && f.under.Serial() > 1 && count > f.under.Sizing().F
}

func (f *filling) serves(d *directory.Directory) bool {
	return f != nil && (f.under == d || !f.unlisted.Load() && hasSameRelays(f.under, d))
}

// Restored reports whether the Safe has its deposits. After a plain restart, those of the neighbours that answer will do.
func (s *Safe) Restored() bool { return s.filled.Load().serves(s.env.Directory.Get()) }

// Problem says why the restoring cannot end. It is empty at first, and afterwards.
func (s *Safe) Problem() string {
	needed := s.needed.Load()
	if needed == nil {
		return ""
	}
	return "this relay cannot know that it has its deposits until these relays answer or leave the directory: " + strings.Join((*needed)[:min(len(*needed), maxWalk)], ", ")
}

func (s *Safe) scanSpan(wanted span, visit func(place, raw []byte) bool) {
	s.scan(kv.Key(kv.SpaceSafe, wanted.From), func(key feed.Key, raw []byte) bool {
		place := safeKey(key)[1:]
		return (len(wanted.To) == 0 || slices.Compare(place, wanted.To) < 0) && visit(place, raw)
	})
}

func (s *Safe) serveInSafe(ctx context.Context, from string, wanted span) (page deposited, err error) {
	if node, _ := s.env.Directory.Get().Node(from); node.Role != directory.Relay {
		return page, errors.New("home: only relays copy a safe")
	}
	_, page.Unfilled = s.env.Store.Get(unfilledKey)
	size := 0
	s.scanSpan(wanted, func(place, raw []byte) bool {
		if len(page.Heads) == namesAtOnce || size >= maxTransfer {
			page.Next = place
			return false
		}
		page.Heads, size = append(page.Heads, slices.Clone(raw)), size+len(raw)
		return true
	})
	return page, s.shares.Wait(ctx, from, max(len(page.Heads)/readsPerLook, 1))
}

// stayRestored restores the Safe at the start, and for each directory that gives it other deposits.
func (s *Safe) stayRestored(ctx context.Context) {
	for first := s.env.Directory.Get(); ctx.Err() == nil; {
		changed, d, last := s.env.Directory.Changed(), s.env.Directory.Get(), s.filled.Load()
		if last.serves(d) {
			clock.SleepOrWake(ctx, time.Hour, changed)
			continue
		}
		f := &filling{under: d, move: s.moveTo(d, first)}
		if last != nil || f.moved {
			s.noteUnfilled()
		}
		if s.restore(ctx, f) {
			s.noteFilled(d)
			s.filled.Store(f)
		}
	}
}

// restore copies from the neighbours. An unfilled disk goes on until they, or else the homes, have
// given all. It gives up if the directory changes.
func (s *Safe) restore(ctx context.Context, f *filling) bool {
	defer s.needed.Store(nil)
	for d, began := f.under, time.Now(); d == s.env.Directory.Get(); {
		silent := s.copyFromEach(ctx, f, f.neighbours(s.env.Self))
		if _, unfilled := s.env.Store.Get(unfilledKey); !unfilled {
			return true
		}
		enough := len(silent) <= d.Sizing().F
		switch {
		case f.mayHaveJoined() || f.moved && !f.near:
			enough, silent = s.fillFromAfar(ctx, f, silent, began)
		case !enough:
			enough = s.fillWithout(ctx, f, len(silent))
		}
		if enough {
			return true
		}
		if time.Since(began) >= lostAfter && len(silent) > 0 {
			s.needed.Store(&silent)
		}
		if !clock.Sleep(ctx, probePause) {
			break
		}
	}
	return false
}

// fillFromAfar is for a Safe whose arcs' former keepers may be anywhere on the ring. It needs the homes, or
// all but two of the relays: then one that gives is an honest keeper. It names those that it still needs.
func (s *Safe) fillFromAfar(ctx context.Context, f *filling, silentNeighbours []string, began time.Time) (enough bool, silent []string) {
	silent, neighboursGave := silentNeighbours, len(silentNeighbours) <= f.under.Sizing().F
	askAll := func() {
		// Liars may never be done. Honest relays with many deposits get longer in each round.
		ctx, cancel := context.WithTimeout(ctx, max(lostAfter, time.Since(began)))
		defer cancel()
		silent = s.copyFromEach(peer.Brief(ctx), f, f.under.After(s.env.Self, directory.Relay))
	}
	// The homes take long, but only they have the deposits whose keepers were all removed.
	walked := neighboursGave && f.wasFilled && f.left < Copies
	if walked {
		if askAll(); f.left+len(silent) < Copies {
			return true, nil
		}
	}
	if s.fillWithout(ctx, f, len(silentNeighbours)) {
		return true, nil
	}
	// A new network looks like many that have joined, and its auditors are about to answer.
	if len(silentNeighbours) >= Copies || !f.moved && time.Since(began) < lostAfter {
		return false, silent
	}
	if !walked {
		askAll()
	}
	return neighboursGave && len(silent) < Copies, silent
}

// fillWithout has the homes stand in for some silent neighbours, and reports whether that is enough.
// If those may be all the other keepers of an arc, it leaves room for their deposits.
func (s *Safe) fillWithout(ctx context.Context, f *filling, silent int) bool {
	d, arcs := f.under, keepersFor(f.under)
	if silent < arcs-1 || f.grown && silent < arcs {
		return s.refill(ctx, d, arcs, s.hasRoom)
	}
	allFit := true
	return s.refill(ctx, d, arcs, func(log head.LogID, size int64) bool {
		fits := s.hasSpareRoom(log, size)
		allFit = allFit && fits
		return fits
	}) && allFit
}

// neighbours lists the relays that share an arc with this one, or did before a small change.
func (f *filling) neighbours(self string) []directory.Node {
	ring, reach := f.under.After(self, directory.Relay), safesFor(f.under)-1
	if f.moved {
		reach += maxShift
	}
	if len(ring) <= 2*reach {
		return ring
	}
	return slices.Concat(ring[:reach], ring[len(ring)-reach:])
}

// copyFromEach copies from some relays, and names those that have yet to give all, unless they have just joined.
func (s *Safe) copyFromEach(ctx context.Context, f *filling, relays []directory.Node) (silent []string) {
	var copying sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	d := f.under
	hasGiven := func(name string) bool { _, has := f.gave.Load(name); return has }
	spans, done, turns := s.ownSpans(d), make(chan struct{}, len(relays)), make(chan struct{}, relaysAtOnce)
	for _, node := range relays {
		if !hasGiven(node.Name) {
			silent = append(silent, node.Name)
			copying.Go(func() {
				turns <- struct{}{}
				if s.copyFrom(ctx, f, node.Name, spans) {
					f.gave.Store(node.Name, true)
				}
				done <- <-turns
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
	return slices.DeleteFunc(silent, func(name string) bool { return hasGiven(name) || slices.Contains(f.joined, name) })
}

// ownSpans has the spots whose deposits come to this relay while all are up.
func (s *Safe) ownSpans(d *directory.Directory) []span {
	relays := len(d.Relays())
	self := slices.IndexFunc(d.Relays(), func(n directory.Node) bool { return n.Name == s.env.Self })
	if self < 0 {
		return nil
	}
	first, arcs := self+1-keepersFor(d), func(first, last int) span {
		return spanOf(arcStart(first, relays), lastSpot(last, relays))
	}
	if first >= 0 {
		return []span{arcs(first, self)}
	}
	return []span{arcs(0, self), arcs(relays+first, relays-1)}
}

// lacking leaves out the heads of a page that the Safe has, which are nearly all after a plain restart.
func (s *Safe) lacking(page deposited, asked span) [][]byte {
	end, lacked := page.Next, map[string]bool{}
	if len(end) == 0 {
		end = asked.To
	}
	for _, raw := range page.Heads {
		lacked[string(raw)] = true
	}
	s.scanSpan(span{From: asked.From, To: end}, func(_, raw []byte) bool {
		delete(lacked, string(raw))
		return len(lacked) > 0
	})
	return slices.DeleteFunc(page.Heads, func(raw []byte) bool { return !lacked[string(raw)] })
}

// copyFrom reports whether it got all. It gives up on a neighbour that has not answered for callLimit.
func (s *Safe) copyFrom(ctx context.Context, f *filling, neighbour string, spans []span) bool {
	answered := time.Now()
	for _, rest := range spans {
		for len(rest.From) > 0 && ctx.Err() == nil {
			call, cancel := context.WithTimeout(ctx, callLimit)
			page, err := inSafe.Call(call, s.env.Net, neighbour, rest)
			if cancel(); err == nil {
				if page.Unfilled {
					f.hollow.Store(neighbour, true)
				}
				if _, err := s.take(s.lacking(page, rest), s.hasRoomAgain); err != nil {
					f.unlisted.Store(true)
				}
				rest.From, answered = page.Next, time.Now()
			} else if time.Since(answered) >= callLimit || !clock.Sleep(ctx, retryPause) {
				return false
			}
		}
	}
	return ctx.Err() == nil
}
