package feed

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// maxScanned bounds the work for one page of keys, where few records are listed.
	maxScanned = 4 * MaxKeys
	// fetchBytes ends a page of records for an auditor, which may need a whole window of them.
	fetchBytes = 1 << 20
	// compareEvery is how often a relay may compare its evidence with an auditor that it follows.
	compareEvery = 10 * time.Second
)

var wholeRange = KeyRange{From: []byte{0}, To: bytes.Repeat([]byte{0xff}, KeySize+1)}

var evidenceRange = kindRange(kindEvidence)

func kindRange(kind byte) KeyRange { return KeyRange{From: []byte{kind}, To: []byte{kind + 1}} }

// comparison is the digests at the last comparison of evidence with a peer. They may differ
// for good, since each node keeps only so much.
type comparison struct {
	ours, theirs Digest
	at           time.Time
	// serial is that of this node's directory. Under another, either node may take what it skipped.
	serial uint64
}

// finish gets what a peer has beyond its blocks and evidence, given the page that ended those. Then the peer counts as heard.
func (f *Feed) finish(ctx context.Context, name string, page Page) error {
	if f.isAuditor(name) {
		if err := f.snapshot(ctx, name, page); err != nil {
			return err
		}
		// A relay may be ready on other relays' word, which is too little to vouch for an auditor.
		if !f.options.Auditor && page.Standing.Ready && !page.Standing.Blank {
			f.markDisk()
		}
	}
	f.ready.hear(f.ready.heard, name, page)
	return nil
}

// compareEvidence trades evidence as records, both ways. It needs no auditor's signature, so it
// still spreads when its block is gone or a crash kept it from getting one.
func (f *Feed) compareEvidence(ctx context.Context, name string, page Page, pause time.Duration) (err error) {
	defer func() {
		if err == nil {
			f.ready.hear(f.ready.vitals, name, page)
		}
	}()
	ours, theirs, serial := f.evidenceDigest(), page.Evidence, f.env.Directory.Get().Serial()
	f.mu.Lock()
	last := f.compared[name]
	if last.serial != serial {
		last = comparison{}
	}
	if ours == theirs {
		f.compared[name] = comparison{at: last.at, serial: serial}
	}
	f.mu.Unlock()
	if ours == theirs || last.ours == ours && last.theirs == theirs || time.Since(last.at) < pause && f.ready.isDone() {
		return nil
	}
	if !f.isAuditor(name) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, visitLimit)
		defer cancel()
	}
	var unshared []Key
	for r := evidenceRange; r.From != nil; {
		own, _ := f.keys(r)
		unshared, r.From = append(unshared, own.Keys...), own.Next
	}
	err = f.copyRange(ctx, name, evidenceRange, func(keys []Key) {
		slices.SortFunc(keys, compareKeys)
		unshared = slices.DeleteFunc(unshared, func(key Key) bool {
			_, shared := slices.BinarySearchFunc(keys, key, compareKeys)
			return shared
		})
	})
	for err == nil && len(unshared) > 0 {
		fetched := f.fetch(unshared, pageBytes)
		unshared, err = unshared[fetched.Done:], f.give(ctx, name, Gift{Evidence: fetched.Entries})
	}
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.compared[name] = comparison{ours, theirs, time.Now(), serial}
	}
	return err
}

func compareKeys(a, b Key) int { return bytes.Compare(a[:], b[:]) }

// snapshot copies an auditor's records if this node has a gap, or has just started. Snapshots take
// turns, and the first usually leaves the others no gap.
func (f *Feed) snapshot(ctx context.Context, name string, page Page) error {
	needed := func() bool {
		f.mu.Lock()
		scanned := f.scanned
		f.mu.Unlock()
		// Of auditors that all lag, one may have what another has skipped.
		return !scanned && (!page.Standing.Blank || f.options.Auditor && f.Lags()) || f.shelf.lacksAny(page.Gone)
	}
	if !needed() {
		return nil
	}
	if err := f.snapshotTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.snapshotTurn.Release(1)
	if !needed() {
		return nil
	}
	ranges := []KeyRange{evidenceRange}
	if f.options.Auditor {
		ranges = append(ranges, wholeRange)
	} else {
		for _, kind := range f.options.Vital {
			if kind != kindEvidence {
				ranges = append(ranges, kindRange(kind))
			}
		}
		ranges = append(ranges, KeyRange{From: []byte{kindHead}, LastHeads: true})
	}
	for _, r := range ranges {
		if err := f.copyRange(ctx, name, r, func([]Key) {}); err != nil {
			return err
		}
	}
	f.shelf.markGone(page.Gone)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.scanned = f.scanned || !page.Standing.Blank
	return nil
}

