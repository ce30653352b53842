package judge

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const callLimit = 3 * time.Second

type arrival struct {
	at   time.Time
	size int64
	// proven is set if the head was on the branch when it came.
	proven bool
}

// hasRoomForTip reports whether a tip is new, and the earlier ones leave it a place. Unproven
// heads and further signatures of one tree do not count: anyone can hand those in.
// Past the budget, tips go on at its pace, so that a backlog does not stop the pollen.
func hasRoomForTip(arrivals []arrival, tip head.Head) bool {
	tips, places := map[int64]bool{}, tip.Log().HeadsPerHour
	var last time.Time
	for _, a := range arrivals {
		if a.proven && !tips[a.size] {
			tips[a.size], last = true, a.at
		}
	}
	return !tips[tip.Size()] && (len(tips) < places || clock.Now().Sub(last) >= time.Hour/time.Duration(max(places, 1)))
}

// date goes only by this auditor's own polls, and by the log's timestamp.
func (j *Judge) date(h head.Head) budget.Dating {
	var after, before time.Time
	if m := j.Mirrors.Of(h.LogID()); m != nil && IsAsked(h.Log()) {
		after, before = m.Seen(h.Size())
	}
	return budget.Date(h, after, before, clock.Now())
}

func (j *Judge) isOver(log *head.Log, uncounted int) bool {
	return j.OverBudget(log.ID()) || j.budget.LastHour(log.ID())+uncounted > log.HeadsPerHour
}

// isForRelays bounds what every relay stores by what the log signs in an hour. A log that is not
// polled has no verdicts and few dates, so its largest heads stand for its current ones.
// uncounted is how many of the log's heads are ahead of h in its batch.
func (j *Judge) isForRelays(h head.Head, verdict ledger.Verdict, uncounted int) (fits bool) {
	if IsAsked(h.Log()) && verdict != ledger.Consistent || j.isOver(h.Log(), uncounted) {
		return false
	}
	if current := j.date(h).Current; current || IsAsked(h.Log()) {
		return current
	}
	// The tip is the next pollen. Neither replays below it nor unproven heads above it may take its place.
	var tip head.Head
	if m := j.Mirrors.Of(h.LogID()); m != nil {
		tip, _ = m.Tip()
	}
	if h.Size() < tip.Size() {
		return false
	}
	isTip := !tip.IsZero() && h.Tree() == tip.Tree()
	j.with(h.LogID(), func(d *docket) {
		d.undated = slices.DeleteFunc(d.undated, func(a arrival) bool { return clock.Now().Sub(a.at) > time.Hour })
		notLarger := slices.DeleteFunc(slices.Clone(d.undated), func(a arrival) bool { return a.size > h.Size() })
		fits = len(notLarger)+uncounted < h.Log().HeadsPerHour && (isTip || len(notLarger) == len(d.undated))
		fits = fits || isTip && uncounted == 0 && hasRoomForTip(d.undated, h)
	})
	return fits
}

// count counts a new public head. One off the branch is a fork, not a rate.
func (j *Judge) count(p ledger.Public, lane feed.Lane) {
	h, dating := p.Head, j.date(p.Head)
	if !dating.Current {
		if lane == feed.Main && !IsAsked(h.Log()) && clock.Now().Unix()-p.Time < 3600 {
			came := arrival{time.Unix(p.Time, 0), h.Size(), j.Check(h.LogID(), h.Tree()) == ledger.Consistent}
			j.with(h.LogID(), func(d *docket) {
				d.undated = append(d.undated[max(len(d.undated)-h.Log().HeadsPerHour, 0):], came)
			})
		}
		return
	}
	if j.Check(h.LogID(), h.Tree()) != ledger.Conflicting {
		log, delay := h.LogID(), j.reportDelay(home.SpotNamed(h.LogID(), nil))
		j.noteExcess(log, ledger.Proven, j.budget.CountSigned(h, j.needsReport(log, ledger.Proven)), delay)
		j.noteExcess(log, ledger.Suspected, j.budget.Count(h, dating, j.needsReport(log, ledger.Suspected)), delay)
	}
}

// recount restores the last hour's counts.
func (j *Judge) recount() {
	for _, log := range j.env.Directory.Get().Logs().All() {
		m := j.Mirrors.Of(log.ID())
		if m == nil {
			continue
		}
		tip, _ := m.Tip()
		left := 2 * log.HeadsPerHour
		j.Feed.ScanBack(entry.Prefix(entry.KindHead, log.ID()), entry.SizePrefix(entry.KindHead, log.ID(), tip.Size()+1), func(record feed.Record) bool {
			if left--; clock.Now().Unix()-record.Time < 3600 && ledger.VerdictOf(record) == ledger.Consistent {
				if h, ok := j.Lookup(record.Key); ok {
					j.budget.Count(h, j.date(h), false)
					j.budget.CountSigned(h, false)
				}
			}
			return left > 0
		})
	}
}

// convertReports moves the reports of a store of format 2 into the ledger.
func (j *Judge) convertReports() {
	type report struct {
		_     struct{} `cbor:",toarray"`
		Time  int64
		Heads []feed.Key
	}
	for _, log := range j.env.Directory.Get().Logs().All() {
		id := log.ID()
		key := kv.Key(kv.SpaceBudget, id[:])
		stored, _ := j.env.Store.Get(key)
		if old, err := peer.Decode[report](stored); err == nil {
			j.KeepReports([]feed.Entry{ledger.NewReport(id, ledger.Suspected, time.Unix(old.Time, 0), old.Heads)})
			var b kv.Batch
			b.Delete(key)
			j.env.Store.Write(&b)
		}
	}
}
