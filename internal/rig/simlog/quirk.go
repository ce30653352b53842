package simlog

import (
	"fmt"
	"slices"
	"time"
)

// Quirk is a way in which the log's server departs from the ideal.
type Quirk string

// Things that honest logs do. Those marked "sometimes" hit one request in three.
// An empty tree is Config.Size 0, and a new shard is Config.KeyOf.
const (
	StaleFrontEnd   Quirk = "stale-front-end"  // sometimes answers as of two heads ago, tiles too
	LateTiles       Quirk = "late-tiles"       // tiles appear TileLag after their checkpoint
	DropPartials    Quirk = "drop-partials"    // a partial tile vanishes once the full one exists
	ShortTiles      Quirk = "short-tiles"      // sometimes a tile is cut short, with status 200
	CachedProof     Quirk = "cached-proof"     // sometimes the proof is the previous request's
	RateLimit       Quirk = "rate-limit"       // sometimes 429, with Retry-After: 1
	HTML            Quirk = "html"             // sometimes a web page, with status 200
	Frozen          Quirk = "frozen"           // the tree stops growing
	ResignTimestamp Quirk = "resign-timestamp" // every answer has a new timestamp
	ResignSignature Quirk = "resign-signature" // every answer has new signature bytes
	Grease          Quirk = "grease"           // every answer has a random extra signature line
)

// Lasting policies of honest logs.
const (
	Quota     Quirk = "quota"      // 429, with Retry-After: 1, beyond Config.Quota requests a second from one requester
	BareQuota Quirk = "bare-quota" // the same without Retry-After
)

// Things that a log does to hide a fork.
const (
	Dark         Quirk = "dark"          // every request gets 503
	Hang         Quirk = "hang"          // no request gets an answer
	Withhold     Quirk = "withhold"      // heads are served, tiles and proofs are not
	FrozenTiles  Quirk = "frozen-tiles"  // heads go on, tiles and proofs stop at the present size
	CorruptTiles Quirk = "corrupt-tiles" // one bit is wrong in every tile and proof
)

// TileLag is the delay that LateTiles causes.
const TileLag = 1500 * time.Millisecond

// HonestQuirks lists the quirks that are no reason to suspect a log.
func HonestQuirks() []Quirk {
	return []Quirk{
		StaleFrontEnd, LateTiles, DropPartials, ShortTiles, CachedProof, RateLimit, HTML,
		Frozen, ResignTimestamp, ResignSignature, Grease,
	}
}

// UnmarshalText refuses unknown names, so scenario files can hold quirks.
func (q *Quirk) UnmarshalText(text []byte) error {
	all := append(HonestQuirks(), Quota, BareQuota, Dark, Hang, Withhold, FrozenTiles, CorruptTiles)
	if !slices.Contains(all, Quirk(text)) {
		return fmt.Errorf("unknown log quirk %q; choose from %v", text, all)
	}
	*q = Quirk(text)
	return nil
}

// Set replaces the log's quirks. With no arguments the log is ideal again.
func (l *Log) Set(quirks ...Quirk) {
	next := map[Quirk]bool{}
	for _, q := range quirks {
		next[q] = true
	}
	size := l.Size()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.quirks[FrozenTiles] {
		l.tileLimit = size
	}
	if !next[Frozen] {
		l.frozenAt = time.Time{}
	} else if !l.quirks[Frozen] {
		l.frozenAt = time.Now()
	}
	l.quirks = next
}

// Show makes the log serve b to the given requesters, or with none to everyone
// who has no view of their own. A requester is an IP address or the name given
// to Transport.
func (l *Log) Show(b *Branch, requesters ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(requesters) == 0 {
		l.shown[""] = b
	}
	for _, requester := range requesters {
		l.shown[requester] = b
	}
}
