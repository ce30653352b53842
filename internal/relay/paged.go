package relay

import (
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/almanac"
)

// inOneLookUp splits a parcel, since a look-up waits for a time with each head, and other estates wait meanwhile.
const inOneLookUp = 64

// paged is the almanac, for the heads that other relays bring: on the road, or in an estate.
type paged struct{ *Relay }

// MayHave implements runner.Almanac.
func (p paged) MayHave(checkpoint []byte) bool { return p.library.MayRecall(checkpoint) }

// Has implements runner.Almanac.
func (p paged) Has(checkpoints [][]byte) []bool {
	queries, found := make([]almanac.Query, len(checkpoints)), make([]bool, len(checkpoints))
	for i, checkpoint := range checkpoints {
		queries[i].Raw = checkpoint
	}
	p.library.Recall(queries)
	for i, q := range queries {
		found[i] = p.isOnBranch(q)
	}
	return found
}

// unsettled leaves out the heads that the door would call durable at once, by their page.
func (p paged) unsettled(heads []head.Head) (left []head.Head) {
	queries := make([]almanac.Query, len(heads))
	for i, h := range heads {
		queries[i].Head = h
	}
	var looking sync.WaitGroup
	for some := range slices.Chunk(queries, inOneLookUp) {
		looking.Go(func() { p.library.Recall(some) })
	}
	must.Wait(&looking)
	for i, q := range queries {
		if p.isOnBranch(q) {
			if _, hasCopies := p.keyOfPaged(heads[i], q.Page); hasCopies {
				continue
			}
		}
		left = append(left, heads[i])
	}
	return left
}

func (p paged) isOnBranch(q almanac.Query) bool {
	_, ok := p.answerFromAlmanac(q, nil)
	return ok
}
