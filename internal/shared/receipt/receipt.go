// Package receipt is an auditor's signed word that a head is on three auditors' disks, and
// either has its proof there or is on three relays too. It frees the head at the relay that took it.
//
// An auditor signs the root of a small Merkle tree of findings, and each receipt has the path to
// its own leaf. So a batch costs one signature, yet every hop can regroup its receipts, and none
// shows another head of the batch.
package receipt

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/mirror"
)

const (
	// maxEvidence leaves room for two of the largest heads, escaped, and their proofs.
	maxEvidence = 12*head.MaxSize + 16<<10
	maxHashes   = 128
	// maxRemembered is some seconds of all auditors' batches.
	maxRemembered = 8192
)

// SubjectOf names a head with its signers. Any key may be dropped later, so only heads with
// one subject can share an offer or a receipt.
// It leaves out the signatures' bytes, which a log can vary for each client.
func SubjectOf(h head.Head) head.ID {
	id := h.ID()
	data := append(make([]byte, 0, 2*len(id)), id[:]...)
	afterText := h.Bytes()[max(len(h.Text())-1, 0):] // The text is seldom in the processor's cache.
	for _, signer := range entry.SignersOf(afterText) {
		data = binary.BigEndian.AppendUint32(data, signer)
	}
	return sha256.Sum256(data)
}

// Finding is what an auditor has to say about a head.
type Finding struct {
	// Head names the head and the offer of it, so that a receipt cannot be replayed and need not be recent.
	Head head.ID
	// Held is set if the auditor cannot judge the head yet.
	Held bool
	// Bridge leads from a consistent head to a recent tree of the auditor's branch.
	Bridge *mirror.Bridge
	// Evidence sets a conflicting head against a public one, as JSON.
	Evidence []byte
	// Undeposited is set if the head has no proof, and the relays' safes had no room for it.
	// Such a receipt ends the offer, but frees nothing.
	Undeposited bool
}

// Receipt is a Finding with its signature. Only Verifier.VerifyID makes it worth anything.
type Receipt struct {
	Auditor   string `cbor:"a"`
	Signature []byte `cbor:"s"`
	// Salt keeps the hashes in other receipts from confirming a guess at this head.
	Salt        [16]byte       `cbor:"n"`
	Index       int64          `cbor:"i,omitzero"`
	Path        mirror.Hashes  `cbor:"p,omitzero"`
	Held        bool           `cbor:"h,omitzero"`
	Bridge      *mirror.Bridge `cbor:"b,omitzero"`
	Evidence    []byte         `cbor:"e,omitzero"`
	Undeposited bool           `cbor:"u,omitzero"`
}

// plausible reports whether r is no larger than an honest receipt can be.
func (r Receipt) plausible() bool {
	return len(r.Signature) == ed25519.SignatureSize && len(r.Auditor) < 256 && len(r.Evidence) <= maxEvidence &&
		len(r.Path) <= maxHashes && (r.Bridge == nil || len(r.Bridge.Proof) <= maxHashes)
}

func (r Receipt) leaf(id head.ID) head.Hash {
	evidence := sha256.Sum256(r.Evidence)
	data := append(append(append(append(make([]byte, 0, 2048), 0), r.Salt[:]...), id[:]...), evidence[:]...)
	if r.Undeposited { // Stamps in a store of format 3 were signed without this field.
		data = append(data, '@')
	}
	if data = strconv.AppendBool(data, r.Held); r.Bridge != nil {
		b := r.Bridge
		for _, tree := range [2]head.Tree{b.From, b.To} {
			data = append(append(data, kv.Uint(tree.N)...), tree.Hash[:]...)
		}
		for i := range b.Proof {
			data = append(data, b.Proof[i][:]...)
		}
	}
	return sha256.Sum256(data)
}

// root climbs a tree that is padded to a power of two, so an index's bits give the turns.
func (r Receipt) root(id head.ID) head.Hash {
	hash := r.leaf(id)
	for level, sibling := range r.Path {
		if r.Index>>level&1 == 0 {
			hash = tlog.NodeHash(hash, sibling)
		} else {
			hash = tlog.NodeHash(sibling, hash)
		}
	}
	return hash
}

func message(root head.Hash) []byte { return append([]byte("treepollen receipt 1\n"), root[:]...) }

// Verifier checks receipts, and each batch's signature once. The zero value is ready.
type Verifier struct {
	keys keys

	mu           sync.Mutex
	newer, older map[signed]struct{}
}

type signed struct {
	key  [ed25519.PublicKeySize]byte
	root head.Hash
}

// VerifyID reports whether an auditor of d has signed r for what a Finding named.
func (v *Verifier) VerifyID(d *directory.Directory, id head.ID, r Receipt) bool {
	auditor, _ := d.Node(r.Auditor)
	if auditor.Role != directory.Auditor || !r.plausible() {
		return false
	}
	batch := signed{[ed25519.PublicKeySize]byte(auditor.Key), r.root(id)}
	v.mu.Lock()
	known := slices.ContainsFunc([]map[signed]struct{}{v.newer, v.older}, func(m map[signed]struct{}) bool { _, ok := m[batch]; return ok })
	v.mu.Unlock()
	if known || !v.keys.verify(batch.key, message(batch.root), r.Signature) {
		return known || auditor.OldKey != nil && ed25519.Verify(auditor.OldKey, message(batch.root), r.Signature)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.newer == nil || len(v.newer) == maxRemembered {
		v.newer, v.older = map[signed]struct{}{}, v.newer
	}
	v.newer[batch] = struct{}{}
	return true
}
