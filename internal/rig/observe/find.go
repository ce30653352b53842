package observe

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

const (
	lookupsAtOnce = 48
	firstLookup   = 500 * time.Millisecond
	// lastOpinions is how many auditors the sweep asks for each head.
	lastOpinions = 2
)

// A finder looks for acknowledged heads through auditors drawn at random. Most are on no feed: only
// their homes have them, and the finder does not know which those are.
type finder struct {
	auditors       []*watcher
	awaitsVerdicts bool
	window         time.Duration

	mu     sync.Mutex
	sought map[string]*quarry // by note
	gone   map[string]bool    // the places of heads that the sweep missed, and that may have had no proof
}

type quarry struct {
	note        []byte
	since, next time.Time
	found, busy bool
	proven      bool
	// absent is when the last look-up began that got the answer no.
	absent    time.Time
	unwatched time.Duration
}

func (q *quarry) noteAbsent(asked time.Time) {
	q.unwatched, q.absent = max(q.unwatched, time.Since(q.absent)), asked
}

// Find has the observer look for a head until an auditor shows it, and again in the sweep.
func (o *Observer) Find(note []byte) {
	f := &o.finder
	f.mu.Lock()
	defer f.mu.Unlock()
	if now := time.Now(); !o.isVictim(note) && f.sought[string(note)] == nil {
		f.sought[string(note)] = &quarry{note: note, since: now, absent: now, next: now.Add(firstLookup)}
	}
}

// isVictim keeps forks out of the search: an auditor that only finds one at its homes does not hold it.
func (o *Observer) isVictim(note []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.victims[signedPart(string(note))]
}

func (f *finder) run(ctx context.Context) {
	lookups := newPool(lookupsAtOnce)
	for len(f.auditors) > 0 && sleepUntil(ctx, time.Now().Add(firstLookup/2)) {
		for _, q := range f.take(func(q *quarry) bool { return !q.found && !q.busy && q.next.Before(time.Now()) }) {
			lookups.start(func() {
				shown := f.ask(ctx, q)
				f.mu.Lock()
				defer f.mu.Unlock()
				// The gaps grow, so that heads which wait for a crowd do not become a load of their own.
				gap := max(2*firstLookup, time.Since(q.since)/4)
				if f.window > 0 {
					gap = min(gap, f.window/4)
				}
				awaited := f.awaitsVerdicts && shown != nil && shown.Verdict == "unresolved"
				if awaited {
					gap = time.Since(q.since) / 20
				}
				q.proven = shown != nil && shown.Verdict == "consistent"
				q.found, q.busy, q.next = shown != nil && !awaited, false, time.Now().Add(gap)
			})
		}
	}
	lookups.Wait()
}

// ask goes on to other auditors while those that it draws are down.
func (f *finder) ask(ctx context.Context, q *quarry) *listed {
	const tries = 5
	for _, i := range rand.Perm(len(f.auditors))[:min(tries, len(f.auditors))] {
		if shown, err := f.auditors[i].lookUp(ctx, q, false); err == nil {
			return shown
		}
	}
	return nil
}

func (f *finder) take(due func(*quarry) bool) (taken []*quarry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, q := range f.sought {
		if due(q) {
			q.busy, taken = true, append(taken, q)
		}
	}
	return taken
}

// sweep passes by an auditor that has failed to answer, since one that hangs would take all its time.
func (f *finder) sweep(ctx context.Context) {
	var mute sync.Map
	lookups := newPool(2 * lookupsAtOnce)
	for _, q := range f.take(func(*quarry) bool { return true }) {
		lookups.start(func() {
			order, answers := rand.Perm(len(f.auditors)), 0
			var first, last []int
			for _, i := range order {
				if _, failed := mute.Load(i); failed {
					last = append(last, i)
				} else {
					first = append(first, i)
				}
			}
			for n, i := range slices.Concat(first, last) {
				if answers == lastOpinions || answers > 0 && n >= len(first) {
					break
				}
				if shown, err := f.auditors[i].lookUp(ctx, q, true); err == nil {
					if answers++; shown == nil && !q.proven {
						f.noteGone(placeOf(q.note))
					}
				} else {
					mute.Store(i, true)
				}
			}
		})
	}
	lookups.Wait()
}

func (f *finder) noteGone(places ...string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, place := range places {
		f.gone[place] = true
	}
}

// askForRoots tells a folded head from a lost one, after the sweep. Only its homes need to have the root, so every auditor is asked.
func (f *finder) askForRoots(ctx context.Context) {
	places := slices.Collect(maps.Keys(f.gone))
	var all sync.WaitGroup
	for _, w := range f.auditors {
		all.Go(func() {
			eachPlace(places, func(origin, size string) bool { return w.askForRoot(ctx, origin, size) == nil })
		})
	}
	all.Wait()
}

func (w *watcher) askForRoot(ctx context.Context, origin, digits string) error {
	_, err := w.pages(ctx, "/v1/heads", url.Values{"origin": {origin}, "size": {digits}}, "", func(p page) bool {
		if size, err := strconv.ParseUint(digits, 10, 64); err == nil && len(p.Root) > 0 {
			w.record.Root(record.Root{Node: w.node.Name, Origin: origin, Size: size, Hash: p.Root})
		}
		return false
	})
	return err
}

// lookUp asks the auditor for the heads of a note's size, and records whether that head is one.
func (w *watcher) lookUp(ctx context.Context, q *quarry, final bool) (shown *listed, err error) {
	note := q.note
	origin, size, _ := strings.Cut(placeOf(note), "\n")
	asked, found, partial := time.Now(), false, false
	_, err = w.pages(ctx, "/v1/heads", url.Values{"origin": {origin}, "size": {size}}, "", func(p page) bool {
		p.Heads = slices.DeleteFunc(p.Heads, func(h listed) bool { return signedPart(h.Checkpoint) != signedPart(string(note)) })
		w.noteHeads(record.ViaHeads, p)
		if found, partial = len(p.Heads) > 0, p.Partial; found {
			shown = &p.Heads[0]
		}
		return !found
	})
	if err == nil && partial && !found {
		err = errRefused
	}
	if err == nil && !found && !q.found {
		q.noteAbsent(asked)
	}
	if err == nil && final {
		w.record.Lookup(record.Lookup{Node: w.node.Name, Head: w.record.Ref(note), Asked: asked, Found: found, Unwatched: q.unwatched})
	}
	return shown, err
}

// signedPart is what the log signed: the text, and for a CT log the time in its signature. The
// signature itself is no part of it, since nodes pass on an ECDSA one in its canonical form.
func signedPart(note string) string {
	const ed25519Length, idAndTime = 92, 16 // in base64
	text, signatures, _ := strings.Cut(note, "\n\n")
	if fields := strings.Fields(signatures); len(fields) > 2 && len(fields[2]) > ed25519Length {
		return text + "\n\n" + fields[2][:idAndTime]
	}
	return text
}
