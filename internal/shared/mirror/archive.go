package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Three auditors fold heads without leaving copies, as any did with a store of format 2, and none records which.
// So the relays that make up for missing auditors archive the hashes from that time. This is the auditor's side.

// maxPages bounds what one relay can make an auditor read of a log.
const maxPages = 1 << 12

// legacy returns the size of the branch when such folding ended. It is 0 if there was none.
func (m *Mirror) legacy() int64 {
	data, _ := m.shelf.store.Get(m.shelf.key(kindLegacy))
	size, _ := peer.Decode[int64](data) // A relay has none.
	return size
}

// noteLegacy records that size, if the store has just been upgraded or the auditors have become too few.
func (m *Mirror) noteLegacy() {
	if !m.set.options.Auditor {
		return
	}
	_, noted := m.shelf.store.Get(m.shelf.key(kindLegacy))
	folds := len(m.set.OtherAuditors()) >= 2
	var b kv.Batch
	if !noted || !folds && m.wasFolding() {
		size := m.branch.size()
		if m.unpinned != nil {
			size = m.unpinned.tip.Size()
		}
		b.Set(m.shelf.key(kindLegacy), peer.Encode(size))
	}
	b.Set(m.shelf.key(kindFolding), peer.Encode(folds))
	m.shelf.store.Write(&b)
	m.hasLegacy.Store(m.legacy() > 0)
}

func (m *Mirror) wasFolding() bool {
	stored, _ := m.shelf.store.Get(m.shelf.key(kindFolding))
	was, err := peer.Decode[bool](stored)
	if err != nil { // A store of format 3 has only the homes' mark that some head was folded, at some time.
		_, was = m.shelf.store.Get(kv.Key(kv.SpaceHome, []byte{0}))
	}
	return was
}

// Archives is an auditor's dealings with the relays' archives.
type Archives struct {
	set *Set

	mu sync.Mutex
	// trades has the last of each log with each relay.
	trades map[head.LogID]map[string]trade
	// offers has what each relay last said of its archives.
	offers sync.Map // its name → map[head.LogID]extent
}

// A trade ends with a whole archive, or else with too little room.
type trade struct {
	whole bool
	room  int64
}

// Trade takes a relay's archives once for each disk, and gives it those that it lacks.
func (a *Archives) Trade(ctx context.Context, relay string) error {
	sizes, err := callOnce(ctx, a.set, archiveSizes, relay, struct{}{})
	if err != nil {
		return err
	}
	theirs := map[head.LogID]extent{}
	for _, archived := range sizes {
		theirs[archived.Log] = archived
	}
	a.offers.Store(relay, theirs)
	for _, m := range a.set.allKept() {
		if err := m.takeArchive(ctx, relay, theirs[m.shelf.log].Size); err != nil {
			return err
		}
		if err := a.complete(ctx, m, relay, theirs[m.shelf.log]); err != nil {
			return err
		}
	}
	return nil
}

// complete goes on where a relay's archive ends, unless it has no more room than at the last try.
func (a *Archives) complete(ctx context.Context, m *Mirror, relay string, theirs extent) (err error) {
	log, size := m.shelf.log, m.legacy()
	if _, known := m.RootAt(size); !known || size == 0 {
		return nil
	}
	last, tried := a.tradesOf(log)[relay]
	whole := theirs.From <= 0
	if theirs.Size < size {
		whole, err = m.giveArchive(ctx, relay, size, size)
	} else if !whole && (!tried || last.whole || theirs.Room > last.room) {
		whole, err = m.giveArchive(ctx, relay, size, min(theirs.From, size))
	}
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.trades[log] == nil {
		a.trades[log] = map[string]trade{}
	}
	a.trades[log][relay] = trade{whole, theirs.Room}
	return nil
}

func (a *Archives) tradesOf(log head.LogID) map[string]trade {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.trades[log])
}

