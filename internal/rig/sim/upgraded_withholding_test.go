package sim_test

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestAReportOfWithholdingOutlivesTheUpgradeOfAStoreOfFormat2(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const limit = 2 * time.Minute
		w, log := quietWorld(t, 3, 1, directory.Timing{Withholding: limit})
		name, old := w.auditors[0], signOld(log.Branch, 333)
		log.Set(simlog.Withhold)
		w.mustGive(w.relays[0], old)
		w.Crowd(w.relays[0], 200)
		w.allFind(time.Minute, old, api.Unresolved)
		w.reportedAsWithholding(2 * limit)
		// Format 2 kept the report and its failed questions in memory, so its store has only the open head.
		var b kv.Batch
		key := entry.HeadKey(w.Open(old.Note))
		w.Node(name).Auditor.Judge.Feed.Remove(&kv.Batch{}, entry.As(entry.KindWithheld, key))
		b.Set(kv.Key(kv.SpaceJudge, key[:]), nil)
		w.Disk(name).WriteSync(&b)
		w.Crash(name)
		w.BootAll()
		var symptom error
		if !comesTrue(limit/2, func() bool { return w.logStatus(name).Withholding }) {
			symptom = errors.New("a log that has long withheld a proof, and still does, is not reported")
		}
		knownbug.Expect(t, "K375", symptom)
		w.reportedAsWithholding(2 * limit)
	})
}
