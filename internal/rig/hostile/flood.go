package hostile

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	// A message has as many heads as every channel takes at once, or a tenth of a second's worth.
	maxBatch        = 256
	batchesInSecond = 10
	// shutPause is the time between two tries of a channel that is cut off.
	shutPause = 250 * time.Millisecond
	sendLimit = 5 * time.Second
	// roadBatches is how many batches wait for one peer's credit, so that none of it goes unspent.
	roadBatches = 8
)

// A flood is one rate of heads, which the channels to all its targets share. A head counts once a
// target has answered for it, if only with a refusal, so a channel that is cut off leaves its part
// to the others.
type flood struct {
	*Relay
	next      func() ([]byte, bool)
	perSecond float64
	batch     int

	mu        sync.Mutex
	claimed   int            // heads that are delivered or on their way
	delivered map[string]int // by channel
}

func (r *Relay) newFlood(perSecond float64, next func() ([]byte, bool)) *flood {
	batch := min(max(int(perSecond)/batchesInSecond, 1), maxBatch)
	return &flood{Relay: r, next: next, perSecond: perSecond, batch: batch, delivered: map[string]int{}}
}

// upwards uses every way by which a head can go up.
func (f *flood) upwards() {
	f.inHops()
	f.inHandovers()
	f.inHandIns()
}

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

func (f *flood) load() (notes [][]byte) {
	for range f.batch {
		if note, ok := f.next(); ok {
			notes = append(notes, note)
		}
	}
	return notes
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
func (f *flood) push(channel string, targets []string, send func(context.Context, directory.Node, [][]byte) error) {
	for _, name := range targets {
		f.jobs = append(f.jobs, func(ctx context.Context) {
			var notes [][]byte // kept until they arrive, since real heads are costly to make
			for f.awaitTurn(ctx) {
				if notes == nil {
					notes = f.load()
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

// inHops offers heads to the targets as to a carrier or an exit, and to the relay's own auditors.
func (f *flood) inHops() {
	offer := func(ctx context.Context, target directory.Node, notes [][]byte) error {
		return f.offerer.Send(ctx, target.Name, notes...)
	}
	targets, auditors := f.shareLinks(f.config.Targets), f.shareLinks(f.auditors())
	for range roadBatches {
		f.push("hops", targets, offer)
	}
	f.push("auditors", auditors, offer)
}

// inHandovers makes up the estate of a dead relay, with the target as its heir.
func (f *flood) inHandovers() {
	f.push("handovers", f.config.Targets, func(ctx context.Context, target directory.Node, notes [][]byte) error {
		_, err := custody.Bequeath.Call(ctx, f.env.Net, target.Name, madeUpEstate(f.env.Directory.Get().Serial(), notes))
		return err
	})
}

// inHandIns plays a client at the relay's own address, which takes no notice of being told to wait.
func (f *flood) inHandIns() {
	if f.config.Doors == nil {
		return
	}
	f.push("hand-ins", f.config.Targets, func(ctx context.Context, target directory.Node, notes [][]byte) error {
		body := bytes.NewReader(bytes.Join(notes, []byte("\n")))
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.URL+api.PollinatePath, body)
		if err != nil {
			return err
		}
		response, err := f.config.Doors.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err
	})
}

// onFeed puts heads in blocks under an auditor's name, for the targets and for whoever pulls.
func (f *flood) onFeed() {
	f.push("feed", f.config.Targets, func(ctx context.Context, target directory.Node, notes [][]byte) error {
		_, err := feed.Give.Call(ctx, f.env.Net, target.Name, feed.Gift{Blocks: [][]byte{f.blockOf(notes)}})
		return err
	})
	intercept(f.Relay, feed.Pull, func(ctx context.Context, c call[feed.Want, feed.Page]) (feed.Page, error) {
		page, err := c.honest(ctx, c.request)
		if time.Now().After(f.config.From) {
			page.Blocks = append(page.Blocks, f.blockOf(f.load()))
		}
		return page, err
	})
}

func (f *flood) blockOf(notes [][]byte) []byte {
	d := f.env.Directory.Get()
	var entries []feed.Entry
	for _, note := range notes {
		origin, _, _ := entry.Claim(note) // it has just been made
		log, listed := d.Logs().ByOrigin(string(origin))
		if !listed {
			continue
		}
		entries = append(entries, feed.Entry{Key: madeUpKey(entry.KindHead, log.ID()), Time: time.Now().Unix(), Body: peer.Encode(entry.Body{Checkpoint: note})})
	}
	auditor, _ := pick(d.Auditors())
	block := feed.Block{Stream: feed.Stream{Signer: feed.SignerOf(auditor.Key), Life: rand.Uint64()}, Serial: d.Serial(), Entries: peer.Encode(entries)}
	block.Signature = ed25519.Sign(f.env.Key, block.Message())
	return peer.Encode(block)
}
