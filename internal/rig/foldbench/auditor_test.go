package foldbench

import (
	"context"
	"testing"

	"keelstone.example/treepollen/internal/auditor"
)

func TestAuditor(t *testing.T) {
	simulate(t, "auditor-0", *days, func(ctx context.Context, b *bench) {
		a := auditor.New(b.env)
		b.running.Go(func() { a.Run(ctx) })
		b.liveDays(*days, noClients)
		b.logHeads()
		b.plot("folding-auditor.svg", "An auditor", 0, 0)

		// From a few days after the window is full, only the mirrors grow.
		const full = 20
		if *days <= full {
			return
		}
		var entries int64
		for _, log := range b.logs {
			entries += log.Size() - log.SizeAt(b.start.Add(full*day))
		}
		perEntry := slope(b.samples[full*stepsPerDay:]) * float64(*days-full) * mib / float64(entries)
		if b.t.Logf("after day %d: %d log entries, %.1f bytes of disk each", full, entries, perEntry); perEntry > 40 {
			b.t.Error("that is more than 40")
		}
	})
}

// slope is the disk's growth a day, by least squares.
func slope(samples []sample) float64 {
	var x, y, xx, xy float64
	for _, s := range samples {
		x, y, xx, xy = x+s.day, y+s.disk, xx+s.day*s.day, xy+s.day*s.disk
	}
	n := float64(len(samples))
	return (n*xy - x*y) / (n*xx - x*x)
}
