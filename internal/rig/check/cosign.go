package check

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"strings"

	"keelstone.example/treepollen/internal/rig/check/reference"
	"keelstone.example/treepollen/internal/rig/record"
)

// A vouched tree is one that an auditor cosigned.
type vouched struct {
	reference.Tree
	offBranch bool
}

// checkCosignatures verifies the cosignatures on pollen and on auditors' latest
// heads, and compares all that each auditor's key has signed, whoever served it.
func (f *facts) checkCosignatures() (cosigned, oneBranch Verdict) {
	cosigned = newVerdict("cosignatures verify, and pollen has a quorum")
	oneBranch = newVerdict("no auditor cosigns two conflicting heads")
	keys, trees := map[string]ed25519.PublicKey{}, map[[2]string]map[vouched]bool{}
	newKeys := map[string]ed25519.PublicKey{}
	for _, auditor := range f.auditors {
		keys[auditor], newKeys[auditor] = f.nodes[auditor].Key, f.nodes[auditor].NewKey
	}
	notes, done := slices.Clone(f.Cosigned), map[record.Cosigned]bool{}
	for _, link := range f.Links {
		notes = append(notes, record.Cosigned{Node: link.Relay, Note: link.Pollen})
	}
	for _, note := range notes {
		if done[note] || note.Note == 0 || !f.honest(note.Node) {
			continue
		}
		done[note] = true
		c := f.open(note.Note)
		for _, auditor := range f.cosigners(&cosigned, note.Node, c, keys, newKeys) {
			key := [2]string{auditor, c.Origin}
			if trees[key] == nil {
				trees[key] = map[vouched]bool{}
			}
			trees[key][vouched{c.Tree, note.OffBranch || c.head.offBranch}] = true
		}
	}
	for key, set := range trees {
		a, b, found := f.conflict(slices.Collect(maps.Keys(set)))
		oneBranch.require(!found, "%s cosigned %q at size %d root %x, and at size %d root %x", key[0], key[1], a.Size, a.Root[:4], b.Size, b.Root[:4])
	}
	return cosigned, oneBranch
}

// cosigners judges a note that node served, and returns the auditors that signed it.
func (f *facts) cosigners(v *Verdict, node string, c *headCopy, keySets ...map[string]ed25519.PublicKey) (names []string) {
	if c.err != nil {
		v.fail("%s served as cosigned %v", node, c.err)
		return nil
	}
	for _, line := range c.Others {
		for _, keys := range keySets {
			if name, ok := c.Cosigner(line, keys); ok && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	enough := slices.Contains(names, node)
	if f.nodes[node].Role == record.Relay {
		enough = len(names) >= c.head.log.Quorum
	}
	further := len(c.Others)
	if f.nodes[node].Role == record.Auditor && further == 2 && c.IsMLDSATwin(c.Others[0], c.Others[1], f.nodes[node].MLDSAKeys) {
		further--
	}
	v.require(enough && len(names) == further, "%s served %v with %d further lines, which hold cosignatures of %q", node, c.head, len(c.Others), names)
	return names
}

// conflict looks among one log's trees for two that cannot be of one history.
func (f *facts) conflict(trees []vouched) (a, b vouched, found bool) {
	off := map[reference.Tree]bool{}
	for _, t := range trees {
		off[t.Tree] = off[t.Tree] || t.offBranch
	}
	for _, a := range trees {
		for _, b := range trees {
			if a.Size == b.Size && a.Root != b.Root || a.offBranch && !off[b.Tree] && b.Size > f.sharedWithLog(a.Tree) && f.knownHonest(b.Tree) {
				return a, b, true
			}
		}
	}
	return a, b, false
}

// sharedWithLog bounds how many entries an off-branch tree has in common with the honest log.
func (f *facts) sharedWithLog(t reference.Tree) uint64 {
	for _, fork := range f.Forks {
		if h := f.open(fork.Victim).head; h != nil && fork.Public == 0 && (h.Tree == t || fork.Served && h.Origin == t.Origin) {
			return uint64(fork.Common)
		}
	}
	return t.Size - 1
}

// knownHonest is false for a tree of a split log that the rig did not place on a branch.
func (f *facts) knownHonest(t reference.Tree) bool {
	return !f.logs[t.Origin].split || slices.ContainsFunc(f.Cosigned, func(c record.Cosigned) bool {
		return !c.OffBranch && f.open(c.Note).Tree == t
	})
}

func (f *facts) checkLinks() Verdict {
	v := newVerdict("a proof in an answer or for a ticket leads to a cosigned head")
	for _, link := range f.Links {
		if from, to := f.open(link.Head), f.open(link.Pollen); f.honest(link.Relay) {
			v.require(f.isProven(link), "%s gave a false proof for %q from size %d to %d", link.Relay, from.Origin, from.Size, to.Size)
		}
	}
	return v
}

func (f *facts) isProven(link record.Link) bool {
	from, to := f.open(link.Head), f.open(link.Pollen)
	return from.err == nil && to.err == nil && reference.Consistent(from.Tree, to.Tree, strings.Fields(string(f.Blobs[link.Proof])))
}
