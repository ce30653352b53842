package home

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/directory"
)

// An earlier release noted a leaver's hashes as taken when they were not.
func TestNoStoredNoteStandsForALeaversHashes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 4)
		names := h.offer(h.Amend(func(spec *directory.Spec) {
			for i, node := range spec.Nodes {
				spec.Nodes[i].Leaving = node.Name == "auditor-3"
			}
		}))
		h.awaitRestored(time.Minute, names...)
		h.Start("auditor-0", func(env host.Env) func(context.Context) {
			k := NewHolder(env)
			k.Auditor.CopyHashes = func(_ context.Context, from string, all bool) error {
				if all && from == "auditor-3" {
					return errors.New("the log has not linked the two")
				}
				return nil
			}
			h.holders["auditor-0"] = k
			return k.Run
		})
		if time.Sleep(time.Minute); h.holders["auditor-0"].Restored() {
			t.Error("it is restored without the leaver's hashes")
		}
		h.boot("auditor-0")
		h.awaitRestored(time.Minute, names...)
	})
}
