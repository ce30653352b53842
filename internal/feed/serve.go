package feed

import (
	"bytes"
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/kv"
)

// directoryWeight is what sending the directory costs a peer's share, in keys.
const directoryWeight = MaxKeys

func (f *Feed) serve() {
	Stream.Handle(f.env.Mux, paged(f, f.stream))
	List.Handle(f.env.Mux, func(ctx context.Context, from string, request ListRequest) (Page, error) {
		page, err := paged(f, f.list)(ctx, from, request)
		if request.Sketch != nil {
			page.shorten(*request.Sketch)
		}
		if !request.Whole {
			page.Wanted = f.wantedOf(from)
		}
		return page, err
	})
	Vitals.Handle(f.env.Mux, paged(f, f.vitals))
	Fetch.Handle(f.env.Mux, func(ctx context.Context, from string, keys []Key) (Page, error) {
		if err := f.served.Wait(ctx, from, len(keys)); err != nil {
			return Page{}, err
		}
		page := f.fetch(keys)
		page.Serial = f.env.Directory.Get().Serial()
		return page, nil
	})
	Show.Handle(f.env.Mux, f.takeShowing)
	Holds.Handle(f.env.Mux, f.holds)
	Directory.Handle(f.env.Mux, func(ctx context.Context, from string, _ struct{}) ([]byte, error) {
		return f.env.Directory.Get().Bytes(), f.served.Wait(ctx, from, directoryWeight)
	})
}

// paged charges a page to its reader's share, and adds the serial number.
func paged[Request any](f *Feed, read func(context.Context, string, Request) Page) func(context.Context, string, Request) (Page, error) {
	return func(ctx context.Context, from string, request Request) (Page, error) {
		page := read(ctx, from, request)
		page.Serial = f.env.Directory.Get().Serial()
		return page, f.served.Wait(ctx, from, len(page.Keys)+len(page.Entries))
	}
}

func (f *Feed) list(_ context.Context, _ string, request ListRequest) Page {
	return f.listAged(request, 0, func(Listing) bool { return false })
}

// listAged stops at the first entry not omitted that is younger than minAge. One from the
// future, by a clock that has been put right since, must not hold up the rest.
func (f *Feed) listAged(request ListRequest, minAge time.Duration, omit func(Listing) bool) (page Page) {
	now, end := clock.Now().Unix(), f.End()
	position, known := f.Resume(request.After)
	if !known && !request.Whole {
		position = end - min(end, MaxKeys)
	}
	page.Keys = make(Keys, 0, min(end-min(end, position), MaxKeys))
	room := MaxKeys
	f.walk(position, func(l Listing) bool {
		if !omit(l) {
			if l.Time <= now && l.Time > now-int64(minAge/time.Second) {
				return false
			}
			page.Keys = append(page.Keys, l.Key)
		}
		position, room = l.Position, room-1
		return room > 0
	})
	page.Next, page.More = f.CursorAt(position), room == 0 && position < end
	return page
}

func (f *Feed) vitals(_ context.Context, _ string, after Key) (page Page) {
	page.Blank = f.isBlank()
	prefix := []byte{f.options.Vital}
	f.Scan(slices.MaxFunc([][]byte{prefix, append(after[:], 0)}, bytes.Compare), kv.End(prefix), func(record Record) bool {
		page.Keys = append(page.Keys, record.Key)
		page.More = len(page.Keys) == MaxKeys
		return !page.More
	})
	return page
}

func (f *Feed) fetch(keys []Key) (page Page) {
	var pacer clock.Pacer
	size := 0
	for _, key := range keys {
		if !f.options.Thorough {
			pacer.Pace()
		}
		if page.More = size > maxBytes || len(page.Entries) == MaxEntries; page.More {
			break
		}
		if e, ok := f.shownEntry(key); ok {
			page.Entries = append(page.Entries, e)
			size += len(e.Body)
		}
	}
	return page
}

func (f *Feed) holds(ctx context.Context, from string, keys []Key) ([]bool, error) {
	if err := f.served.Wait(ctx, from, len(keys)); err != nil {
		return nil, err
	}
	held := make([]bool, len(keys))
	for i, key := range keys {
		held[i] = f.recent.has(key)
		if !held[i] {
			_, held[i] = f.Get(key)
		}
	}
	f.syncIfNeeded()
	return held, nil
}
