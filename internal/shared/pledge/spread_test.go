package pledge

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAPledgeAtTheNearestHoldersIsRecalledThoughNoSpreadHolderHasIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const auditor = "auditor-0"
		cluster := hosttest.New(t, 12, 9)
		nearest := cluster.Directory().NearestHolders(auditor)
		d := cluster.Amend(func(spec *directory.Spec) {
			spec.Serial = 1
			for i, node := range spec.Nodes {
				if spec.Nodes[i].Zone = fmt.Sprint("zone-", i); slices.Contains(nearest, node.Name) {
					spec.Nodes[i].Zone = "near"
				}
			}
		})
		key := hosttest.Key(auditor)
		p := Pledge{Mark: Mark{1, 1}, Serial: 1, DirectoryKey: d.Keeper(), Holders: nearest, Claims: []Claim{{Tree: head.Tree{N: 7}}}}
		p.Signature = ed25519.Sign(key, p.message())
		cluster.Disk(auditor)
		cluster.SetDisk(auditor, kv.NewMemory())
		envs, copies := map[string]host.Env{}, 0
		for _, name := range d.Everyone() {
			envs[name] = cluster.Start(name, func(env host.Env) func(context.Context) {
				Hold(env)
				return nil
			})
			if slices.Contains(nearest, name) && !slices.Contains(d.PledgeHolders(auditor), name) {
				envs[name].Store.WriteSync(storing(ed25519.PublicKey(key[ed25519.SeedSize:]), p))
				copies++
			}
		}
		if claims, err := NewBook(envs[auditor]).Recall(t.Context()); err != nil || len(claims) != 1 || copies < quorumOf(nearest) {
			t.Errorf("from %d copies it recalls %v, %v", copies, claims, err)
		}
	})
}
