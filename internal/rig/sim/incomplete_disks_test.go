package sim_test

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (w *world) backUp(names []string) map[string]*kv.Memory {
	backups := map[string]*kv.Memory{}
	for _, name := range names {
		w.Disk(name).WriteSync(&kv.Batch{})
		backups[name] = w.Disk(name).CrashImage()
	}
	return backups
}

func (w *world) restoreTogether(backups map[string]*kv.Memory) {
	for name, backup := range backups {
		w.SetDisk(name, backup)
	}
	for _, name := range w.all {
		if backups[name] != nil {
			w.Boot(name)
		}
	}
}

func TestABackupIsNotReadyWithoutAHeadThatOnlyASilentAuditorHas(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.BootAll()
		time.Sleep(30 * time.Second)
		restored, silent := w.auditors[0], w.auditors[2]
		backups := w.backUp(without(w.all, silent))
		old := signOld(log.Branch, 12_345)
		h := w.Open(old.Note)
		w.giveAmongCrowds(old)
		w.Within(time.Minute, "the homes have the head", func() bool { return w.copies(h) == 3 })
		time.Sleep(10 * time.Second)
		w.Crash(silent)
		w.restoreTogether(backups)
		time.Sleep(2 * time.Minute)
		var symptom error
		if w.answersReady(restored) && !w.keepsOld(restored, h, false) {
			symptom = errors.New("the backup says ready, while the head's last copy is at the silent auditor")
		}
		knownbug.Expect(t, "K173", symptom)
		w.Boot(silent)
		w.Within(15*time.Minute, "the silent auditor brings the head back", func() bool { return w.copies(h) == 3 })
	})
}

func TestANewDiskGetsTheEvidenceUnderAKeyThatTheDirectoryHasLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.BootAll()
		name, fork, logs := w.auditors[0], oldFork(log, 234_567), w.Directory().Spec().Logs
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
		w.amend(name, forgetLogs)
		time.Sleep(20 * time.Second)
		for _, node := range w.all {
			w.Crash(node)
		}
		time.Sleep(3 * time.Hour) // Until then, the piece's block would bring it.
		w.BootAll()
		time.Sleep(2 * time.Minute)
		w.wipeInTurn([]string{name})
		time.Sleep(time.Minute)
		others := without(w.all, name)
		for _, other := range others {
			w.SetDisk(other, kv.NewMemory())
		}
		for _, other := range others {
			w.Boot(other)
		}
		w.amend(name, func(spec *directory.Spec) { spec.Logs = logs })
		w.exposed(time.Minute, fork)
	})
}

func TestTheHashesOfALogThatTheDirectoryHasLostOutliveNewDisksInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := foldedWorld(t, 3, simlog.Tiles)
		logs := w.Directory().Spec().Logs
		log.Set(simlog.Dark)
		w.amend(w.relays[0], forgetLogs)
		w.awaitEdition()
		w.wipeInTurn(w.auditors)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
		w.awaitEdition()
		w.Traffic(w.relays[:1], 10)
		if err := w.missed(log, heads[1].Size()); err != nil {
			t.Error(err)
		}
	})
}
