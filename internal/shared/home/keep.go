package home

import (
	"context"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// Judged is a head with its proof, if it has one.
type Judged struct {
	Head   head.Head
	Bridge *mirror.Bridge
}

// Kept is what came of keeping a head.
type Kept struct {
	// IsNew is set if this node had no copy.
	IsNew   bool
	Outcome Outcome
}

// Keep puts heads on all the disks that a receipt counts on.
func (k *Keeper) Keep(ctx context.Context, heads []Judged) []Kept {
	copies, kept := make([]feed.Entry, len(heads)), make([]Kept, len(heads))
	for i, j := range heads {
		copies[i] = feed.Entry{Key: entry.HeadKey(j.Head), Time: clock.Now().Unix(), Body: entry.Encode(j.Head, j.Bridge)}
	}
	isNew, err := k.Store(ctx, copies)
	var unproven []head.Head
	var places []int
	for i, j := range heads {
		if kept[i].IsNew = isNew[i]; err == nil && j.Bridge != nil {
			kept[i].Outcome = Deposited
		} else if err == nil {
			unproven, places = append(unproven, j.Head), append(places, i)
		}
	}
	for i, outcome := range k.depositor.Deposit(ctx, unproven) {
		kept[places[i]].Outcome = outcome
	}
	return kept
}
