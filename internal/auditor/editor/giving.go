package editor

import (
	"context"
	"errors"
	"slices"
	"sync"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/home"
)

var errNoRoom = errors.New("relays have no room for the page")

// give hands a new page to relays until enough have it that it cannot be lost. All others fetch it, once the contents list it.
func (s sitting) give(ctx context.Context, r almanac.Range, page []byte) error {
	relays, spot, gift := s.fetcher.Relays(s.directory), almanac.SpotOf(s.id, r), almanac.Gift{Log: s.id, Page: page}
	var tried, took []string
	failure, refusals := errNoRoom, 0
	isUsable := func(name string) bool {
		if s.fetcher.Shuns(name) {
			failure = almanac.ErrUnanswered
			return false
		}
		return !slices.Contains(tried, name)
	}
	for !relays.Suffice(spot, took) {
		if refusals > home.Copies+s.directory.Sizing().F {
			return errNoRoom
		}
		next := relays.Next(spot, took, isUsable)
		if len(next) == 0 {
			return failure
		}
		has, errs := make([]bool, len(next)), make([]error, len(next))
		call, cancel := context.WithTimeout(peer.Brief(ctx), almanac.TimeFor(len(page)))
		var calling sync.WaitGroup
		for i, name := range next {
			calling.Go(func() { has[i], errs[i] = almanac.Give.Call(call, s.env.Net, name, gift) })
		}
		calling.Wait()
		cancel()
		tried = append(tried, next...)
		for i, name := range next {
			switch {
			case errs[i] != nil:
				s.fetcher.Shun(name)
				failure = almanac.ErrUnanswered
			case has[i]:
				took = append(took, name)
			default:
				refusals++
			}
		}
	}
	return nil
}
