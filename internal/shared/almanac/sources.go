package almanac

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
)

// The ways in which a page is not to be had.
var (
	ErrNowhere    = errors.New("no relay that was asked has the page")
	ErrUnanswered = errors.New("a relay that may have the page does not answer")
)

// A relay whose answer has taken slowAfter is asked last for slowTime. Pages are fetched one by one, so it would hold up all others.
const slowAfter, slowTime = time.Second, 10 * time.Minute

// SpotOf decides which relays are the first to get the pages of a range. That spreads the work of passing them on.
func SpotOf(log head.LogID, r Range) home.Spot {
	return home.SpotNamed(log, append(kv.Uint(r.Index), byte(r.Level)))
}

// A Fetcher gets pages from relays, and passes by those that have lately failed or lied. It is safe for concurrent use.
type Fetcher struct {
	Net      peer.Caller
	ShunTime time.Duration
	// These have the time until which each relay is passed by, or asked last.
	shunned, slow sync.Map

	mu        sync.Mutex
	directory *directory.Directory
	relays    home.Relays
}

// Relays is home.RelaysOf, which is too dear to call for each page.
func (f *Fetcher) Relays(d *directory.Directory) home.Relays {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.directory != d {
		f.directory, f.relays = d, home.RelaysOf(d)
	}
	return f.relays
}

// Sources names the relays to ask for a page: those that got it first, those that would have stood in, and a few that are leaving.
func (f *Fetcher) Sources(d *directory.Directory, log head.LogID, r Range) []string {
	relays, spot := f.Relays(d), SpotOf(log, r)
	names := relays.Next(spot, nil, func(string) bool { return true })
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	enough := 2 * (home.Copies + d.Sizing().F)
	for _, name := range relays.Around(spot) {
		if len(names) < enough && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	leavers := d.Leavers(directory.Relay)
	rand.Shuffle(len(leavers), func(i, j int) { leavers[i], leavers[j] = leavers[j], leavers[i] })
	return append(names, leavers[:min(len(leavers), enough)]...)
}

// Shun notes that a relay has failed.
func (f *Fetcher) Shun(name string) { f.shunned.Store(name, time.Now().Add(f.ShunTime)) }

// Shuns reports whether it is to be passed by.
func (f *Fetcher) Shuns(name string) bool { return lasts(&f.shunned, name) }

func lasts(ends *sync.Map, name string) bool {
	stored, _ := ends.Load(name)
	until, _ := stored.(time.Time)
	return time.Now().Before(until)
}

// Pardon gives every relay another try.
func (f *Fetcher) Pardon() { f.shunned.Clear() }

// Fetch returns a page from the first of some relays that has it. The error is ErrNowhere or ErrUnanswered.
func (f *Fetcher) Fetch(ctx context.Context, p Page, relays []string) ([]byte, error) {
	failure := ErrNowhere
	for _, name := range f.slowLast(relays) {
		if f.Shuns(name) {
			failure = ErrUnanswered
			continue
		}
		began := time.Now()
		call, cancel := context.WithTimeout(peer.Brief(ctx), TimeFor(int(p.Bytes)))
		data, err := Get.Call(call, f.Net, name, p.Digest)
		cancel()
		if time.Since(began) >= slowAfter {
			f.slow.Store(name, time.Now().Add(slowTime))
		}
		if err == nil && sha256.Sum256(data) == p.Digest {
			return data, nil
		}
		if err != nil || len(data) > 0 {
			f.Shun(name)
			failure = ErrUnanswered
		}
	}
	return nil, failure
}

func (f *Fetcher) slowLast(relays []string) []string {
	var quick, slow []string
	for _, name := range relays {
		if lasts(&f.slow, name) {
			slow = append(slow, name)
		} else {
			quick = append(quick, name)
		}
	}
	return append(quick, slow...)
}
