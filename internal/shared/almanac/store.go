package almanac

import (
	"bytes"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// A log's key has its cover, and the keys below that its labels, by where they begin.
type cover struct {
	Title     Title
	Signature []byte
}

func coverKey(log head.LogID) []byte { return kv.Key(kv.SpaceAlmanac, []byte{'c'}, log[:]) }

func labelKey(log head.LogID, l *Label) []byte {
	return append(coverKey(log), kv.Uint(l.Range.Lo())...)
}

// Found gives an auditor that has yet to run the contents of pages that relays already have. It signs them when it starts.
func Found(store kv.Store, log *head.Log, end head.Tree, labels []Label) {
	labels = slices.Clone(labels)
	for i := range labels {
		labels[i].Serial = 1 // An editor takes a label without one for a change, which every node would store.
	}
	save(store, log.ID(), nil, &Contents{Title: Title{Log: log.ID(), End: end, Keys: KeysOf(log)}, Labels: labels})
}

// load returns nil if there are no contents, or only damaged ones.
func load(store kv.Store, log head.LogID) *Contents {
	stored, _ := store.Get(coverKey(log))
	front, err := peer.Decode[cover](stored)
	if err != nil {
		return nil
	}
	c := &Contents{Title: front.Title, Signature: front.Signature}
	store.Scan(append(coverKey(log), 0), kv.End(coverKey(log)), func(_, value []byte) bool {
		var label Label
		err = label.UnmarshalCBOR(value)
		c.Labels = append(c.Labels, label)
		return err == nil
	})
	if err != nil || c.checkShape() != nil {
		return nil
	}
	return c
}

// save writes what differs. Either contents may be nil.
func save(store kv.Store, log head.LogID, old, next *Contents) {
	var b kv.Batch
	if old == nil {
		store.Scan(coverKey(log), kv.End(coverKey(log)), func(damaged, _ []byte) bool {
			b.Delete(bytes.Clone(damaged))
			return true
		})
	}
	eachUnshared(old, next, func(l *Label) { b.Delete(labelKey(log, l)) })
	eachUnshared(next, old, func(l *Label) { b.Set(labelKey(log, l), peer.Encode(l)) })
	if next == nil {
		b.Delete(coverKey(log))
	} else {
		b.Set(coverKey(log), peer.Encode(cover{next.Title, next.Signature}))
	}
	store.WriteSync(&b)
}

func eachUnshared(c, other *Contents, visit func(*Label)) {
	if c == nil {
		return
	}
	var others []Label
	if other != nil {
		others = other.Labels
	}
	for i := range c.Labels {
		l := &c.Labels[i]
		for len(others) > 0 && others[0].Range.Hi() < l.Range.Hi() {
			others = others[1:]
		}
		if len(others) == 0 || !others[0].equal(l) {
			visit(l)
		}
	}
}
