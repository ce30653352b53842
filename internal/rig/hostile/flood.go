package hostile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/custody"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/peer"
)

const (
	// A message has as many heads as every channel takes at once, or a tenth of a second's worth.
	maxBatch        = 256
	batchesInSecond = 10
	// shutPause is the time between two tries of a channel that is cut off.
	shutPause = 250 * time.Millisecond
	sendLimit = 5 * time.Second
	// listedBatches is how much a flood adds to a page of a list.
	listedBatches = 4
)

// A shot is a head, valid or not, and the feed key under which it is offered. A real head has none until keyed.
type shot struct {
	note []byte
	key  feed.Key
}

// A flood is one rate of heads, which the channels to all its targets share. A head counts once a
// target has answered for it, if only with a refusal, so a channel that is cut off leaves its part
// to the others.
type flood struct {
	*Relay
	next      func() (shot, bool)
	perSecond float64
	batch     int
	// feed has the same rate again, for whoever reads the relay's feed: a feed cannot be aimed.
	feed *flood

	mu        sync.Mutex
	claimed   int            // heads that are delivered or on their way
	delivered map[string]int // by channel
}

func (r *Relay) newFlood(perSecond float64, next func() (shot, bool)) *flood {
	batch := min(max(int(perSecond)/batchesInSecond, 1), maxBatch)
	empty := func() *flood {
		return &flood{Relay: r, next: next, perSecond: perSecond, batch: batch, delivered: map[string]int{}}
	}
	f := empty()
	f.feed = empty()
	return f
}

func (f *flood) everywhere() {
	f.feed.onFeed()
	f.inDeals()
	f.inHandovers()
	f.inHandIns()
}

func (f *flood) begun() bool { return !time.Now().Before(f.config.From) }

// awaitTurn waits until one more batch is due. The caller must settle it if it got its turn.
func (f *flood) awaitTurn(ctx context.Context) bool {
	if f.perSecond == 0 {
		return false
	}
	f.mu.Lock()
	due := f.config.From.Add(time.Duration(float64(f.claimed) / f.perSecond * float64(time.Second)))
	f.claimed += f.batch
	f.mu.Unlock()
	if !clock.Sleep(ctx, time.Until(due)) {
		f.settle("", 0)
		return false
	}
	return true
}

// settle counts what a turn delivered, and leaves the rest of its batch to later turns.
func (f *flood) settle(channel string, heads int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.claimed -= f.batch - heads; heads > 0 {
		f.delivered[channel] += heads
	}
}

func (f *flood) load() (shots []shot) {
	for range f.batch {
		if s, ok := f.next(); ok {
			shots = append(shots, s)
		}
	}
	return shots
}

// draw gives a batch for a page of the feed, or nothing if ctx ends first.
func (f *flood) draw(ctx context.Context) []shot {
	if !f.awaitTurn(ctx) {
		return nil
	}
	shots := f.keyed(f.load())
	f.settle("feed", len(shots))
	return shots
}

// rates says how many heads a second each channel has delivered.
func (f *flood) rates() map[string]float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	rates := map[string]float64{}
	for channel, heads := range f.delivered {
		rates[channel] = float64(heads) / max(time.Since(f.config.From).Seconds(), 1)
	}
	return rates
}

// push keeps one message on its way to each target.
func (f *flood) push(channel string, send func(context.Context, directory.Node, [][]byte) error) {
	for _, name := range f.config.Targets {
		f.jobs = append(f.jobs, func(ctx context.Context) {
			var notes [][]byte // kept until they arrive, since real heads are costly to make
			for f.awaitTurn(ctx) {
				if notes == nil {
					for _, s := range f.load() {
						notes = append(notes, s.note)
					}
				}
				if len(notes) > 0 && f.reaches(ctx, name, notes, send) {
					f.settle(channel, len(notes))
					notes = nil
					continue
				}
				f.settle(channel, 0)
				clock.Sleep(ctx, shutPause)
			}
		})
	}
}

func (f *flood) reaches(ctx context.Context, name string, notes [][]byte, send func(context.Context, directory.Node, [][]byte) error) bool {
	target, listed := f.env.Directory.Get().Node(name)
	if !listed {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, sendLimit)
	defer cancel()
	err := send(ctx, target, notes)
	return err == nil || errors.Is(err, peer.ErrRefused)
}

