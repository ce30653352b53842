package witness_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestACosignatureAtAnyRelayBindsWhenEveryHolderHasForgotten(t *testing.T) {
	for name, c := range map[string]struct{ backups, newKey, noURL, onlyCalled bool }{
		"empty disks":                    {},
		"empty disks, no url":            {noURL: true},
		"old disks":                      {backups: true},
		"old disks, no url":              {backups: true, noURL: true},
		"a backup with a new key's mark": {newKey: true},
		"empty disks, a head that no poll has brought": {onlyCalled: true},
		"old disks, a head that no poll has brought":   {backups: true, onlyCalled: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
				n := sim.New(t, 6, 1, sim.Log{Log: log, NoURL: c.noURL})
				n.BootAll()
				expectCosigned(t, n, log.Branch, 100)
				time.Sleep(10 * time.Second)
				ring := n.Directory().After(subject, directory.Relay)
				forgetful, disks := []string{subject}, map[string]*kv.Memory{}
				for _, holder := range ring[:5] {
					forgetful = append(forgetful, holder.Name)
				}
				for _, name := range forgetful {
					if disks[name] = kv.NewMemory(); c.backups {
						disks[name] = n.Disk(name).CrashImage()
					}
				}
				if !c.onlyCalled {
					log.Grow(20)
				}
				expectCosigned(t, n, log.Branch, 120)
				time.Sleep(10 * time.Second)

				for name, disk := range disks {
					n.SetDisk(name, disk)
				}
				fork := mislead(log)
				n.Prepare = func(env *host.Env) { env.KeyIsNew = c.newKey }
				for _, name := range forgetful {
					if !c.newKey || name != ring[0].Name {
						n.Boot(name)
					}
				}
				expectRefused(t, n, fork, time.Minute)
				expectCosigned(t, n, log.Branch, 140)
			})
		})
	}
}
