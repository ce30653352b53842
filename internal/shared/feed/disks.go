package feed

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"keelstone.example/treepollen/internal/machine/kv"
)

// A relay's new disk counts once it has heard a ready auditor, which may stop before that. So an auditor
// remembers the new disks beside which it caught up: what they may have lost is on its own disk since then.

// diskName tells a new disk from the node's other ones. If a crash takes the name, the disk passes for another.
func diskName(disk kv.Store) uint64 {
	name, _ := disk.Get(tableKey(tableDiskNames, nil))
	if len(name) != 8 {
		name = kv.Uint(rand.Uint64() | 1)
		var b kv.Batch
		b.Set(tableKey(tableDiskNames, nil), name)
		disk.Write(&b)
	}
	return binary.BigEndian.Uint64(name)
}

// knowsDisk reports whether this auditor has caught up since a peer got its new disk.
func (f *Feed) knowsDisk(name string, s Standing) bool {
	return s.NewDisk != 0 && !f.isBlank() && f.hasNoted(name, s.NewDisk)
}

func (f *Feed) hasNoted(name string, disk uint64) bool {
	noted, _ := f.disk.Get(tableKey(tableDiskNames, []byte(name)))
	return bytes.Equal(noted, kv.Uint(disk))
}

func (f *Feed) noteDisks(heard map[string]Standing) {
	var b kv.Batch
	for name, s := range heard {
		if s.NewDisk != 0 && !f.hasNoted(name, s.NewDisk) {
			b.Set(tableKey(tableDiskNames, []byte(name)), kv.Uint(s.NewDisk))
		}
	}
	if b.Len() > 0 {
		f.disk.WriteSync(&b)
	}
}
