package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
)

// standardLogs span what real logs do, in order of popularity: up to 10^9 entries, up to 115 new
// ones a second, and a signature between once a second and once an hour.
var standardLogs = []struct {
	size      int64
	growth    float64
	signEvery time.Duration
}{
	{1_000_000_000, 115, time.Second},
	{600_000_000, 60, 10 * time.Second},
	{250_000_000, 25, time.Minute},
	{400_000_000, 40, 5 * time.Second},
	{90_000_000, 10, time.Minute},
	{45_000_000, 4, 30 * time.Second},
	{150_000_000, 15, 2 * time.Minute},
	{20_000_000, 2, time.Minute},
	{8_000_000, 1, 5 * time.Minute},
	{3_000_000, 0.3, time.Minute},
	{900_000, 0.1, 10 * time.Minute},
	{120_000, 0.01, 30 * time.Minute},
	{20_000, 0.002, time.Hour},
	{700, 0, time.Hour},
}

// AllLogs returns the standard logs, named log-1 and up, and then the scenario's own.
func (s *Scenario) AllLogs() []Log {
	var logs []Log
	for i, l := range standardLogs[:s.Network.StandardLogs] {
		logs = append(logs, Log{Name: fmt.Sprintf("log-%d", i+1), API: s.Network.LogAPI, Size: l.size, Growth: l.growth, SignEvery: Span{l.signEvery}})
	}
	logs = append(logs, s.Logs...)
	for i := range logs {
		if l := &logs[i]; slices.Contains(s.Network.Afresh, l.Name) {
			l.Timestamped, l.HeadsPerHour = true, cmp.Or(l.HeadsPerHour, maxHeadsPerHour)
			l.Quirks = append(slices.Clone(l.Quirks), simlog.ResignTimestamp)
		}
		logs[i].fillDefaults()
	}
	return logs
}

func (l *Log) fillDefaults() {
	if l.SignEvery.Duration == 0 {
		l.SignEvery.Duration = time.Minute
	}
	if l.HeadsPerHour == 0 {
		// An honest log declares what it signs, with room to spare.
		l.HeadsPerHour = max(120, int(2*time.Hour/l.SignEvery.Duration))
	}
}
