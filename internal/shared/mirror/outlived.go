package mirror

import (
	"context"
	"encoding/hex"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// One auditor's larger tip may be a log's lie to that one, and so holds nobody up. But those that shared
// it may have been removed since, and the log may have gone back. Then it has the last copy of those hashes.

// askOutlived gives the size of an auditor's branch when another auditor was last removed, or 0.
const askOutlived peer.Method[head.LogID, int64] = "mirror.outlived"

// company is the auditors' keys as a mirror last saw them, and its size when one of them last went.
type company struct {
	Keys     []string
	Outlived int64
}

// noteCompany brings that record up to date, and returns its size. It needs the lock.
func (m *Mirror) noteCompany() (outlived int64) {
	if !m.set.options.Auditor {
		return 0
	}
	data, _ := m.shelf.store.Get(m.shelf.key(kindCompany))
	before, _ := peer.Decode[company](data) // Having none is normal.
	now := company{Outlived: before.Outlived}
	staying := map[string]bool{} // An auditor whose keys overlap keeps its disk.
	for _, auditor := range m.set.env.Directory.Get().Authors() {
		now.Keys = append(now.Keys, hex.EncodeToString(auditor.Key))
		for _, key := range auditor.Keys() {
			staying[hex.EncodeToString(key)] = true
		}
	}
	if slices.ContainsFunc(before.Keys, func(key string) bool { return !staying[key] }) {
		now.Outlived = m.branch.size()
	}
	if !slices.Equal(now.Keys, before.Keys) {
		var b kv.Batch
		b.Set(m.shelf.key(kindCompany), peer.Encode(now))
		m.shelf.store.Write(&b)
	}
	return now.Outlived
}

func (s *Set) serveOutlived(ctx context.Context, from string, log head.LogID) (int64, error) {
	m, err := s.admit(ctx, from, log)
	if err != nil {
		return 0, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.noteCompany(), nil
}

// owedSize is how much of another auditor's tip this one must reach before that one may go.
func (m *Mirror) owedSize(ctx context.Context, source string, theirs int64) (int64, error) {
	if own, _ := m.Tip(); theirs <= own.Size() || m.set.env.Directory.Get().IsLeaving(source) {
		return theirs, nil
	}
	outlived, err := callOnce(ctx, m.set, askOutlived, source, m.shelf.log)
	return min(outlived, theirs), err
}
