package home

import (
	"encoding/base64"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
)

// stampOfFormat3 was made by auditor-0, for the log's head of size 1.
const stampOfFormat3 = "iGlhdWRpdG9yLTBYQC85zYjgjHSQIsbetXxUsMPSm4LvC4X5ifsCFzB+SvNUartNqRm8oCUoNWqIvm32" +
	"lSrNRJOCSu2oVc1eoGaP8AdQ1+04bUODhSJwqIEoW4amDgFYIIVtLynoLANX8uuthsHVRwXvYinq6lAL6XIaKqKoa5fY9Pb2"

func TestAStampFromAStoreOfFormat3StillCountsForItsOwnHead(t *testing.T) {
	d, stamp := hosttest.New(t, 3, 1, log.Config()).Directory(), must.Get(base64.StdEncoding.DecodeString(stampOfFormat3))
	for size, want := range map[int64]bool{1: true, 2: false} {
		stored := body{Checkpoint: log.Head(head.Tree{N: size}).Bytes(), Stamp: stamp}
		if _, got := new(Holder).stampOf(d, stored); got != want {
			t.Errorf("the head of size %d is stamped: %v", size, got)
		}
	}
}
