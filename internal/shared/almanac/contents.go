package almanac

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// MaxLabels lets a log's contents fit in one message.
const MaxLabels = 28_000

// A Label stands for one range in the contents. One without heads has no page.
type Label struct {
	_      struct{} `cbor:",toarray"`
	Range  Range
	Hash   head.Hash
	Digest Digest
	Heads  int
	Bytes  int64
	// Holders have promised to keep the page, and are enough for it to count. They are places in the list of relays.
	Holders []uint16
	// Serial is that of the contents in which the label last changed.
	Serial uint64
}

// Counts reports whether enough relays keep the label's page.
func (l *Label) Counts() bool { return len(l.Holders) > 0 }

// Spot decides which relays should keep the label's page.
func (l *Label) Spot(log head.LogID) home.Spot {
	return home.SpotNamed(log, append(kv.Uint(l.Range.Index), byte(l.Range.Level)))
}

// HoldersIn names the holders, given a directory of the contents' roster.
func (l *Label) HoldersIn(d *directory.Directory) (names []string) {
	for _, place := range l.Holders {
		if int(place) < len(d.Relays()) {
			names = append(names, d.Relays()[place].Name)
		}
	}
	return names
}

// A Version orders the contents that one editor has signed in one Life.
type Version struct{ Life, Serial uint64 }

// Title is the part of the contents that does not grow.
type Title struct {
	Log     head.LogID
	Version Version
	// End is the tree that the labels make up.
	End head.Tree
	// Keys stands for the log's keys under which pages were bound, and Roster for the relays that were asked to keep them.
	Keys   []uint64
	Roster uint64
	Editor string
}

// Contents list a log's pages. They never change once they are shared.
type Contents struct {
	Title
	Labels    []Label
	Signature []byte

	once  sync.Once
	spine Hashes
}

func fingerprint(parts any) uint64 {
	sum := sha256.Sum256(peer.Encode(parts))
	return binary.BigEndian.Uint64(sum[:])
}

// KeysOf stands for the keys of a log.
func KeysOf(log *head.Log) (keys []uint64) {
	config := log.Config()
	for _, key := range append(config.Keys, config.Key) {
		if key != "" {
			keys = append(keys, fingerprint([]string{key, config.API}))
		}
	}
	return keys
}

// RosterOf changes with whatever can make other relays the right holders.
func RosterOf(d *directory.Directory) uint64 {
	var parts []any
	for _, relay := range d.Relays() {
		parts = append(parts, relay.Name, relay.Key, relay.Zone, relay.Operator)
	}
	return fingerprint(parts)
}

// HasKeysOf reports whether every signature in the pages is by a key that the log still has.
func (t *Title) HasKeysOf(log *head.Log) bool {
	listed := KeysOf(log)
	return !slices.ContainsFunc(t.Keys, func(key uint64) bool { return !slices.Contains(listed, key) })
}

// At returns the place of the label that has a size, or len(labels) for a size beyond them.
func At(labels []Label, size int64) int {
	i, _ := slices.BinarySearchFunc(labels, size, func(l Label, size int64) int { return cmp.Compare(l.Range.Hi(), size) })
	return i
}

// Counting returns the label of the page that has a size, if there is one and it counts.
func (c *Contents) Counting(size int64) *Label {
	if i := At(c.Labels, size); size > 0 && i < len(c.Labels) && c.Labels[i].Counts() {
		return &c.Labels[i]
	}
	return nil
}

// Prepare does the work of the first HashOf.
func (c *Contents) Prepare() {
	c.once.Do(func() {
		c.spine = make(Hashes, 2*len(c.Labels))
		for i := range c.Labels {
			c.spine[c.Labels[i].Range] = c.Labels[i].Hash
		}
		HashSource(c.spine.Of).treeAt(c.End.N)
	})
}

// HashOf knows the ranges of the labels, and all above them.
func (c *Contents) HashOf(r Range) (head.Hash, bool) {
	c.Prepare()
	hash, known := c.spine[r]
	return hash, known
}

// IsOn reports whether the contents are a prefix of the mirror's branch.
func (c *Contents) IsOn(m *mirror.Mirror) bool {
	root, known := m.RootAt(c.End.N)
	return known && root == c.End.Hash
}

func (c *Contents) message() []byte {
	sum, b := sha256.New(), peer.Encode(c.Title)
	for i := range c.Labels {
		l := &c.Labels[i]
		sum.Write(b)
		b = append(append(b[:0], l.Hash[:]...), l.Digest[:]...)
		for _, n := range [...]int64{int64(l.Range.Level), l.Range.Index, int64(l.Heads), l.Bytes, int64(len(l.Holders))} {
			b = binary.AppendVarint(b, n)
		}
		for _, place := range l.Holders {
			b = binary.BigEndian.AppendUint16(b, place)
		}
	}
	sum.Write(b)
	return sum.Sum([]byte("treepollen almanac 1\n"))
}

// Sign signs the contents, and through their digests all their pages.
func (c *Contents) Sign(key ed25519.PrivateKey) { c.Signature = ed25519.Sign(key, c.message()) }

func (c *Contents) check(d *directory.Directory) error {
	var end int64
	for i := range c.Labels {
		r := c.Labels[i].Range
		if !r.isValid() || r.Lo() != end {
			return errors.New("the labels of an almanac do not join")
		}
		end = r.Hi()
	}
	if end != c.End.N || end == 0 || len(c.Labels) > MaxLabels {
		return errors.New("the labels of an almanac do not make up its tree")
	}
	if editor, _ := d.Node(c.Editor); editor.Role != directory.Auditor || !editor.Signed(c.message(), c.Signature) {
		return errors.New("no listed auditor has signed an almanac")
	}
	return nil
}

// changedSince returns the labels that the holder of a version lacks.
func (c *Contents) changedSince(v Version) (changed []Label) {
	if v.Life != c.Version.Life {
		return c.Labels
	}
	for i := 0; i < len(c.Labels) && v != c.Version; i++ {
		if c.Labels[i].Serial > v.Serial {
			changed = append(changed, c.Labels[i])
		}
	}
	return changed
}

// overlay puts changed labels in place of those that they overlap.
func overlay(old, changed []Label) []Label {
	labels := make([]Label, 0, len(old)+len(changed))
	for _, l := range changed {
		for ; len(old) > 0 && old[0].Range.Lo() < l.Range.Hi(); old = old[1:] {
			if old[0].Range.Hi() <= l.Range.Lo() {
				labels = append(labels, old[0])
			}
		}
		labels = append(labels, l)
	}
	return append(labels, old...)
}
