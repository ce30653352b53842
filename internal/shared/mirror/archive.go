package mirror

import (
	"context"
	"errors"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// Earlier releases folded heads without leaving copies, and did not record which. So the relays that
// make up for missing auditors archive the hashes that an auditor had at its upgrade. This is the
// auditor's side.

// maxPages bounds what one relay can make an auditor read of a log.
const maxPages = 1 << 12

// legacy returns the size of the branch at the upgrade. It is 0 if no earlier release has run the branch.
func (m *Mirror) legacy() int64 {
	data, _ := m.shelf.store.Get(m.shelf.key(kindLegacy))
	size, _ := peer.Decode[int64](data) // A relay has none.
	return size
}

// noteLegacy records that size, when this release first opens the mirror.
func (m *Mirror) noteLegacy() {
	if _, noted := m.shelf.store.Get(m.shelf.key(kindLegacy)); !noted && m.set.options.Auditor {
		var b kv.Batch
		b.Set(m.shelf.key(kindLegacy), peer.Encode(m.branch.size()))
		m.shelf.store.Write(&b)
	}
}

// TradeArchives takes a relay's archives once for each disk, and gives it those that it lacks.
func (s *Set) TradeArchives(ctx context.Context, relay string) error {
	sizes, err := callOnce(ctx, s, archiveSizes, relay, struct{}{})
	if errors.Is(err, peer.ErrRefused) { // It is of an earlier release.
		return nil
	} else if err != nil {
		return err
	}
	theirs := map[head.LogID]int64{}
	for _, archived := range sizes {
		theirs[archived.Log] = archived.Size
	}
	for _, m := range s.allKept() {
		if err := m.takeArchive(ctx, relay, theirs[m.shelf.log]); err != nil {
			return err
		}
		if size := m.legacy(); size > theirs[m.shelf.log] {
			if err := m.giveArchive(ctx, relay, size); err != nil {
				return err
			}
		}
	}
	return nil
}

// HasArchivesToTrade reports whether there is anything to give, or an archive was left for later.
func (s *Set) HasArchivesToTrade() bool {
	return s.archiveWaits.Load() || slices.ContainsFunc(s.allKept(), func(m *Mirror) bool { return m.legacy() > 0 })
}

func callOnce[Request, Reply any](ctx context.Context, s *Set, method peer.Method[Request, Reply], to string, request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, s.env.Net, to, request)
}

// takeArchive goes by relay, since one may lie. It leaves for later an archive that would hang from nothing.
func (m *Mirror) takeArchive(ctx context.Context, relay string, size int64) error {
	key := m.shelf.key(kindTraded, []byte(relay))
	if _, traded := m.shelf.store.Get(key); traded || size <= 0 {
		return nil
	}
	if _, known := m.RootAt(size); !known {
		m.set.archiveWaits.Store(true)
		return nil
	}
	for below, pages := int64(head.MaxTreeSize), 0; below > 0 && pages < maxPages; pages++ {
		page, err := callOnce(ctx, m.set, archiveGet, relay, archivePage{Log: m.shelf.log, Size: below})
		if err != nil {
			return err
		}
		m.TakeLineage(page.Row)
		below = min(page.Size, below-1)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var b kv.Batch
	b.Set(key, nil)
	b.Set(m.shelf.key(kindLegacy), peer.Encode(max(size, m.legacy())))
	m.shelf.store.Write(&b)
	return nil
}

func (m *Mirror) giveArchive(ctx context.Context, relay string, size int64) error {
	if _, known := m.RootAt(size); !known {
		return nil
	}
	for below := size; below > 0; {
		var row Row
		m.metered(func() { row = m.branch.row(size, order{spans: spanSet{{0, below}}, budget: pageHashes}) })
		kept, err := callOnce(ctx, m.set, archivePut, relay, archivePage{Log: m.shelf.log, Size: below, Row: peer.Encode(row)})
		if err != nil {
			return err
		}
		if !kept {
			m.logger.Warn("a relay has no room for the oldest hashes from before the upgrade; add auditors up to three", "relay", relay, "below", below)
			break
		}
		below = min(row.wholeFrom(), below-1)
	}
	if _, err := callOnce(ctx, m.set, archivePut, relay, archivePage{Log: m.shelf.log, Size: size}); err != nil {
		return err
	}
	var b kv.Batch
	b.Set(m.shelf.key(kindTraded, []byte(relay)), nil)
	m.shelf.store.Write(&b)
	return nil
}
