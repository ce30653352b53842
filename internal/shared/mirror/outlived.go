package mirror

import (
	"encoding/hex"
	"slices"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// One auditor's larger tip may be a log's lie to that one, and so holds nobody up. But those that shared
// it may have been removed since, and the log may have gone back. Then it has the last copy of those hashes.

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
