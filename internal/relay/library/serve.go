package library

import (
	"context"
	"errors"

	"keelstone.example/treepollen/internal/shared/almanac"
)

// A peer may be sent servedRate bytes of pages a second. A quotation counts as quoteCost.
const servedRate, quoteCost = 2 << 20, 4 << 10

// bytesPerRead take a disk about as long as it takes to find them.
const bytesPerRead = 64 << 10

// serveGive takes a page that the relay would fetch if the contents listed it.
func (l *Library) serveGive(ctx context.Context, from string, gift almanac.Gift) (bool, error) {
	log, listed := l.env.Directory.Get().Logs().ByID(gift.Log)
	if !listed {
		return false, errors.New("the almanac has only listed logs")
	}
	if err := l.shares.Wait(ctx, from, max(len(gift.Page), quoteCost)); err != nil {
		return false, err
	}
	index, err := almanac.ParseIndex(gift.Page)
	if err != nil || index.Hi() <= (*l.floors.Load())[gift.Log] || l.shelf.size()+int64(len(gift.Page)) > l.room() {
		return false, err
	}
	err = l.store(log, gift.Page)
	l.hasGift.Store(true)
	return err == nil, err
}

func (l *Library) serveGet(ctx context.Context, from string, digest almanac.Digest) ([]byte, error) {
	index := l.shelf.get(digest)
	if index == nil {
		return nil, nil
	}
	if err := l.shares.Wait(ctx, from, int(max(index.Bytes(), quoteCost))); err != nil {
		return nil, err
	}
	defer l.shelf.files.Veil(1 + int(index.Bytes()/bytesPerRead))()
	return l.shelf.read(digest, nil), nil
}

func (l *Library) serveQuote(ctx context.Context, from string, c almanac.Citation) (*almanac.Excerpt, error) {
	if err := l.shares.Wait(ctx, from, quoteCost); err != nil {
		return nil, err
	}
	var quoted *almanac.Excerpt
	var err error
	if index := l.shelf.get(c.Digest); index != nil {
		defer l.shelf.files.Veil(1)()
		quoted = new(almanac.Excerpt)
		*quoted, err = l.shelf.excerpt(index, c.Size, nil, nil)
	}
	return quoted, err
}
