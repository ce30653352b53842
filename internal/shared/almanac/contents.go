package almanac

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// MaxLabels and MaxPages let a log's contents fit in one message.
const MaxLabels, MaxPages = 28_000, 50_000

// A Version names one edition of a log's contents. The larger Serial is the newer, whoever signed it.
// Within a Life, a follower needs only the labels that have changed.
type Version struct{ Life, Serial uint64 }

// Title is the part of the contents that does not grow.
type Title struct {
	Log     head.LogID
	Version Version
	// End is the tree that the labels make up.
	End head.Tree
	// Keys stands for the log's keys under which pages were bound.
	Keys   []uint64
	Editor string
}

// Contents list a log's pages. They never change once they are shared.
type Contents struct {
	Title
	Labels    []Label
	Signature []byte

	once  sync.Once
	spine *spine
	// aimed has the last two edges, since hand-ins that began under the last pollen end under the next.
	aimed [2]atomic.Pointer[edge]
	aims  atomic.Uint32
}

// KeysOf stands for the keys of a log.
func KeysOf(log *head.Log) (keys []uint64) {
	config := log.Config()
	for _, key := range append(config.Keys, config.Key) {
		if key != "" {
			sum := sha256.Sum256(peer.Encode([]string{key, config.API}))
			keys = append(keys, binary.BigEndian.Uint64(sum[:]))
		}
	}
	return keys
}

// Suit reports whether there are contents, and every signature in their pages is by a key that the log still has.
func (c *Contents) Suit(log *head.Log) bool {
	listed := KeysOf(log)
	return c != nil && !slices.ContainsFunc(c.Keys, func(key uint64) bool { return !slices.Contains(listed, key) })
}

// Replace reports whether a node that has old, which may be nil, should take c instead.
func (c *Contents) Replace(old *Contents, log *head.Log) bool {
	return c.Suit(log) && (!old.Suit(log) || c.Version.Serial > old.Version.Serial)
}

// LabelOf returns the label that has a size, or nil. So it does if c is nil.
func (c *Contents) LabelOf(size int64) *Label {
	if c == nil || size <= 0 || size > c.End.N {
		return nil
	}
	c.Prepare()
	return &c.Labels[c.spine.placeOf(size)]
}

// Lists reports whether a page of a range is in the contents.
func (c *Contents) Lists(r Range, p Page) bool {
	label := c.LabelOf(r.Hi())
	return label != nil && slices.Contains(label.Pages, p)
}

// Only returns the shortest contents of the same tree that list just some of the pages, or nil if there are none. They are not signed.
func (c *Contents) Only(keeps func(Range, Page) bool) *Contents {
	var kept []Label
	for _, l := range c.Labels {
		drops := func(p Page) bool { return !keeps(l.Range, p) }
		if slices.ContainsFunc(l.Pages, func(p Page) bool { return !drops(p) }) {
			l.Pages = slices.DeleteFunc(slices.Clone(l.Pages), drops)
			kept = append(kept, l)
		}
	}
	if len(kept) == 0 {
		return nil
	}
	short := &Contents{Title: c.Title}
	var cover func(Range)
	cover = func(r Range) {
		switch {
		case len(kept) == 0 || kept[0].Range.Lo() >= r.Hi():
			hash, _ := c.HashOf(r)
			short.Labels = append(short.Labels, Label{Range: r, Hash: hash})
		case kept[0].Range == r:
			short.Labels, kept = append(short.Labels, kept[0]), kept[1:]
		default:
			left, right := r.Halves()
			cover(left)
			cover(right)
		}
	}
	for _, peak := range slices.Backward(slices.Collect(Peaks(c.End.N))) {
		cover(peak)
	}
	return short
}

// Prepare does the work of the first HashOf or LabelOf.
func (c *Contents) Prepare() { c.once.Do(func() { c.spine = newSpine(c.Labels, c.End.N) }) }

// HashOf knows the ranges of the labels, and all above them.
func (c *Contents) HashOf(r Range) (head.Hash, bool) {
	c.Prepare()
	return c.spine.hashOf(r)
}

// IsOn reports whether the contents are a prefix of the mirror's branch.
func (c *Contents) IsOn(m *mirror.Mirror) bool {
	tree := c.End
	// The mirror has a recent tree in memory, and the contents' end mostly in its store.
	if e := c.aimed[c.aims.Load()%2].Load(); e != nil && e.begins == c.End.N {
		tree = e.to
	}
	isOn := func(tree head.Tree) bool {
		root, known := m.RootAt(tree.N)
		return known && root == tree.Hash
	}
	return isOn(tree) || tree != c.End && isOn(c.End)
}

func (c *Contents) message() []byte {
	sum, b := sha256.New(), peer.Encode(c.Title)
	for i := range c.Labels {
		sum.Write(b)
		b = c.Labels[i].pack(b[:0])
	}
	sum.Write(b)
	return sum.Sum([]byte("treepollen almanac 2\n"))
}

// Sign signs the contents, and through their digests all their pages.
func (c *Contents) Sign(key ed25519.PrivateKey) { c.Signature = ed25519.Sign(key, c.message()) }

// IsSigned reports whether a listed auditor has signed the contents.
func (c *Contents) IsSigned(d *directory.Directory) bool {
	editor, _ := d.Node(c.Editor)
	return editor.Role == directory.Auditor && editor.Signed(c.message(), c.Signature)
}

func (c *Contents) checkShape() error {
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
