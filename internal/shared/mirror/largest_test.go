package mirror

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	positions := make([]Position, peertest.Logs)
	positions[0].Want = make([]int64, maxWants)
	row := func(hashes int) *Row {
		return &Row{Pieces: make([]byte, hashes*(1+len(head.Hash{}))), Held: make(spanSet, maxSpans)}
	}
	// A reply ends after maxNewsBytes. Each log may have news, and the last the longest head and a whole page of hashes.
	news := slices.Repeat([]News{{Tip: make([]byte, maxNewsBytes/peertest.Logs), Row: row(0)}}, peertest.Logs-1)
	news = append(news, News{Tip: make([]byte, head.MaxSize), Row: row(pageHashes)})
	anchors := make([]Anchor, peertest.Logs)
	peertest.Carries(t, Follow, FollowRequest{Positions: positions}, FollowReply{News: news, Anchors: anchors})
	peertest.Carries(t, GetHashes, HashesRequest{Spans: make(spanSet, maxSpans)}, *row(2 * pageHashes))
	peertest.Carries(t, ListCrumbs, CrumbsRequest{}, make([]int64, crumbsPage))
	peertest.Carries(t, askOpinions, anchors, make([]opinion, peertest.Logs))
	held := holding{IsKnown: true, Size: head.MaxTreeSize, SomeGaps: slices.Repeat(spanSet{{head.MaxTreeSize, head.MaxTreeSize}}, surveyedGaps)}
	peertest.Carries(t, survey, surveyRequest{make([]head.LogID, surveyedAtOnce), true}, slices.Repeat([]holding{held}, surveyedAtOnce))
	peertest.Carries(t, listLost, struct{}{}, make([]head.LogID, peertest.Logs))
	peertest.Carries(t, archiveSizes, struct{}{}, make([]extent, peertest.Logs))
	peertest.Carries(t, archivePut, archivePage{Row: row(2 * pageHashes).stored()}, true)
	tile := storedTile{Place: make([]byte, placeBytes), Data: make([]byte, tileWidth*(1+len(head.Hash{})))}
	peertest.Carries(t, getUnhung, unhungRequest{}, unhungPage{Tiles: slices.Repeat([]storedTile{tile}, unhungPerPage)})
}
