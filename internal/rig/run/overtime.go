package run

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/rig/report"
)

// playOvertime tells late from lost. If the settling time has run out with something still
// awaited, the run has failed. It goes on with few clients, to show whether the network catches up.
func (m *machine) playOvertime(ctx context.Context) error {
	if m.Overtime == 0 || m.earlyEnd.Load() != nil {
		return nil
	}
	m.clients.Thin() // On an overloaded machine, even the look would take minutes.
	facts, whole, err := m.readRecords(ctx)
	if !whole {
		return err
	}
	if m.part.Late = report.Awaited(m.part, facts); m.part.Late == "" {
		return nil
	}
	m.Log.Info("overtime", "for", m.part.Late)
	close(m.overtimeBegun)
	return m.awaitEnd(ctx)
}

// overtime is how far the run's end has been put off.
func (m *machine) overtime() time.Duration {
	select {
	case <-m.overtimeBegun:
		return m.Overtime
	default:
		return 0
	}
}

// awaitOvertime reports false if the run ends without any.
func (m *machine) awaitOvertime(ctx context.Context) bool {
	select {
	case <-m.overtimeBegun:
		return true
	case <-ctx.Done():
		return false
	}
}
