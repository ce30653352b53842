package run

import (
	"context"
	"os"

	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/report"
)

// countSpent notes what the duration took of this process, its clients and its logs.
func (m *machine) countSpent(ctx context.Context) (spent report.Spent) {
	if m.until(ctx, 0) {
		spent.Add(-1, m.spentSoFar())
		m.until(ctx, m.Plan.Scenario.Duration.Duration)
		spent.Add(1, m.spentSoFar())
	}
	return spent
}

func (m *machine) spentSoFar() report.Spent {
	self, _ := procstat.Read(os.Getpid()) // without /proc, no node has figures either
	spent := report.Spent{CPU: self.CPU, ClientBytes: m.clients.Bytes()}
	for _, a := range m.askers {
		for _, requests := range a.summary().Requests {
			spent.LogRequests += int64(requests)
		}
	}
	return spent
}
