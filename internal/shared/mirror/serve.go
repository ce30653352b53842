package mirror

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The methods with which nodes share their hashes. Callers verify every answer
// against the log's signature.
const (
	Follow     peer.Method[FollowRequest, FollowReply] = "mirror.follow"
	GetHashes  peer.Method[HashesRequest, Row]         = "mirror.hashes"
	ListCrumbs peer.Method[CrumbsRequest, []int64]     = "mirror.crumbs"
)

const (
	// longPoll is how long Follow waits for news. A longer silence would look like a dead peer.
	longPoll = 5 * time.Second
	// recheck is the least time between two looks for news on behalf of one call.
	// A part of it follows each change, so that logs which were polled together share a reply.
	recheck = 100 * time.Millisecond
	// maxWants bounds the sizes that one FollowRequest names, and maxNewsBytes its reply.
	maxWants     = 64
	maxNewsBytes = 1 << 20
	// crumbsPage is the most tiles that ListCrumbs names.
	crumbsPage = 512

	// A peer's share of work is counted in tiles that are read or sent: 1 MiB/s,
	// or two weeks of the busiest real log in 71 minutes.
	shareRate  = 128
	shareBurst = 1024
	// callCost is what even an empty reply counts for.
	callCost = 4
	// crumbsPerShare old tiles count for one: only auditors get them, and one that is not ready waits for them.
	crumbsPerShare = 8
	// lookupsPerTile is how many keys or logs can be looked at for the price of a tile.
	lookupsPerTile = 16
)

var (
	errBusy       = errors.New("too many calls")
	errBadRequest = errors.New("the request is out of bounds")
)

// FollowRequest says where the caller's mirrors are.
type FollowRequest struct {
	Positions []Position
	// Wait holds the reply back until there is something to learn from it.
	Wait bool
}

// Position is where one mirror is. All of it is public.
type Position struct {
	Log head.LogID
	// Tip has the size -1 if the caller wants to begin a branch.
	Tip head.Tree
	// Frontier is where the tip's tail begins.
	Frontier int64
	// Dense asks for every size after it, and not just the link.
	Dense bool
	// Want is the sizes of public heads whose roots the caller lacks.
	Want []int64
}

// FollowReply leaves out the logs on which the two nodes agree.
type FollowReply struct {
	News []News
	// Anchors are for an auditor that wants to begin. It cannot verify a tip whose key has left the directory.
	Anchors []Anchor `cbor:",omitempty"`
}

// Anchor is an auditor's word on which branch it follows.
type Anchor struct {
	Log  head.LogID
	Tree head.Tree
}

// News is a tip, and the hashes that lead there from the caller's. It has no Row
// if the sender knows of no such way.
type News struct {
	Tip []byte
	Row *Row
	// Outlived, between auditors, is the size of the sender's branch when an auditor was last removed, or 0.
	Outlived int64 `cbor:",omitempty"`
}

// HashesRequest asks for the hashes of some entries, newest first. A relay gets
// those of about the last hour, and an auditor those that were polled.
type HashesRequest struct {
	Log   head.LogID
	Spans spanSet
	// Crumbs, between auditors, also asks for what was fetched for old heads.
	Crumbs bool
	// Ends leaves the tiles of level 0 closed.
	Ends bool `cbor:",omitempty"`
}

// price is what so many tiles take from the caller's share.
func (r HashesRequest) price(tiles int) int {
	if r.Crumbs {
		return tiles / crumbsPerShare
	}
	return tiles
}

// CrumbsRequest asks an auditor for the indexes of its last tiles of level 0 below one.
type CrumbsRequest struct {
	Log   head.LogID
	Below int64
}

