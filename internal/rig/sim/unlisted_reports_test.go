package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAReportOfTaggingOutlivesNewDisksWhileItsLogIsUnlisted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := taggingLog(simlog.Tiles)
		w := newTagger(watching(t, 3, log), log, simlog.TagExtension)
		w.giveAll(w.relays[0], w.many(2*defaultBudget))
		w.everyAuditor(time.Minute, "reports the log", w.showsRate)
		logs := w.Directory().Spec().Logs
		w.amend(w.relays[0], removeLogs)
		w.awaitEdition()
		w.wipeInTurn(w.all)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
		w.awaitEdition()
		w.Within(time.Minute, "the report stands", sim.Every(w.auditors, w.showsRate))
	})
}
