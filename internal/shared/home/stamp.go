package home

import (
	"crypto/sha256"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// Relays are not trusted, so an auditor stamps the copies that it leaves with them. A stamp is
// signed like a receipt, under a name that no head has.
func stampID(body entry.Body) head.ID {
	body.Stamp = nil
	return sha256.Sum256(append([]byte("treepollen copy 1\n"), peer.Encode(body)...))
}

func (k *Keeper) stamp(copies []feed.Entry) []feed.Entry {
	bodies, findings := make([]entry.Body, len(copies)), make([]receipt.Finding, len(copies))
	for i, e := range copies {
		bodies[i], _ = entry.Decode(e.Body) // The relay verifies it.
		findings[i].Head = stampID(bodies[i])
	}
	stamped := make([]feed.Entry, len(copies))
	for i, stamp := range receipt.Issue(k.env.Self, k.env.Key, findings) {
		bodies[i].Stamp = peer.Encode(stamp)
		stamped[i] = feed.Entry{Key: copies[i].Key, Time: copies[i].Time, Body: peer.Encode(bodies[i])}
	}
	return stamped
}

func (k *Keeper) isStamped(d *directory.Directory, e feed.Entry) bool {
	body, _ := entry.Decode(e.Body)
	stamp, err := peer.Decode[receipt.Receipt](body.Stamp)
	return err == nil && k.stamps.VerifyID(d, stampID(body), stamp)
}
