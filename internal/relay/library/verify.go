package library

import (
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
)

// store verifies a page, and puts it on the shelf.
func (l *Library) store(log *head.Log, data []byte) error {
	index, err := almanac.ParseIndex(data)
	if err != nil {
		return err
	}
	checkpoints, err := almanac.Unbind(data, log.Origin, nil)
	if err != nil {
		return err
	}
	if err := almanac.Verify(l.unverified(log, index.Range, checkpoints), l.env.Directory.Get().Logs()); err != nil {
		return err
	}
	return l.shelf.add(index, data)
}

// unverified leaves out the checkpoints that are in pages here. Those of a merged page mostly are.
func (l *Library) unverified(log *head.Log, r almanac.Range, checkpoints [][]byte) [][]byte {
	verified, sizes := map[string]bool{}, make([]int64, len(checkpoints))
	for i, checkpoint := range checkpoints {
		_, tree, _ := entry.Claim(checkpoint)
		sizes[i] = tree.N
	}
	for _, c := range l.catalog.Load().volumes[log.ID()] {
		for _, label := range almanac.Overlapping(c.Labels, r) {
			for _, p := range label.Pages {
				if !c.Suit(log) || !l.isWorthOpening(p, sizes) {
					continue
				}
				own, _ := almanac.Unbind(l.shelf.read(p.Digest, nil), log.Origin, nil) // The heads of a damaged page are verified again.
				for _, checkpoint := range own {
					verified[string(checkpoint)] = true
				}
			}
		}
	}
	return slices.DeleteFunc(checkpoints, func(checkpoint []byte) bool { return verified[string(checkpoint)] })
}

// isWorthOpening reports whether a page here is likely to have so many of some sizes that checking their signatures would take longer.
func (l *Library) isWorthOpening(p almanac.Page, sizes []int64) bool {
	const openedPerCheck = 4
	index, shared := l.shelf.get(p.Digest), 0
	if index == nil {
		return false
	}
	for _, size := range sizes {
		if size <= index.Hi() && index.MayHave(size) {
			shared++
		}
	}
	return shared*openedPerCheck >= int(p.Heads)
}
