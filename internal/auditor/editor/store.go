package editor

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
)

// A log's key has its cover, and the keys below that its labels, by where they begin.
type cover struct {
	Title     almanac.Title
	Signature []byte
}

func coverKey(log head.LogID) []byte { return kv.Key(kv.SpaceAlmanac, []byte{'c'}, log[:]) }

func labelKey(log head.LogID, l *almanac.Label) []byte {
	return append(coverKey(log), kv.Uint(l.Range.Lo())...)
}

// Found gives an auditor that has yet to run the contents of pages that relays already have.
func Found(store kv.Store, log *head.Log, end head.Tree, labels []almanac.Label) {
	save(store, log.ID(), nil, &almanac.Contents{Title: almanac.Title{Log: log.ID(), End: end, Keys: almanac.KeysOf(log)}, Labels: labels})
}

// load returns nil if there are no contents.
func load(store kv.Store, log head.LogID) *almanac.Contents {
	stored, _ := store.Get(coverKey(log))
	front, err := peer.Decode[cover](stored)
	c := &almanac.Contents{Title: front.Title, Signature: front.Signature}
	store.Scan(append(coverKey(log), 0), kv.End(coverKey(log)), func(_, value []byte) bool {
		if err == nil {
			var label almanac.Label
			label, err = peer.Decode[almanac.Label](value)
			c.Labels = append(c.Labels, label)
		}
		return err == nil
	})
	if err != nil {
		return nil
	}
	return c
}

// save writes what differs. Either contents may be nil.
func save(store kv.Store, log head.LogID, old, next *almanac.Contents) {
	if old == next {
		return
	}
	var b kv.Batch
	eachUnshared(old, next, func(l *almanac.Label) { b.Delete(labelKey(log, l)) })
	eachUnshared(next, old, func(l *almanac.Label) { b.Set(labelKey(log, l), peer.Encode(l)) })
	if next == nil {
		b.Delete(coverKey(log))
	} else {
		b.Set(coverKey(log), peer.Encode(cover{next.Title, next.Signature}))
	}
	store.WriteSync(&b)
}

func eachUnshared(c, other *almanac.Contents, visit func(*almanac.Label)) {
	if c == nil {
		return
	}
	var others []almanac.Label
	if other != nil && other.Version.Life == c.Version.Life {
		others = other.Labels
	}
	for i := range c.Labels {
		l := &c.Labels[i]
		for len(others) > 0 && others[0].Range.Hi() < l.Range.Hi() {
			others = others[1:]
		}
		if len(others) == 0 || others[0].Range != l.Range || others[0].Serial != l.Serial {
			visit(l)
		}
	}
}
