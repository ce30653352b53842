package e2e

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

// No live owner can tell these backups from intact disks.
func TestBackupsRestoredInTurnWhileAllRestartKeepADeadRelaysFork(t *testing.T) {
	w := newWorld(t, 3, 1)
	owner, others := w.Relays[0], w.Relays[1:]
	restores := []func(){w.snapshot(others[0]), w.snapshot(others[1])}
	victim := w.fork("only here", owner)
	owner.Kill()
	for i, restore := range restores {
		kill(others...)
		restore()
		must.Do(others[1-i].Start())
		w.restart(others[i])
	}
	wipe(owner)
	w.restart(owner)
	w.traffic(w.Relays...)
	w.awaitProof(victim)
}
