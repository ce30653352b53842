package observe

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// A verdict costs a request, so a sweep asks each auditor for this many of the
// watched heads, and for as many others.
const verdictsAsked = 100

// drain reads a relay's feed to its end, since a head that must not be there may have come last.
func (w *watcher) drain(ctx context.Context) {
	w.polling.Lock()
	defer w.polling.Unlock()
	// One slow answer must not hide the rest. A relay that fails twice is taken to be down.
	for range 2 {
		if w.readFeed(ctx, func(page) bool { return true }) == nil {
			return
		}
	}
}

// sweep lists all that an auditor holds. If any answer is missing it records
// no final list, because a gap would look like a loss.
func (w *watcher) sweep(ctx context.Context, watched []string) {
	w.polling.Lock()
	defer w.polling.Unlock()
	w.pollStatus(ctx)
	var adding sync.Mutex
	holds := map[record.Ref]bool{}
	list := func(via record.Via, path string, query url.Values) bool {
		_, err := w.pages(ctx, path, query, "", func(p page) bool {
			if via != record.ViaRate {
				p = w.thinned(p)
			}
			w.noteHeads(via, p)
			adding.Lock()
			defer adding.Unlock()
			for _, h := range p.Heads {
				holds[w.record.Ref([]byte(h.Checkpoint))] = true
			}
			return true
		})
		return err == nil
	}
	complete := list(record.ViaFeed, "/v1/feed", url.Values{})
	complete = complete && eachPlace(w.toAskAbout(watched, holds), func(origin, size string) bool {
		return list(record.ViaHeads, "/v1/heads", url.Values{"origin": {origin}, "size": {size}})
	})
	if complete {
		w.noteGone(holds)
	}
	var evidence []record.Ref
	for origin, log := range w.logs {
		_, err := w.pages(ctx, "/v1/forks", url.Values{"origin": {origin}}, "", func(p page) bool {
			w.noteForks(p)
			for _, piece := range p.Forks {
				evidence = append(evidence, w.record.Ref(piece))
			}
			return true
		})
		complete = complete && err == nil
		if log.status.OverBudget {
			complete = complete && list(record.ViaRate, "/v1/rate", url.Values{"origin": {origin}})
		}
	}
	if complete {
		now := time.Now()
		w.record.Sighting(record.Sighting{Node: w.node.Name, At: now, Via: record.ViaHeads, Refs: slices.Collect(maps.Keys(holds)), Final: true})
		w.record.Sighting(record.Sighting{Node: w.node.Name, At: now, Via: record.ViaForks, Refs: evidence, Final: true})
	}
}

// noteGone tells the finder of the heads that were unresolved on this feed, and that the auditor no longer shows.
func (w *watcher) noteGone(holds map[record.Ref]bool) {
	var places []string
	w.mu.Lock()
	for ref := range w.seen[way{record.ViaFeed, "unresolved"}] {
		if !holds[ref] {
			places = append(places, w.places[ref])
		}
	}
	w.mu.Unlock()
	w.finder.noteGone(places...)
}

// eachPlace asks about a few places at once, since each question may go on to other auditors.
func eachPlace(places []string, ask func(origin, size string) bool) bool {
	var failed atomic.Bool
	all := newPool(8)
	for _, place := range places {
		all.start(func() {
			if origin, size, _ := strings.Cut(place, "\n"); !failed.Load() && !ask(origin, size) {
				failed.Store(true)
			}
		})
	}
	all.Wait()
	return !failed.Load()
}

// toAskAbout picks the watched heads, a sample of the others, and every head
// that has left the feed, since the auditor may hold it all the same.
func (w *watcher) toAskAbout(watched []string, onFeed map[record.Ref]bool) (places []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for way, refs := range w.seen {
		for ref := range refs {
			if way.via == record.ViaFeed && (!onFeed[ref] || len(places) < verdictsAsked) {
				places = append(places, w.places[ref])
			}
		}
	}
	return append(places, watched[:min(len(watched), verdictsAsked)]...)
}
