package feed

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	keys := make([]Key, MaxKeys)
	peertest.Carries(t, ListKeys, KeyRange{}, KeyPage{Keys: keys})
	peertest.Carries(t, Holds, keys, make([]bool, MaxKeys))
	entries := func(bytes int) []Entry {
		return append(slices.Repeat([]Entry{{Body: make([]byte, bytes/MaxKeys)}}, MaxKeys), Entry{Body: make([]byte, evidence.MaxSize)})
	}
	peertest.Carries(t, Fetch, keys, Fetched{Entries: entries(fetchBytes)})
	peertest.Carries(t, Give, Gift{Evidence: entries(pageBytes)}, struct{}{})

	have := Vector{}
	for i := range uint64(10 * peertest.Auditors) { // Each has started ten times while blocks are kept.
		have[Stream{Signer: Signer(^i), Life: ^i}] = Spans{{0, 1}, {2, 3}}
	}
	peertest.Carries(t, hasTaken, have, true)
	name, problem, version := strings.Repeat("a", peertest.Name), strings.Repeat("a", maxProblemSize), strings.Repeat("a", maxVersionSize)
	page := Page{
		Have: have, Gone: have, Route: slices.Repeat([]string{name}, maxRoute),
		Roll: slices.Repeat([]Sighting{{Name: name, Version: version, Problem: problem}}, peertest.Relays),
	}
	// A page ends after pageBytes, and so does its last block.
	page.Blocks = append(slices.Repeat([][]byte{make([]byte, 128)}, pageBytes/128), make([]byte, pageBytes+evidence.MaxSize))
	peertest.Carries(t, Pull, Want{Have: have, Version: version, Problem: problem}, page)
	peertest.Carries(t, Wake, News{Blocks: page.Blocks}, struct{}{})
	peertest.Carries(t, Give, Gift{Blocks: page.Blocks}, struct{}{})
	page.Directory, page.Blocks = make([]byte, directory.MaxSize), [][]byte{make([]byte, withDirectory-directory.MaxSize)}
	peertest.Arrives(t, page)
}
