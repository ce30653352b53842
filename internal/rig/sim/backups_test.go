package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAnAuditorsBackupIsAsGoodAsAnEmptyDiskWhileItsLogIsDark(t *testing.T) {
	t.Run("an empty disk", func(t *testing.T) {
		simulate(t, func(t *testing.T) {
			if err := unprovenOnAnotherDisk(t, false); err != nil {
				t.Error(err)
			}
		})
	})
	t.Run("a backup", func(t *testing.T) {
		simulate(t, func(t *testing.T) {
			if err := unprovenOnAnotherDisk(t, true); err != nil {
				t.Error(err)
			}
		})
	})
}

func unprovenOnAnotherDisk(t *testing.T, isBackup bool) error {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 5400})
	w := newWorld(t, 4, 1, directory.Timing{}, sim.Log{Log: log})
	w.BootAll()
	w.pollenReaches(time.Minute, log.Size())
	name, disk := w.auditors[0], kv.NewMemory()
	if isBackup {
		w.Disk(name).WriteSync(&kv.Batch{})
		disk = w.Disk(name).CrashImage()
	}
	var heads []head.Head
	for range 4 {
		h := log.Grow(700)
		w.pollenReaches(time.Minute, h.Size)
		w.mustGive(w.relays[0], h)
		w.allFind(time.Minute, h, api.Consistent)
		heads = append(heads, w.Open(h.Note))
	}
	time.Sleep(20 * time.Second)
	log.Set(simlog.Dark)
	w.SetDisk(name, disk)
	w.Boot(name)
	w.awaitEdition()
	time.Sleep(time.Minute)
	for _, h := range heads {
		if got := w.Verdict(name, h); got == api.Unresolved {
			return fmt.Errorf("the proven head of size %d is %s again", h.Size(), got)
		} else if got != api.Consistent {
			t.Errorf("the head of size %d is %q", h.Size(), got)
		}
	}
	return nil
}
