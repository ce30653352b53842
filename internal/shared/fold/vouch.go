package fold

import (
	"context"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// Vouch asks an auditor, for each tree, whether it has synced the hashes that
// make the tree a prefix of a public head, or keeps a head of that tree for good, as three relays do. The trees are those of public heads.
const Vouch peer.Method[[]Tree, []bool] = "fold.vouch"

// Tree is a size and root of one log.
type Tree struct {
	Log  head.LogID
	Size int64
	Root head.Hash
}

const (
	// Vouchers is how many auditors must be able to prove a head that a relay drops.
	Vouchers       = 3
	maxAsked       = 8
	maxTrees       = 1024
	treesPerSecond = 2000
	vouchLimit     = 8 * time.Second
)

func (f *Folder) vouch(ctx context.Context, from string, trees []Tree) ([]bool, error) {
	if err := f.shares.Wait(ctx, from, len(trees)); err != nil {
		return nil, err
	}
	kept := f.keepsUnresolved(ctx, trees)
	for i, provable := range f.provable(trees) {
		kept[i] = kept[i] || provable
	}
	return kept, nil
}

// keepsUnresolved says for each tree whether this auditor has an unresolved head of it, and has put that in the store.
func (f *Folder) keepsUnresolved(ctx context.Context, trees []Tree) []bool {
	keys, kept := make([]feed.Key, len(trees)), make([]bool, len(trees))
	var lacking []feed.Key
	for i, tree := range trees {
		if keys[i], kept[i] = f.findUnresolved(tree); kept[i] && !f.isSecured(keys[i]) {
			lacking = append(lacking, keys[i])
		}
	}
	f.secure(ctx, lacking)
	for i, key := range keys {
		kept[i] = kept[i] && f.isSecured(key)
	}
	return kept
}

// findUnresolved looks for a head of a tree that this auditor cannot judge, and so will not fold.
// Relays have such heads of a log with no URL.
func (f *Folder) findUnresolved(tree Tree) (key feed.Key, found bool) {
	const maxRead = 16
	prefix, read := entry.SizePrefix(entry.KindHead, tree.Log, max(tree.Size, 0)), 0
	f.ledger.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		if held, _ := entry.TreeOf(record.Entry); held.Hash == tree.Root && ledger.VerdictOf(record) == ledger.Unresolved {
			key, found = record.Key, true
		}
		read++
		return !found && read < maxRead
	})
	return key, found
}

func (f *Folder) provable(trees []Tree) []bool {
	provable := make([]bool, len(trees))
	for i, tree := range trees {
		provable[i] = f.ledger.Covers(tree.Log, head.Tree{N: tree.Size, Hash: tree.Root})
	}
	f.env.Store.WriteSync(&kv.Batch{})
	return provable
}

// vouchedFor asks the auditors next on the ring until enough vouch for each tree.
func (f *Folder) vouchedFor(ctx context.Context, trees []Tree) []bool {
	votes, safe, unsafe := make([]int, len(trees)), make([]bool, len(trees)), len(trees)
	auditors := f.env.Directory.Get().After(f.env.Self, directory.Auditor)
	method, enough := Vouch, Vouchers
	if len(auditors) < Vouchers {
		method, enough = copied, 1
	}
	for _, auditor := range auditors[:min(len(auditors), maxAsked)] {
		if unsafe == 0 {
			break
		}
		callCtx, cancel := context.WithTimeout(ctx, vouchLimit)
		answers, err := method.Call(callCtx, f.env.Net, auditor.Name, trees)
		cancel()
		if err != nil || len(answers) != len(trees) {
			continue
		}
		for i, yes := range answers {
			if yes {
				if votes[i]++; votes[i] == enough {
					safe[i] = true
					unsafe--
				}
			}
		}
	}
	return safe
}
