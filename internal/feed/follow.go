package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/peer"
)

const (
	// streamPause, the least time between requests, lets a burst of entries share one reply and one sync.
	streamPause = 20 * time.Millisecond
	minRetry    = 100 * time.Millisecond
	maxRetry    = time.Second
)

// follow reads a peer's live stream. It raises missed if the peer may have more than came that way.
func (f *Feed) follow(ctx context.Context, name string, missed clock.Signal) {
	oldSiding, floodSiding := newSiding(), newSiding()
	if f.options.Thorough {
		var clearing sync.WaitGroup
		defer clearing.Wait()
		clearing.Go(func() { f.clearSiding(ctx, name, oldSiding, f.deliverLive) })
		clearing.Go(func() { f.clearSiding(ctx, name, floodSiding, f.deliverFlood) })
	}
	var cursor Cursor
	retry := minRetry
	for ctx.Err() == nil {
		asked := time.Now()
		page, err := read(ctx, f, name, Stream, cursor)
		if err == nil {
			err = f.streamed.Wait(ctx, name, len(page.Entries))
		}
		if err == nil {
			current, old, flood := f.narrowStream(name, page.Entries)
			if f.options.Thorough {
				oldSiding.add(old)
				floodSiding.add(flood)
			} else {
				current = append(current, old...)
			}
			err = f.deliverLive(liveDelivery(name, current))
		}
		if err != nil || !page.Gapless || slices.ContainsFunc(page.Entries, func(e Entry) bool { return f.lacks(e.Key) }) {
			missed.Raise()
		}
		f.heard(name, err)
		if err != nil {
			clock.Sleep(ctx, retry)
			retry = min(2*retry, maxRetry)
			continue
		}
		cursor, retry = page.Next, minRetry
		if left := streamPause - time.Since(asked); left > 0 {
			clock.Sleep(ctx, left)
		}
	}
}

// callLimit bounds a call to a peer that answers other calls but not this one.
const callLimit = 15 * time.Second

// read gets a page, and with it the peer's directory if that is newer.
func read[Request any](ctx context.Context, f *Feed, name string, method peer.Method[Request, Page], request Request) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	page, err := method.Call(ctx, f.env.Net, name, request)
	if err != nil {
		return page, err
	}
	f.noteAnswer(name)
	keys := len(page.Keys)
	if page.Sketch != nil {
		keys += max(int(page.Sketch.Count), len(page.Sketch.Bytes)/cellSize)
	}
	if keys > MaxKeys || len(page.Entries) > MaxEntries {
		return page, errors.New("the page is too long")
	}
	size := 0
	for _, e := range page.Entries {
		size += len(e.Body)
	}
	if err := errors.Join(
		f.received.Wait(ctx, name, size), f.listed.Wait(ctx, name, keys), f.everListed.Wait(ctx, name, keys),
	); err != nil {
		return page, err
	}
	if page.Serial <= f.env.Directory.Get().Serial() {
		return page, nil
	}
	signed, err := Directory.Call(ctx, f.env.Net, name, struct{}{})
	if err == nil {
		err = f.env.Directory.Offer(signed)
	}
	if page.Serial > f.env.Directory.Get().Serial() {
		return page, errors.Join(errors.New("the peer does not give the directory that it claims"), err)
	}
	return page, nil
}
