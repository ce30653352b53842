package judge

import (
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// The link of a refused call may show a fork later, so it is kept while its head is open. It never
// goes into the head's entry or record: auditors follow the links that they find there.

// refusedPerHead bounds a head's links, since anyone can repeat a call.
const refusedPerHead = 8

func refusedKey(key feed.Key, rest ...byte) []byte {
	key = entry.As(entry.KindRefused, key)
	return kv.Key(kv.SpaceJudge, key[:], rest)
}

// Refused takes a witness call that got no cosignature. The proof need not be valid. It never moves a branch.
func (j *Judge) Refused(h head.Head, oldSize int64, proof head.Proof) {
	if j.Check(h.LogID(), h.Tree()) != ledger.Consistent {
		j.publish(feed.Unresolved, now(h))
	}
	if oldSize < 1 || oldSize >= h.Size() {
		return
	}
	for _, root := range j.oldRoots(h, oldSize, proof) {
		if link := (mirror.Bridge{From: head.Tree{N: oldSize, Hash: root}, To: h.Tree(), Proof: proof}); link.Check() == nil {
			if j.takeRefused(h, link) {
				j.Feed.Publish(feed.Unresolved, []feed.Entry{refusedEntry(h, link)})
			}
			return
		}
	}
}

func refusedEntry(h head.Head, link mirror.Bridge) feed.Entry {
	return feed.Entry{Key: entry.As(entry.KindRefused, entry.HeadKey(h)), Time: now(h).Time, Body: entry.Encode(h, &link)}
}

// takeRefused looks for a fork in a checked link, and reports whether it has kept the link.
func (j *Judge) takeRefused(h head.Head, link mirror.Bridge) bool {
	kept := j.keepRefused(entry.HeadKey(h), link) // First, so that of two links at one moment, one finds the other.
	if kept {
		j.env.Store.WriteSync(&kv.Batch{})
	}
	if j.vouches(h.LogID(), h.Tree()) {
		j.graftRefused(h.Log(), link)
	}
	j.crossExamine(h, link)
	return kept
}

// graftRefused teaches the mirror a link to its own branch. Anyone can fetch such links from a log
// that has a url, so there it takes only the roots that a head may be waiting for.
func (j *Judge) graftRefused(log *head.Log, link mirror.Bridge) {
	for _, prefix := range link.Prefixes() {
		if log.URL == "" || j.hasOpenOfSize(log.ID(), prefix.From.N) {
			j.graft(log.ID(), &prefix)
		}
	}
}

func (j *Judge) hasOpenOfSize(log head.LogID, size int64) (has bool) {
	prefix := entry.SizePrefix(entry.KindHead, log, size)
	j.scanOpen(prefix, kv.End(prefix), func(feed.Key, []byte) bool {
		has = true
		return false
	})
	return has
}

// keepRefused stores a link that gives the root of a size which the head's other links do not.
func (j *Judge) keepRefused(key feed.Key, link mirror.Bridge) bool {
	j.deciding.Lock()
	defer j.deciding.Unlock()
	held := j.refusedLinks(key)
	if len(held) >= refusedPerHead || !j.IsOpen(key) {
		return false
	}
	given := map[int64]bool{}
	for _, prefix := range prefixesOf(held) {
		given[prefix.From.N] = true
	}
	if !slices.ContainsFunc(link.Prefixes(), func(prefix mirror.Bridge) bool { return !given[prefix.From.N] }) {
		return false
	}
	j.noteLinked(key)
	var b kv.Batch
	b.Set(refusedKey(key, kv.Uint(link.From.N)...), peer.Encode(link))
	j.env.Store.Write(&b)
	return true
}

func (j *Judge) refusedLinks(key feed.Key) (links []mirror.Bridge) {
	j.env.Store.Scan(refusedKey(key), kv.End(refusedKey(key)), func(_, value []byte) bool {
		if link, err := peer.Decode[mirror.Bridge](value); err == nil {
			links = append(links, link)
		}
		return true
	})
	return links
}

// hasRefusedLinks spares most logs a scan for each open head.
func (j *Judge) hasRefusedLinks(log head.LogID) (has bool) {
	prefix := kv.Key(kv.SpaceJudge, entry.Prefix(entry.KindRefused, log))
	j.env.Store.Scan(prefix, kv.End(prefix), func(_, _ []byte) bool {
		has = true
		return false
	})
	return has
}

// dropRefused has b delete a head's links, and returns them. It needs j.deciding.
func (j *Judge) dropRefused(b *kv.Batch, key feed.Key) []mirror.Bridge {
	links := j.refusedLinks(key)
	for _, link := range links {
		b.Delete(refusedKey(key, kv.Uint(link.From.N)...))
	}
	return links
}