func (s *Set) serveFollow(ctx context.Context, from string, request FollowRequest) (FollowReply, error) {
	wants := 0
	for _, p := range request.Positions {
		if wants += len(p.Want); wants > maxWants || p.Tip.N >= 0 && (p.Frontier < 0 || p.Frontier > p.Tip.N) {
			return FollowReply{}, errBadRequest
		}
	}
	if !s.charge(ctx, s.followers, from) {
		return FollowReply{}, errBusy
	}
	var anchors []Anchor
	amongAuditors := s.options.Auditor && s.isAuditor(from)
	if amongAuditors {
		anchors = s.meetAuditor(ctx, from, request.Positions)
	} else if s.options.Auditor {
		request.Positions = slices.DeleteFunc(request.Positions, func(p Position) bool { return s.IsOffPledge(p.Log) })
	}
	for deadline := time.Now().Add(longPoll); ; {
		changed, looked := s.changes.next(), time.Now()
		reply, useful, cost := s.news(request.Positions, amongAuditors)
		reply.Anchors = anchors
		if err := s.followers.Wait(ctx, from, min(cost, shareBurst)); err != nil {
			return FollowReply{}, err
		}
		if useful || !request.Wait || !time.Now().Before(deadline) {
			return reply, nil
		}
		if !clock.SleepOrWake(ctx, time.Until(deadline), changed) || !clock.Sleep(ctx, max(recheck-time.Since(looked), recheck/5)) {
			return FollowReply{}, ctx.Err()
		}
	}
}

// meetAuditor notes where another auditor is on the logs that nobody polls, and names their branches if it has none.
func (s *Set) meetAuditor(ctx context.Context, name string, positions []Position) (anchors []Anchor) {
	for _, p := range positions {
		m := s.Of(p.Log)
		if m == nil {
			continue
		}
		switch log, listed := m.log(); {
		case !listed || s.polls(log):
		case p.Tip.N >= 0:
			m.mu.Lock()
			m.noteLooseEnd(name, p.Tip)
			m.mu.Unlock()
		case m.awaitPledge(ctx): // Until then, "no branch" may be untrue.
			if tree := m.anchorForOthers(); tree.N > 0 {
				anchors = append(anchors, Anchor{Log: p.Log, Tree: tree})
			}
		}
	}
	return anchors
}

func (s *Set) news(positions []Position, amongAuditors bool) (reply FollowReply, useful bool, cost int) {
	// Starting anywhere, no log can use up the room of the others reply after reply.
	first, budget, bytes := rand.IntN(len(positions)+1), pageHashes, 0
	cost = len(positions) / lookupsPerTile
	for i := 0; i < len(positions) && bytes < maxNewsBytes && cost < shareBurst; i++ {
		position := positions[(first+i)%len(positions)]
		m := s.Kept(position.Log)
		if m == nil {
			continue
		}
		var news News
		cost += m.metered(func() {
			news = m.newsFor(position, budget)
			if amongAuditors && news.Tip != nil {
				news.Outlived = m.noteCompany()
			}
		})
		if news.Tip != nil {
			reply.News, bytes = append(reply.News, news), bytes+len(news.Tip)
		}
		if news.Row != nil {
			useful, budget, bytes = true, budget-news.Row.hashes(), bytes+len(news.Row.Pieces)
		}
	}
	return reply, useful, cost + (pageHashes-budget)/tileWidth
}

// metered runs work under the lock, and returns how many tiles it had to verify.
func (m *Mirror) metered(work func()) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.branch.catalog.unshelved.Load()
	work()
	return int(m.branch.catalog.unshelved.Load() - before)
}

func (m *Mirror) newsFor(p Position, budget int) News {
	if m.shown.IsZero() {
		return News{}
	}
	b, tip := m.branch, m.shown.Tree()
	var o order
	for _, size := range p.Want {
		if _, known := b.rootAt(size); known && size <= tip.N {
			o.sizes = append(o.sizes, size)
		}
	}
	switch {
	case p.Tip.N < 0:
	case p.Tip.N > tip.N:
		return News{Tip: m.shown.Bytes()}
	case p.Tip != tip && !b.contains(p.Tip):
		select {
		case m.strangers <- p.Tip:
			m.unmet.Raise()
		default:
		}
		return News{Tip: m.shown.Bytes()}
	default:
		o.lo, o.budget = p.Frontier, budget
		if len(o.sizes) > 0 {
			o.lo = 0
		} else if p.Tip == tip && p.Frontier >= min(tip.N, b.frontier()) {
			return News{}
		}
		if o.sizes = append(o.sizes, p.Tip.N); p.Dense {
			o.spans = spanSet{{p.Frontier, tip.N}}.without(m.gaps)
		}
	}
	row := m.row(o)
	return News{Tip: m.shown.Bytes(), Row: &row}
}

