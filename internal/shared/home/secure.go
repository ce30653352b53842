package home

import (
	"context"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Secure does for public heads what a receipt would: it stores their copies, and deposits those
// that have no proof. It says for each whether that worked. It needs NewDepositor.
func (k *Keeper) Secure(ctx context.Context, heads []head.Head, copies []feed.Entry) []bool {
	done := make([]bool, len(heads))
	if _, err := k.Store(ctx, copies); err != nil {
		return done
	}
	var unproven []head.Head
	var places []int
	for i, e := range copies {
		if done[i] = nameOf(e).Bridged; !done[i] {
			unproven, places = append(unproven, heads[i]), append(places, i)
		}
	}
	for i, outcome := range k.depositor.Deposit(ctx, unproven) {
		done[places[i]] = outcome == Deposited
	}
	return done
}
