package judge

import (
	"context"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// A retired log may answer a confirmation with a head above the tip. To publish that would make the others
// poll, and confirm in turn. So the log's lead keeps the largest, and each new one is linked with that.

// swapShown gives the lead such a head, for the one that it had.
const swapShown peer.Method[[]byte, []byte] = "judge.shown"

func (j *Judge) serveShown(_ context.Context, _ string, checkpoint []byte) ([]byte, error) {
	h, err := j.env.Directory.Get().Logs().Open(checkpoint)
	if err != nil {
		return nil, err
	}
	if before := j.keepShown(h); !before.IsZero() {
		return before.Bytes(), nil
	}
	return nil, nil
}

func (j *Judge) keepShown(h head.Head) (before head.Head) {
	j.with(h.LogID(), func(d *docket) {
		if before = d.confirmed.shown; h.Size() > before.Size() {
			d.confirmed.shown = h
		}
	})
	return before
}

// compareShown publishes h, with each earlier head that the log does not link to it.
func (j *Judge) compareShown(ctx context.Context, m *mirror.Mirror, h head.Head) {
	d, earlier := j.env.Directory.Get(), []head.Head{j.keepShown(h)}
	if lead := home.Of(d, home.SpotOf(h.LogID(), 0), 1, j.Homes.Up); len(lead) == 1 && lead[0] != j.env.Self {
		calling, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		checkpoint, _ := swapShown.Call(calling, j.env.Net, lead[0], h.Bytes()) // One that is down has none.
		if other, err := d.Logs().Open(checkpoint); err == nil && other.LogID() == h.LogID() {
			earlier = append(earlier, other)
		}
	}
	for _, other := range earlier {
		if !other.IsZero() && !j.vouches(h.LogID(), other.Tree()) && !m.AreLinked(ctx, other.Tree(), h.Tree()) {
			j.Polled(other)
			j.Polled(h)
		}
	}
}
