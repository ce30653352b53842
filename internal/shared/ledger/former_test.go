package ledger

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestEvidenceUnderAListedLogsFormerKeyIsTakenOnlyFromAuditorsAndNotShown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, piece := newRelay(t), fork(7, 1, 2)
		next := simlog.New(simlog.Config{Origin: signer.Config().Origin, KeyOf: "another"})
		must.Do(r.env.Directory.Offer(r.cluster.Amend(func(spec *directory.Spec) { spec.Logs[0].Key = next.Key() }).Bytes()))
		for _, author := range []string{"", "auditor-0"} {
			must.Do(r.deliver(author, feed.Main, piece))
			if _, held := r.Feed.Get(piece.Key); held != (author != "") || len(r.Forked()) > 0 {
				t.Errorf("from %q the piece is held: %v; forked: %v", author, held, r.Forked())
			}
		}
	})
}
