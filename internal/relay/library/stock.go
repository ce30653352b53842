package library

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// A page that no contents list stays for lingerTime. It may be a gift that the next ones will, or neighbours may
// count on it until they have its successor.
const lingerTime = 5 * time.Minute

// mostPages leaves room in the heartbeat's list for public heads, gifts and replaced pages.
const mostPages = heartbeat.MaxKeys / 8 * 5

// An item is a page of the latest contents, whether or not it is here.
type item struct {
	*almanac.Page
	label *almanac.Label
	log   *head.Log
	// depth is the bytes of its log's pages down to this one, for each head that the log may sign in an hour.
	depth float64
}

// floors has, for each log that does not fit whole, the size up to which the relay keeps no page.
type floors map[head.LogID]int64

// stock decides which pages a relay has. Only the library's Run uses it.
type stock struct {
	*Library
	planned *catalog
	// items are in the order of rank, and missing has those that fit and have yet to be fetched.
	items, missing []item
	// spare has, for each page here that nothing needs, since when that is so.
	spare map[almanac.Digest]time.Time

	fetcher almanac.Fetcher
	// nowhere has when to ask again for a page that nobody had, and barren when to go on with a log that had many such in a row.
	nowhere map[almanac.Digest]time.Time
	barren  map[head.LogID]time.Time
	misses  map[head.LogID]int
	// fullUntil follows a write that failed.
	fullUntil time.Time

	followed     time.Time
	followError  error
	waitingSince time.Time
	isWaiting    bool
}

func newStock(l *Library) *stock {
	return &stock{
		Library: l, planned: &catalog{}, fetcher: almanac.Fetcher{Net: l.env.Net, ShunTime: shunTime}, followed: time.Now(), waitingSince: time.Now(),
		nowhere: map[almanac.Digest]time.Time{}, barren: map[head.LogID]time.Time{}, misses: map[head.LogID]int{},
	}
}

// rank puts the pages in the order in which relays keep them: each log's newest first, in shares that follow the logs' budgets of heads.
func rank(c *catalog) (items []item) {
	count := 0
	for _, volumes := range c.volumes {
		for i := range volumes[0].Labels {
			count += len(volumes[0].Labels[i].Pages)
		}
	}
	items = make([]item, 0, count)
	for _, log := range c.Logs().All() {
		latest := c.latest(log.ID())
		if latest == nil {
			continue
		}
		var newer int64
		for i := range slices.Backward(latest.Labels) {
			label := &latest.Labels[i]
			for j := range label.Pages {
				newer += int64(label.Pages[j].Bytes)
				items = append(items, item{&label.Pages[j], label, log, float64(newer) / float64(log.HeadsPerHour)})
			}
		}
	}
	slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.depth, b.depth) })
	return items
}

// plan chooses the pages that fit, and makes room for them. Only if the contents are an auditor's latest can it tell that a page is of no use.
func (s *stock) plan(c *catalog, areLatest bool) {
	if c.Directory != s.planned.Directory || !maps.EqualFunc(c.volumes, s.planned.volumes, func(a, b []*almanac.Contents) bool { return a[0] == b[0] }) {
		s.items = rank(c)
	}
	s.planned = c
	maps.DeleteFunc(s.nowhere, func(_ almanac.Digest, until time.Time) bool { return time.Now().After(until) })

	// The rest of the room is for gifts and replaced pages.
	room := s.room()
	wanted, unwanted := s.divide(room/16*15, s.indexRoom())
	var needed int64
	s.missing = nil
	for i, it := range s.items {
		if s.shelf.keepListed(it.Digest) == nil && i < len(wanted) {
			s.missing, needed = append(s.missing, it), needed+int64(it.Bytes)
		}
	}
	// The gap between the two bounds keeps a room that wavers from dropping pages, and fetching them again.
	_, beyond := s.divide(room/32*31, s.indexRoom()/32*33)
	for _, it := range beyond {
		s.shelf.drop(it.Digest)
	}
	lowest := floors{}
	for _, it := range unwanted {
		lowest[it.log.ID()] = max(lowest[it.log.ID()], it.label.Range.Hi())
	}
	s.floors.Store(&lowest)
	s.dropSpares(c, areLatest, room-needed)
	s.shelf.files.Favour(func(yield func(string) bool) {
		for _, it := range wanted {
			if f := s.shelf.get(it.Digest); f != nil && !yield(f.name) {
				return
			}
		}
	})
}

// divide parts the items where they fill a room on the disk, in memory or in the heartbeat.
func (s *stock) divide(room, memory int64) (within, beyond []item) {
	for i, it := range s.items {
		room, memory = room-int64(it.Bytes), memory-it.IndexBytes()
		if room < 0 || memory < 0 || i == mostPages {
			return s.items[:i], s.items[i:]
		}
	}
	return s.items, nil
}

// dropSpares drops the pages that the catalog does not list, once they have lingered or do not fit in room.
func (s *stock) dropSpares(c *catalog, areLatest bool, room int64) {
	now, useful, spare := time.Now(), s.stillUseful(c), map[almanac.Digest]time.Time{}
	for _, digest := range s.shelf.unlisted() {
		spare[digest] = now
		if since, was := s.spare[digest]; was && !useful[digest] {
			spare[digest] = since
		}
	}
	s.spare = spare
	for _, digest := range slices.SortedFunc(maps.Keys(spare), func(a, b almanac.Digest) int { return spare[a].Compare(spare[b]) }) {
		if areLatest && now.Sub(spare[digest]) >= lingerTime || s.shelf.kept() > room {
			s.shelf.drop(digest)
		}
	}
}

// stillUseful has the replaced pages whose successors are missing, and the pages of logs and keys that an edition may list again.
func (s *stock) stillUseful(c *catalog) map[almanac.Digest]bool {
	useful := map[almanac.Digest]bool{}
	note := func(labels []almanac.Label) {
		for i := range labels {
			for _, p := range labels[i].Pages {
				useful[p.Digest] = true
			}
		}
	}
	for _, it := range s.missing {
		for _, replaced := range c.volumes[it.log.ID()][1:] {
			note(almanac.Overlapping(replaced.Labels, it.label.Range))
		}
	}
	for _, log := range c.Known().All() {
		if stored := s.contents.Of(log.ID()); stored != nil && stored != c.latest(log.ID()) {
			note(stored.Labels)
		}
	}
	return useful
}