// row lays out the tip that shows.
func (m *Mirror) row(o order) Row {
	row := m.branch.row(m.shown.Size(), o)
	m.save() // which turns damage into gaps
	row.Held = row.Held.without(m.gaps)
	return row
}

func (s *Set) serveHashes(ctx context.Context, from string, request HashesRequest) (row Row, err error) {
	m, err := s.admit(ctx, from, request.Log)
	if err != nil {
		return row, err
	}
	if len(request.Spans) > maxSpans || request.Crumbs && !s.isAuditor(from) {
		return row, errBadRequest
	}
	cost := m.metered(func() {
		if m.shown.IsZero() {
			return
		}
		o, tooOld := order{spans: request.Spans.within(span{0, m.shown.Size()}), budget: pageHashes, ends: request.Ends}, span{}
		if !request.Crumbs {
			o.spans = o.spans.without(m.gaps)
		}
		if s.options.Auditor && !s.isAuditor(from) {
			tooOld.Hi = m.hourAgo() / tileWidth * tileWidth
		}
		o.spans.remove(tooOld)
		row = m.row(o)
		row.Held.add(tooOld)
	})
	return row, s.copiers.Wait(ctx, from, min(request.price(max(cost, row.hashes()/tileWidth)), shareBurst))
}

// hourAgo is the size of the log an hour ago, or else where the known past ends.
func (m *Mirror) hourAgo() int64 {
	if size, ok := m.timeline.sizeAt(clock.Now().Add(-denseFor)); ok {
		return size
	}
	if len(m.gaps) > 0 && m.gaps[0].Lo == 0 {
		return m.gaps[0].Hi
	}
	return 0
}

func (s *Set) serveCrumbs(ctx context.Context, from string, request CrumbsRequest) (indexes []int64, err error) {
	m, err := s.admit(ctx, from, request.Log)
	if err != nil {
		return nil, err
	}
	if request.Below <= 0 {
		return nil, errBadRequest
	}
	m.metered(func() {
		if edge := m.branch.edgeOf(0).index; m.branch.edge[0] != nil && edge < request.Below {
			indexes, request.Below = append(indexes, edge), edge
		}
	})
	m.shelf.scanTiles(0, 0, request.Below, func(index int64, _ []byte) bool {
		indexes = append(indexes, index)
		return len(indexes) < crumbsPage
	})
	return slices.Clip(indexes), s.copiers.Wait(ctx, from, len(indexes)/lookupsPerTile/crumbsPerShare)
}

// admit charges a call to its caller's share, and finds the mirror that it is for.
func (s *Set) admit(ctx context.Context, caller string, log head.LogID) (*Mirror, error) {
	if !s.charge(ctx, s.copiers, caller) {
		return nil, errBusy
	}
	if m := s.Kept(log); m != nil {
		return m, nil
	}
	return nil, errors.New("unknown log")
}

// charge reports whether the caller's share has room for a call.
// An auditor's calls queue: it makes several kinds at once, and a copy that fails begins again at the top.
func (s *Set) charge(ctx context.Context, shares *peer.Shares, caller string) bool {
	return shares.Take(caller, callCost) || s.isAuditor(caller) && shares.Wait(ctx, caller, callCost) == nil
}

func (s *Set) isAuditor(name string) bool {
	node, ok := s.env.Directory.Get().Node(name)
	return ok && node.Role == directory.Auditor
}
