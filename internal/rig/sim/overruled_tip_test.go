package sim_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// retireUnderNewKey ends a log, and lists it with a pin and a key that it has never used.
func (w *world) retireUnderNewKey(log *simlog.Log, pin int64) {
	log.Set(simlog.Dark)
	w.amend(w.relays[0], func(spec *directory.Spec) {
		spec.Logs[0].Key = simlog.New(simlog.Config{Origin: log.Origin(), KeyOf: "example.com/new-key"}).Key()
		spec.Logs[0].Retired = true
		pinning(log.Tree(pin))(spec)
	})
	w.awaitEdition()
}

func TestAuditorsAreReadyAfterAPinHasOverruledARetiredLogsTip(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1100})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(30 * time.Second)
		w.everyAuditor(time.Minute, "follows the log", func(name string) bool { return w.logStatus(name).Size == 1100 })
		w.retireUnderNewKey(log, 700)
		for _, name := range w.auditors {
			w.Boot(name)
			time.Sleep(30 * time.Second)
		}
		w.everyAuditor(time.Minute, "is ready without the tip", func(name string) bool {
			return w.answersReady(name) && w.logStatus(name).Size == 0
		})
	})
}

func TestAnOldPinOverrulesNoTipOfAnUpgradedStore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1500})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.Amend(pinning(log.Tree(700)))
		w.BootAll()
		time.Sleep(30 * time.Second)
		w.retireUnderNewKey(log, 700)
		auditor, id := w.auditors[0], w.Node(w.auditors[0]).Env.Directory.Get().Logs().All()[0].ID()
		sizeAfterRestart := func() int64 {
			w.Boot(auditor)
			time.Sleep(time.Minute)
			return w.logStatus(auditor).Size
		}
		if size := sizeAfterRestart(); size != 1500 {
			t.Fatalf("with its record of the pin, the auditor has size %d", size)
		}
		forgetPin := func() { // Stores before format 5 do not say under which pin the tip was taken.
			var batch kv.Batch
			batch.Delete(kv.Key(kv.SpaceMirror, id[:], []byte{'o'}))
			w.Disk(auditor).WriteSync(&batch)
		}
		forgetPin()
		for range 2 {
			if size := sizeAfterRestart(); size != 1500 || !w.answersReady(auditor) {
				t.Fatalf("under the old pin, the auditor has size %d, and the problem %q", size, w.Status(auditor).Problem)
			}
		}
		w.retireUnderNewKey(log, 800)
		forgetPin()
		if size := sizeAfterRestart(); size != 0 {
			t.Errorf("a new pin leaves the auditor at %d", size)
		}
	})
}

func TestAPledgeOnAnotherBranchBringsNoOverruledTipBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		stolen := simlog.New(simlog.Config{Origin: "example.com/log", Size: 700})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: stolen})
		w.BootAll()
		stolen.Grow(800)
		time.Sleep(30 * time.Second)
		w.retireUnderNewKey(stolen, 700)
		w.Boot(w.auditors[0])
		time.Sleep(time.Minute)
		// The disk is now like a backup from the time of a theft. These are the pledges that it may find.
		m := w.Node(w.auditors[0]).Auditor.Judge.Mirrors.Kept(w.Directory().Logs().All()[0].ID())
		sizeUnder := func(pledged head.Tree) int64 {
			m.Bind(pledged, head.Head{}, nil)
			time.Sleep(time.Second)
			return w.logStatus(w.auditors[0]).Size
		}
		honest := stolen.Fork("honest", 700)
		for _, pledged := range []int64{1200, 1800} {
			if size := sizeUnder(honest.Tree(pledged)); size != 0 {
				t.Fatalf("a pledge of the true size %d brings back the thief's %d", pledged, size)
			}
		}
		if size := sizeUnder(stolen.Tree(1400)); size != 1500 {
			t.Errorf("a pledge on the stored branch leaves the auditor at %d", size)
		}
	})
}

func TestAnOldPinOverrulesNoTipOfAnUpgradedBackup(t *testing.T) {
	for _, pledges := range []int{1, 3} {
		t.Run(fmt.Sprint(pledges, " pledges behind"), func(t *testing.T) { restoreUpgradedBackup(t, pledges) })
	}
}

func restoreUpgradedBackup(t *testing.T, pledges int) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1500})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.Amend(pinning(log.Tree(700)))
		w.BootAll()
		w.pollenReaches(time.Minute, 1500)
		w.pollenReaches(time.Minute, log.Grow(33).Size)
		name, id := w.auditors[0], w.Directory().Logs().All()[0].ID()
		w.Disk(name).WriteSync(&kv.Batch{})
		backup := w.Disk(name).CrashImage()
		var forgetPin kv.Batch
		forgetPin.Delete(kv.Key(kv.SpaceMirror, id[:], []byte{'o'}))
		backup.WriteSync(&forgetPin)
		for range pledges {
			w.pollenReaches(time.Minute, log.Grow(100).Size)
		}
		w.retireUnderNewKey(log, 700)
		w.SetDisk(name, backup)
		w.Boot(name)
		time.Sleep(2 * time.Minute)
		if size := w.logStatus(name).Size; size != log.Size() {
			t.Errorf("the auditor is at %d, though it has cosigned %d", size, log.Size())
		}
	})
}

// a584703 keeps no link to a pin that lies before the start of its mirror.
func TestAnOldPinOverrulesNoTipOfAStoreThatLacksItsLink(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1500})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.behind(refusing(http.StatusNotFound, "", func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "tile/0/002") })).BootAll()
		w.pollenReaches(time.Minute, 1500)
		w.amend(w.relays[0], pinning(log.Tree(700)))
		w.awaitEdition()
		w.pollenReaches(time.Minute, log.Grow(100).Size)
		name, id := w.auditors[0], w.Directory().Logs().All()[0].ID()
		if _, linked := w.Node(name).Auditor.Judge.Mirrors.Of(id).RootAt(700); linked {
			t.Fatal("the store has the link")
		}
		w.retireUnderNewKey(log, 700)
		var forgetPin kv.Batch
		forgetPin.Delete(kv.Key(kv.SpaceMirror, id[:], []byte{'o'}))
		w.Disk(name).WriteSync(&forgetPin)
		for start := range 2 {
			w.Boot(name)
			time.Sleep(time.Minute)
			if size := w.logStatus(name).Size; size != 1600 {
				t.Errorf("after start %d, the auditor has size %d", start+1, size)
			}
		}
	})
}
