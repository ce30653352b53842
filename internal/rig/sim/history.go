package sim

import (
	"os"
	"path/filepath"
	"time"

	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Mature gives the nodes the almanac of all that some logs have lately signed. It must come before any node starts.
func (n *Network) Mature(history time.Duration, logs []*simlog.Log) {
	const room = 1 << 30
	a := must.Get(past.Bind(past.Config{
		Folder: n.t.TempDir(), Logs: n.Directory().Logs(), Sims: logs, From: time.Now().Add(-history), To: time.Now(), Room: room,
	}))
	disks := map[directory.Role]*kv.Memory{directory.Relay: kv.NewMemory(), directory.Auditor: kv.NewMemory()}
	for _, page := range a.Pages() {
		name := page.Digest.String()
		must.Do(blobs.In(disks[directory.Relay]).Put(name, must.Get(os.ReadFile(filepath.Join(a.Folder, name)))))
	}
	for _, v := range a.Volumes {
		almanac.Found(disks[directory.Auditor], v.Log, v.End, v.Labels)
	}
	for role, disk := range disks {
		disk.WriteSync(new(kv.Batch))
		for _, name := range n.Names(role) {
			n.SetDisk(name, disk.CrashImage())
		}
	}
}
