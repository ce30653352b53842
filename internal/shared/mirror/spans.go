package mirror

import "slices"

// maxSpans bounds a spanSet, however a log or a peer fragments it.
const maxSpans = 64

// spanSet is a set of entries, as sorted spans that do not touch.
type spanSet []span

// add may also take in the entries between two close spans, to stay small.
func (set *spanSet) add(s span) {
	if s.len() <= 0 {
		return
	}
	var merged spanSet
	for _, old := range *set {
		if old.Hi < s.Lo || s.Hi < old.Lo {
			merged = append(merged, old)
		} else {
			s = span{min(s.Lo, old.Lo), max(s.Hi, old.Hi)}
		}
	}
	at := len(merged)
	for at > 0 && merged[at-1].Lo > s.Lo {
		at--
	}
	*set = slices.Insert(merged, at, s)
	set.bound()
}

// remove may leave a few entries in, to stay small.
func (set *spanSet) remove(s span) {
	if !set.overlaps(s) {
		return
	}
	var rest spanSet
	for _, old := range *set {
		for _, part := range [2]span{{old.Lo, min(old.Hi, s.Lo)}, {max(old.Lo, s.Hi), old.Hi}} {
			if part.Lo < part.Hi {
				rest = append(rest, part)
			}
		}
	}
	*set = rest
	set.bound()
}

func (set *spanSet) bound() {
	spans := *set
	if len(spans) <= maxSpans {
		return
	}
	closest := 0
	for i := range len(spans) - 1 {
		if spans[i+1].Lo-spans[i].Hi < spans[closest+1].Lo-spans[closest].Hi {
			closest = i
		}
	}
	spans[closest].Hi = spans[closest+1].Hi
	*set = slices.Delete(spans, closest+1, closest+2)
}

func (set spanSet) total() (entries int64) {
	for _, s := range set {
		entries += s.len()
	}
	return entries
}

func (set spanSet) overlaps(s span) bool {
	return slices.ContainsFunc(set, func(old span) bool { return max(old.Lo, s.Lo) < min(old.Hi, s.Hi) })
}

// within returns the part of set that is in s. It also puts a peer's spans in order.
func (set spanSet) within(s span) (part spanSet) {
	for _, old := range set {
		if lo, hi := max(old.Lo, s.Lo), min(old.Hi, s.Hi); lo < hi {
			part.add(span{lo, hi})
		}
	}
	return part
}

func (set spanSet) without(other spanSet) spanSet {
	for _, s := range other {
		set.remove(s)
	}
	return set
}

// newestTiles lists the last limit tiles of level 0 that the set touches.
func (set spanSet) newestTiles(limit int) (tiles []place) {
	for _, s := range slices.Backward(set) {
		for leaf := s.Hi - 1; leaf >= s.Lo && len(tiles) < limit; leaf -= leaf%tileWidth + 1 {
			tiles = append(tiles, edgeAt(0, leaf))
		}
	}
	return tiles
}