// copyRange reads a peer's keys, shows them to seen, and fetches the records that this node does not list.
func (f *Feed) copyRange(ctx context.Context, name string, r KeyRange, seen func([]Key)) error {
	lane := Main
	if r.From[0] == kindHead && !f.isAuditor(name) {
		lane = Unresolved
	}
	for len(r.From) > 0 {
		page, err := call(ctx, f, name, ListKeys, r)
		if err != nil {
			return err
		}
		if len(page.Next) > 0 && bytes.Compare(page.Next, r.From) <= 0 {
			return errors.New("the peer's list does not advance")
		}
		// Every page counts as a full one, so that an endless list is a slow one.
		if err := f.charge(ctx, name, pageBytes); err != nil {
			return err
		}
		seen(page.Keys)
		evidence := evidenceIn(page.Keys)
		for lacked := slices.DeleteFunc(page.Keys, f.hasTaken); len(lacked) > 0; {
			asked := first(lacked, MaxKeys)
			fetched, err := call(ctx, f, name, Fetch, asked)
			if err == nil && (fetched.Done < 1 || fetched.Done > len(asked) || len(fetched.Entries) > fetched.Done) {
				err = errors.New("the peer's records do not match the keys")
			}
			if err == nil {
				err = errors.Join(f.takeRecords(name, lane, fetched.Entries, evidence), f.charge(ctx, name, pageBytes))
			}
			if err != nil {
				return err
			}
			lacked = lacked[fetched.Done:]
		}
		r.From = page.Next
	}
	return nil
}

func evidenceIn(keys []Key) map[Key]bool {
	evidence := map[Key]bool{}
	for _, key := range keys {
		if key[0] == kindEvidence {
			evidence[key] = true
		}
	}
	return evidence
}

// takeRecords delivers unsigned entries. A relay's word counts only for evidence, which proves itself,
// and for heads that an auditor has asked it for, which that judges anew.
func (f *Feed) takeRecords(from string, lane Lane, entries []Entry, evidence map[Key]bool) error {
	d, unsigned := Delivery{From: from, Author: from, Lane: lane, Evidence: evidence}, [lanes]byte{Main: kindEvidence, Unresolved: kindHead}[lane]
	if !f.isAuditor(from) {
		d.Author = ""
	}
	entries = slices.DeleteFunc(entries, func(e Entry) bool { return d.Author == "" && e.Key[0] != unsigned || f.hasTaken(e.Key) })
	for d.Entries = range slices.Chunk(entries, MaxEntries) {
		if err := f.options.Sink(d); err != nil {
			return f.cutOff(from, err)
		}
	}
	return nil
}

func (f *Feed) serveKeys(ctx context.Context, from string, r KeyRange) (KeyPage, error) {
	if r.LastHeads {
		var page KeyPage
		if f.options.LastHeads != nil {
			page.Keys = first(f.options.LastHeads(), MaxKeys)
		}
		return page, f.charge(ctx, from, pageBytes)
	}
	if bytes.Compare(r.From, r.To) >= 0 {
		return KeyPage{}, nil
	}
	page, cost := f.keys(r)
	return page, f.charge(ctx, from, cost)
}

// keys also says what the work should cost a peer's share.
func (s *Store) keys(r KeyRange) (page KeyPage, cost int) {
	scanned := 0
	s.Scan(r.From, r.To, func(record Record) bool {
		if scanned++; scanned > maxScanned || len(page.Keys) == MaxKeys {
			page.Next = slices.Clone(record.Key[:])
			return false
		}
		if cost += keyCost + len(record.Body)/keyCost; record.Position != 0 {
			page.Keys = append(page.Keys, record.Key)
		}
		return true
	})
	return page, cost
}

// fetch gives durable, listed records for as many keys as fit a page.
func (s *Store) fetch(keys []Key, limit int) (page Fetched) {
	for size := 0; page.Done < min(len(keys), MaxKeys) && size < limit; page.Done++ {
		if record, _ := s.Get(keys[page.Done]); record.Position != 0 {
			page.Entries, size = append(page.Entries, record.Entry), size+len(record.Body)
		}
	}
	s.syncIfNeeded()
	return page
}