// untaken counts the listed relays with an archive of a log, for an auditor that has no branch to hang it from.
func (a *Archives) untaken(log head.LogID) (relays int) {
	for _, relay := range a.set.env.Directory.Get().Sources(a.set.env.Self, directory.Relay) {
		stored, _ := a.offers.Load(relay)
		if theirs, _ := stored.(map[head.LogID]extent); theirs[log].Size > 0 {
			relays++
		}
	}
	return relays
}

// Problem says what to do, if this auditor alone has hashes of folded heads.
func (a *Archives) Problem() string {
	d := a.set.env.Directory.Get()
	if len(d.Auditors()) > 1 {
		return ""
	}
	for _, log := range d.Known().All() {
		whole, short := 0, []string(nil)
		for relay, t := range a.tradesOf(log.ID()) {
			if node, listed := d.Node(relay); !listed || node.Leaving { // Its archive is about to go.
				continue
			} else if t.whole {
				whole++
			} else {
				short = append(short, relay)
			}
		}
		if slices.Sort(short); len(short) > 0 && whole <= d.Sizing().F {
			return fmt.Sprintf("only this disk has the oldest hashes of %q, which prove its folded heads: "+
				"the keeper must add an auditor, or these relays need a larger disk_budget: %s", log.Origin, strings.Join(short, ", "))
		}
	}
	return ""
}

// HasArchivesToTrade reports whether there is anything to give, or an archive was left for later.
func (s *Set) HasArchivesToTrade() bool {
	return s.archiveWaits.Load() || slices.ContainsFunc(s.allKept(), func(m *Mirror) bool { return m.hasLegacy.Load() })
}

func callOnce[Request, Reply any](ctx context.Context, s *Set, method peer.Method[Request, Reply], to string, request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, s.env.Net, to, request)
}

// takeArchive goes by relay, since one may lie. It leaves for later an archive that would hang from nothing.
func (m *Mirror) takeArchive(ctx context.Context, relay string, size int64) error {
	key := m.shelf.key(kindTraded, []byte(relay))
	if _, traded := m.shelf.store.Get(key); traded || size <= 0 {
		return nil
	}
	if _, known := m.RootAt(size); !known {
		m.set.archiveWaits.Store(true)
		return nil
	}
	for below, pages := int64(head.MaxTreeSize), 0; below > 0 && pages < maxPages; pages++ {
		page, err := callOnce(ctx, m.set, archiveGet, relay, archivePage{Log: m.shelf.log, Size: below})
		if err != nil {
			return err
		}
		m.TakeLineage(page.Row)
		below = min(page.Size, below-1)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var b kv.Batch
	b.Set(key, nil)
	b.Set(m.shelf.key(kindLegacy), peer.Encode(max(size, m.legacy())))
	m.shelf.store.Write(&b)
	m.hasLegacy.Store(true)
	return nil
}

// giveArchive gives the hashes below a size, and reports whether there was room for all.
func (m *Mirror) giveArchive(ctx context.Context, relay string, size, below int64) (whole bool, err error) {
	for whole = true; whole && below > 0; {
		var row Row
		m.metered(func() { row = m.branch.row(size, order{spans: spanSet{{0, below}}, budget: pageHashes}) })
		if whole, err = callOnce(ctx, m.set, archivePut, relay, archivePage{Log: m.shelf.log, Size: below, Row: row.stored()}); err != nil {
			return false, err
		}
		below = min(row.wholeFrom(), below-1)
	}
	if !whole {
		m.logger.Warn("a relay has no room for the oldest hashes of folded heads; add auditors up to three, or raise its disk_budget", "relay", relay)
	}
	if _, err := callOnce(ctx, m.set, archivePut, relay, archivePage{Log: m.shelf.log, Size: size}); err != nil {
		return false, err
	}
	var b kv.Batch
	b.Set(m.shelf.key(kindTraded, []byte(relay)), nil)
	m.shelf.store.Write(&b)
	return whole, nil
}
