package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func (w *world) mustRun(args ...string) {
	w.t.Helper()
	if output, err := w.command(nil, args...); err != nil {
		w.t.Fatalf("%q: %v\n%s", args, err, output)
	}
}

func TestADeadRelaysOldHeadsOutliveEveryOtherDiskInTurn(t *testing.T) {
	t.Parallel()
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 70_000})
	listed := served(t, log, log)
	listed.HeadsPerHour = 3600
	w := worldOf(t, 5, 2, log, listed)
	w.awaitMirrors()
	var forks, honest []simlog.Head
	for first := int64(1001); first < 1301; first += 10 {
		forks = append(forks, log.Fork("old", 1000).Sign(first))
		notes := [][]byte{forks[len(forks)-1].Note}
		for size := first + 1; size < first+10; size++ {
			honest, notes = append(honest, log.Sign(size)), append(notes, log.Sign(size).Note)
		}
		holder := w.As(w.newClient(), w.Relays[0])
		w.await("the relay takes the heads", func() bool {
			_, err := holder.Submit(t.Context(), notes)
			return err == nil
		})
	}
	w.Relays[0].Kill()
	time.Sleep(quiet) // Its lease lapses.
	for _, relay := range w.Relays[1:] {
		relay.Kill()
		wipe(relay)
		w.restart(relay)
	}
	w.traffic(w.Relays[1:]...)
	for _, h := range forks {
		w.awaitVerdict(h, api.Conflicting)
	}
	for _, h := range honest {
		w.awaitVerdict(h, api.Consistent)
	}
}

func TestAnAuditorThatCannotSaveAnEditionSaysSoAndStillHearsForks(t *testing.T) {
	w := newWorld(t, 3, 2)
	auditor := w.Auditors[0]
	// No file can replace a folder.
	saved := filepath.Join(auditor.Dir, nodedir.DataDir, nodedir.DirectoryFile)
	must.Do(os.RemoveAll(saved))
	must.Do(os.Mkdir(saved, 0o700))
	w.mustRun("directory", "sign", "--dir", "network")
	w.mustRun("directory", "push", "--dir", "network", w.Relays[0].URL)
	w.await("the auditor is unready with the old edition", func() bool {
		var status api.Status
		return auditor.Get(t.Context(), "/v1/status", &status) == nil && !status.Ready && status.Directory == 1
	})
	w.traffic(w.Relays...)
	w.awaitProof(w.fork("victim", w.Relays[0]))
}

func TestAnAuditorWhoseSyncsHangStopsAndCatchesUp(t *testing.T) {
	if err := exec.CommandContext(t.Context(), "strace", "-V").Run(); err != nil || os.Geteuid() != 0 {
		t.Skip("it takes strace, and root to attach it")
	}
	w := newWorld(t, 3, 2)
	auditor := w.Auditors[0]
	tracer := exec.CommandContext(t.Context(), "strace", "-f", "-o", os.DevNull, "-p", fmt.Sprint(auditor.Pid()),
		"-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=600s")
	said := must.Get(tracer.StderrPipe())
	must.Do(tracer.Start())
	must.Get(said.Read(make([]byte, 1))) // It has attached.
	w.traffic(w.Relays...)
	victim := w.fork("victim", w.Relays[0])
	w.await("the auditor no longer says that it is ready", func() bool {
		var status api.Status
		ctx, cancel := context.WithTimeout(t.Context(), quiet) // The tracer keeps a dead node's port open.
		defer cancel()
		return auditor.Get(ctx, "/v1/status", &status) != nil || !status.Ready
	})
	must.Do(tracer.Process.Kill())
	_ = tracer.Wait()
	if err := auditor.Stop(); err == nil {
		t.Error("the auditor had not failed")
	}
	w.restart(auditor)
	w.awaitProof(victim)
}
