package mirror

import (
	"context"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/source"
)

// While a log has no tiles, its growth leaves out hashes and records no gap. A later edition may give it tiles.

// noteUntiled records that the log has no tiles now. It needs the lock.
func (m *Mirror) noteUntiled(batch *kv.Batch) {
	if m.untiled || !m.set.options.Auditor {
		return
	}
	if log, listed := m.log(); listed && !source.HasTiles(log) {
		m.untiled = true
		batch.Set(m.shelf.key(kindUntiled), nil)
	}
}

// wasUntiled reports whether the branch has been followed without tiles. Earlier releases did not
// record that, so it looks, once in a run, for tiles that their growth lacks outside the gaps.
func (m *Mirror) wasUntiled(ctx context.Context) bool {
	m.mu.Lock()
	untiled, scanned := m.untiled, m.scanned
	grown := spanSet{{0, m.branch.size()}}.within(span{m.began, m.legacy() + tileWidth - 1}).without(m.gaps)
	m.mu.Unlock()
	if untiled || scanned || m.legacy() == 0 {
		return untiled
	}
	var pacer clock.Pacer
	for _, s := range grown {
		first, below := (s.Lo+tileWidth-1)/tileWidth, s.Hi/tileWidth
		if first >= below {
			continue
		}
		lacking := below - first
		m.shelf.scanTiles(0, first, below, func(_ int64, data []byte) bool {
			if pacer.Pace(); len(data) < tileWidth*tlog.HashSize {
				return false
			}
			lacking--
			return ctx.Err() == nil
		})
		untiled = untiled || lacking > 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if ctx.Err() == nil {
		m.untiled, m.scanned = m.untiled || untiled, true
	}
	return untiled
}
