package mix

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// restore takes back the heads that got "retry" before a restart. They wait for a new crowd, and behind acknowledged heads.
func (m *Mix) restore(ctx context.Context) {
	var pacer clock.Pacer
	for number, checkpoint := range m.backlog.Saver.Earlier {
		if pacer.Pace(); ctx.Err() != nil {
			return
		}
		h, err := m.env.Directory.Get().Carried().Open(checkpoint)
		if err != nil {
			m.backlog.Saver.Forget(number)
			continue
		}
		for !m.takeBack(Entry{Head: h, Spare: true, Urgent: m.conflicts(h), Saved: number}) && clock.Sleep(ctx, time.Second) {
			pacer = clock.Pacer{}
		}
	}
}

func (m *Mix) takeBack(e Entry) (hadRoom bool) {
	m.arrive(noClient, func(_ uint64, came time.Time) { hadRoom = m.backlog.Restore(e, came) })
	return hadRoom
}
