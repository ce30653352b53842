package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
)

func TestHomesOnOldBackupsTakeTheHashesThatOnlyFarStandInsHave(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_150, API: simlog.RFC6962})
		w := newWorld(t, 3, 20, directory.Timing{Window: shortWindow, Poll: 10 * time.Second}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(10 * time.Second)
		heads := w.oldHeads(log, 1001, 9000, 1)
		h, backups := heads[0], map[string]*kv.Memory{}
		away := home.Of(w.Directory(), home.SpotOf(h.LogID(), h.Size()), home.Searched+2, func(string) bool { return true })
		for _, name := range away {
			backups[name] = w.Disk(name).CrashImage()
			w.Crash(name)
		}
		time.Sleep(time.Minute)
		w.giveAll(w.relays[0], heads)
		w.Crowd(w.relays[0], 200)
		standIns := without(w.auditors, away...)
		w.Within(5*time.Minute, "a stand-in has the root", func() bool {
			return slices.ContainsFunc(standIns, func(name string) bool { return w.keepsOld(name, h, true) })
		})
		time.Sleep(3 * shortWindow)
		if copies := w.copies(h); copies > 0 {
			t.Fatalf("%d auditors have yet to fold the head", copies)
		}
		log.Set(simlog.Dark)
		w.dropRelaysCopies()
		for _, name := range away {
			w.SetDisk(name, backups[name])
			w.Boot(name)
		}
		w.everyAuditor(5*time.Minute, "is ready", w.answersReady)
		w.mustHaveRootsOnceReady(heads)
	})
}