// inDeals sends as to a carrier where the ring allows it, and else as to a publisher.
func (f *flood) inDeals() {
	f.push("deals", func(ctx context.Context, target directory.Node, notes [][]byte) error {
		method := mix.Pass
		if slices.Contains(f.carriers(), target.Name) && rand.IntN(2) == 0 {
			method = mix.Deal
		}
		_, err := method.Call(ctx, f.env.Net, target.Name, mix.Part{Heads: notes})
		return err
	})
}

// inHandovers makes up the estate of a dead relay, with the target as its heir.
func (f *flood) inHandovers() {
	f.push("handovers", func(ctx context.Context, target directory.Node, notes [][]byte) error {
		parcel, share := madeUpParcel(f.env.Directory.Get().Serial(), notes)
		bequests := []custody.Bequest{{Name: nameOf(parcel), Share: share, Threshold: 1}}
		// If this fails, so does the delivery.
		_, _ = custody.Bequeath.Call(ctx, f.env.Net, target.Name, custody.BequeathRequest{Bequests: bequests})
		_, err := custody.Deliver.Call(ctx, f.env.Net, target.Name, custody.Parcels{Parcels: [][]byte{parcel}})
		return err
	})
}

// inHandIns plays a client at the relay's own address, which takes no notice of being told to wait.
func (f *flood) inHandIns() {
	// No proxy and no redirect: a flood goes to its target or nowhere.
	direct := f.env.LogClient.Transport
	if own, ok := direct.(*http.Transport); ok {
		direct = &http.Transport{DialContext: own.DialContext}
	}
	f.push("hand-ins", func(ctx context.Context, target directory.Node, notes [][]byte) error {
		body := bytes.NewReader(bytes.Join(notes, []byte("\n")))
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.URL+api.PollinatePath, body)
		if err != nil {
			return err
		}
		response, err := direct.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err
	})
}

func (f *flood) onFeed() {
	intercept(f.Relay, feed.Stream, func(ctx context.Context, c call[feed.Cursor, feed.Page]) (feed.Page, error) {
		if !f.begun() || rand.IntN(4) == 0 {
			return f.soon(ctx, c)
		}
		return feed.Page{Next: c.request, Entries: f.stamped(f.draw(ctx))}, nil
	})
	var offered sync.Map // by reader: the entries of its last page
	intercept(f.Relay, feed.List, func(ctx context.Context, c call[feed.ListRequest, feed.Page]) (feed.Page, error) {
		page, err := c.honest(ctx, c.request)
		if err != nil || !f.begun() {
			return page, err
		}
		shots := map[feed.Key]shot{}
		for i := 0; i < listedBatches && len(page.Keys)+f.batch <= feed.MaxKeys; i++ {
			for _, s := range f.draw(ctx) {
				shots[s.key], page.Keys = s, append(page.Keys, s.key)
			}
		}
		offered.Store(c.from, shots)
		return page, nil
	})
	intercept(f.Relay, feed.Fetch, func(ctx context.Context, c call[[]feed.Key, feed.Page]) (feed.Page, error) {
		page, err := c.honest(ctx, c.request)
		stored, _ := offered.Load(c.from)
		shots, _ := stored.(map[feed.Key]shot)
		for _, key := range c.request {
			if s, ok := shots[key]; ok && len(page.Entries) < feed.MaxEntries {
				page.Entries = append(page.Entries, f.stamped([]shot{s})...)
			}
		}
		return page, err
	})
}

// soon gives the honest page of a stream, unless waiting for news would hold up the flood.
func (f *flood) soon(ctx context.Context, c call[feed.Cursor, feed.Page]) (feed.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second/batchesInSecond)
	defer cancel()
	if page, err := c.honest(ctx, c.request); err == nil {
		return page, nil
	}
	return feed.Page{Next: c.request}, nil
}

func (f *flood) stamped(shots []shot) (entries []feed.Entry) {
	for _, s := range shots {
		entries = append(entries, f.entryOf(s, nil))
	}
	return entries
}
