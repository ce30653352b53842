package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A node that catches up may make a piece again, or get it from a relay, whose date counts for little.
// A fork cannot wait for its date, so the piece is kept at once, and others are asked afterwards.

// askDates says when a node first saw each piece, or 0.
const askDates peer.Method[[]pieceName, []int64] = "ledger.dates"

const (
	datesAtOnce                        = 1024
	datesLimit                         = 5 * time.Second
	firstDatesPause, longestDatesPause = time.Second, 10 * time.Minute
)

// pieceName has the second head too, since another node may have the piece the other way round.
type pieceName struct{ Key, Second feed.Key }

// undatedKey has the time from which dates are in doubt, while they are.
var undatedKey = kv.Key(kv.SpaceJudge, []byte("undated"))

// undatedSince is the start of this run, or of an earlier one that ended before it had restored its dates.
// An empty disk doubts all: an auditor's block has the date that its author had then.
func (l *Ledger) undatedSince() int64 {
	if stored, _ := l.env.Store.Get(undatedKey); len(stored) == 8 {
		return min(int64(binary.BigEndian.Uint64(stored)), l.beforeStart)
	} else if l.Feed.HasNewDisk() {
		return 0
	}
	return l.beforeStart
}

// doubtDates lets one relay's word say no more than that a piece is older than this run. It reports whether it changed any.
func (l *Ledger) doubtDates(pieces []Piece) (changed bool) {
	earliest := min(l.beforeStart, clock.Now().Unix())
	select {
	case <-l.Feed.Ready(): // That may be long ago.
		earliest = clock.Now().Unix() - 1
	default:
	}
	for i, p := range pieces {
		if p.Time < earliest {
			pieces[i].Time, changed = earliest, true
		}
	}
	return changed
}

// restoreDates asks until it is caught up and enough nodes have answered, and again if a relay brings more.
func (l *Ledger) restoreDates(ctx context.Context, since int64) {
	ready := l.Feed.Ready()
	for pause := firstDatesPause; ctx.Err() == nil; {
		var owed, paid kv.Batch
		owed.Set(undatedKey, kv.Uint(since))
		l.env.Store.Write(&owed)
		var again <-chan time.Time
		if caughtUp := l.CaughtUp(); l.askForDates(ctx, since) && caughtUp {
			paid.Delete(undatedKey)
			l.env.Store.Write(&paid)
			since, pause = l.beforeStart, firstDatesPause
		} else {
			again, pause = time.After(pause), min(2*pause, longestDatesPause)
		}
		select {
		case <-ready:
			ready, pause = nil, firstDatesPause
		case <-l.doubtsDate:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// askForDates reports whether enough nodes have answered about all pieces since a time.
func (l *Ledger) askForDates(ctx context.Context, since int64) (answered bool) {
	var pieces []pieceName
	for _, log := range l.env.Directory.Get().Logs().All() {
		for _, key := range l.EvidenceSince(log.ID(), since) {
			second, _ := l.Opponent(entry.As(entry.KindHead, key))
			pieces = append(pieces, pieceName{key, second})
		}
	}
	for some := range slices.Chunk(pieces, datesAtOnce) {
		auditors, relays := l.Mirrors.Sources(), l.Feed.RelaySample()
		var byAuditors, byRelays int
		var asking sync.WaitGroup
		asking.Go(func() { byAuditors = l.takeDates(ctx, auditors, 0, some) })
		asking.Go(func() {
			byRelays = l.takeDates(ctx, relays, max(l.env.Directory.Get().Sizing().F, len(relays)/3), some)
		})
		must.Wait(&asking)
		if byAuditors == 0 && len(auditors) > 0 || 2*byRelays < len(relays) {
			return false
		}
	}
	return true
}

// takeDates gives each piece the earliest date that more than liars of the nodes bear out. It returns how many answered.
func (l *Ledger) takeDates(ctx context.Context, nodes []string, liars int, pieces []pieceName) (answers int) {
	ctx, cancel := context.WithTimeout(peer.Brief(ctx), datesLimit)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	heard := make([][]int64, len(pieces))
	for _, name := range nodes {
		asking.Go(func() {
			dates, err := askDates.Call(ctx, l.env.Net, name, pieces)
			if err != nil || len(dates) != len(pieces) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answers++
			for i, date := range dates {
				if date <= 0 {
					continue
				}
				if heard[i] = append(heard[i], date); len(heard[i]) > liars {
					slices.Sort(heard[i])
					l.Backdate(pieces[i].Key, heard[i][liars])
				}
			}
		})
	}
	must.Wait(&asking)
	return answers
}

func (l *Ledger) serveDates(_ context.Context, _ string, pieces []pieceName) ([]int64, error) {
	if len(pieces) > datesAtOnce {
		return nil, errors.New("too many pieces")
	}
	dates := make([]int64, len(pieces))
	for i, piece := range pieces {
		if !l.env.Directory.Get().Lists(entry.LogOf(piece.Key)) {
			continue
		}
		l.with(entry.LogOf(piece.Key), func(p *page) {
			if dates[i] = p.forks.seen[piece.Key]; dates[i] == 0 && p.forks.opponents[piece.Second] == entry.As(entry.KindHead, piece.Key) {
				dates[i] = p.forks.seen[entry.As(entry.KindEvidence, piece.Second)]
			}
		})
	}
	return dates, nil
}
