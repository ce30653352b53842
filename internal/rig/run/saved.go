package run

import (
	"time"

	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// Saved returns the history in config.Stores as of now, and its logs' epoch, for a driver that starts the nodes by itself.
func Saved(config Config) (a *past.Almanac, epoch time.Time, err error) {
	m := &machine{Config: config, logs: map[*plan.Log]*simlog.Log{}}
	if m.past, err = readPast(m.Plan.Scenario, m.Stores, time.Now()); err != nil {
		return nil, epoch, err
	}
	m.simulateLogs()
	a, err = m.bindUntil(time.Now())
	return a, m.past.Epoch, err
}
