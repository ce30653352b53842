package run

import (
	"cmp"
	"path/filepath"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/stored"
)

// fillStore returns the folder of the store that auditors start with, if the scenario has one.
func (m *machine) fillStore() (string, error) {
	wanted, began := m.Plan.Scenario.Stored, time.Now()
	at := slices.IndexFunc(m.Plan.Logs, func(l *plan.Log) bool { return l.Name == wanted.Log })
	if at < 0 {
		return "", nil
	}
	folder := filepath.Join(cmp.Or(m.Stores, m.Data), "stored")
	err := stored.Fill(stored.Config{
		Folder: folder, Directory: m.Plan.LastEdition().Directory, Log: m.logs[m.Plan.Logs[at]], Heads: wanted.Heads, Over: wanted.Over.Duration,
	})
	if err == nil {
		m.Log.Info("the store is filled", "heads", wanted.Heads, "mib", procstat.FolderSize(folder)>>20, "after", time.Since(began).Round(time.Millisecond))
	}
	return folder, err
}
