package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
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

// restoredWhileDark restores backups in turn. They are of a size that no lineage has, and as old as age.
func restoredWhileDark(t *testing.T, kind simlog.API, auditors int, timing directory.Timing, age time.Duration) error {
	log := logOfSize(kind, 5400)
	w := newWorld(t, 4, auditors, timing, sim.Log{Log: log})
	w.BootAll()
	w.pollenReaches(time.Minute, log.Size())
	w.pollenReaches(time.Minute, log.Grow(333).Size)
	backups := map[string]*kv.Memory{}
	for _, name := range w.auditors {
		w.Disk(name).WriteSync(&kv.Batch{})
		backups[name] = w.Disk(name).CrashImage()
	}
	for range 4 {
		w.pollenReaches(10*time.Minute, log.Grow(700).Size)
		time.Sleep(age / 4)
	}
	log.Set(simlog.Dark)
	for _, name := range w.auditors {
		w.SetDisk(name, backups[name])
		w.Boot(name)
		w.Within(10*time.Minute, "the auditor is ready", func() bool { return w.answersReady(name) })
		if size := w.logStatus(name).Size; size != log.Size() {
			return fmt.Errorf("%s is ready at %d, though it has cosigned %d", name, size, log.Size())
		}
	}
	return nil
}

func TestBackupsAreAtTheirPledgesOnceTheyAreReady(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		for auditors := 1; auditors <= 3; auditors++ {
			t.Run(fmt.Sprint(kind, " ", auditors), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					if err := restoredWhileDark(t, kind, auditors, directory.Timing{}, 20*time.Second); err != nil {
						t.Error(err)
					}
				})
			})
		}
	}
}

func TestABackupRegainsAPledgeUnderARemovedKey(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, log.Size())
		name := w.auditors[0]
		w.Disk(name).WriteSync(&kv.Batch{})
		backup := w.Disk(name).CrashImage()
		w.pollenReaches(time.Minute, log.Grow(700).Size)
		log.Set(simlog.Dark)
		w.amend(w.relays[0], func(spec *directory.Spec) {
			spec.Logs[0].Key = simlog.New(simlog.Config{Origin: log.Origin(), KeyOf: "example.com/new-key"}).Key()
		})
		w.awaitEdition()
		w.SetDisk(name, backup)
		w.Boot(name)
		time.Sleep(2 * time.Minute)
		if size := w.logStatus(name).Size; size != log.Size() || !w.answersReady(name) {
			t.Errorf("the auditor is at %d, has cosigned %d, and has the problem %q", size, log.Size(), w.Status(name).Problem)
		}
	})
}

func TestABackupThatNobodyLinksToItsPledgeIsNotReady(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.RFC6962, 1000)
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, log.Size())
		w.pollenReaches(time.Minute, log.Grow(333).Size)
		name := w.auditors[0]
		w.Disk(name).WriteSync(&kv.Batch{})
		backup := w.Disk(name).CrashImage()
		for range 3 {
			w.pollenReaches(time.Minute, log.Grow(700).Size)
		}
		log.Set(simlog.Dark)
		w.Prepare = func(env *host.Env) { // As if the relays no longer knew the backup's size.
			env.Net = walled{env.Net, func(_, method string) bool { return method == "mirror.follow" }}
		}
		w.SetDisk(name, backup)
		w.Boot(name)
		time.Sleep(2 * time.Minute)
		var symptom error
		if size := w.logStatus(name).Size; size != log.Size() {
			symptom = fmt.Errorf("the auditor stays at %d, though it has cosigned %d", size, log.Size())
			if s := w.Status(name); s.Ready || !strings.Contains(s.Problem, "older than what it has cosigned") {
				t.Errorf("it is ready: %v, with the problem %q", s.Ready, s.Problem)
			}
		}
		knownbug.Expect(t, "K378", symptom)
	})
}
