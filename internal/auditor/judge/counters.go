package judge

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
)

// Three auditors count each period. Homes send marks to the first three that are up, and each
// counter reads from all others the marks that it has missed or lost.

const (
	// tally gives marks to an auditor that counts their periods.
	tally peer.Method[[]budget.Mark, struct{}] = "judge.tally"
	// readMarks returns marks of the periods that the caller counts.
	readMarks peer.Method[budget.Cursor, marksPage] = "judge.marks"

	maxMarks  = 1 << 15
	readPause = time.Minute
	// Marks wait a chorePause for each countersInChore auditors, or else in a large network each would make calls of its own.
	// mostChores of them are well within sentSlack.
	countersInChore, mostChores = 8, 16
	// readTries is how many failures in a row show that an auditor is down.
	readTries = 3
)

type marksPage struct {
	// Spent has the marks of periods that the sender has already found past their budget.
	Marks, Spent []budget.Mark
	Next         budget.Cursor
	More         bool
}

func spotOf(log head.LogID, p budget.Period) home.Spot { return home.SpotNamed(log, p.Name()) }

// Tally has a head that is new at its homes counted for the time in which its log signed it.
// An old one also counts for the hour of its arrival, since a log can sign any time that it likes.
func (j *Judge) Tally(h head.Head) {
	dating := j.date(h)
	if !dating.Current {
		dating.Periods = append(dating.Periods, budget.Arrivals(clock.Now()))
	}
	j.mark(h, dating.Periods, 0)
}

// tallyAgain counts a copy that a sole auditor gets back, since no other has its marks. Only its signed time still dates it.
func (j *Judge) tallyAgain(h head.Head) {
	if len(j.env.Directory.Get().Auditors()) == 1 {
		j.mark(h, budget.Date(h, time.Time{}, time.Time{}, clock.Now()).Periods, clock.Now().Unix())
	}
}

// formOfCopy is 0 unless this auditor is a home of the head.
func (j *Judge) formOfCopy(key feed.Key) head.Form {
	if e, held := j.Homes.Get(key); held {
		if h, _, err := entry.Open(j.env.Directory.Get().Known(), e); err == nil && entry.HeadKey(h) == key {
			return h.Form()
		}
	}
	return 0
}

func (j *Judge) mark(h head.Head, periods []budget.Period, came int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, period := range periods {
		if len(j.marks) < maxMarks {
			j.marks = append(j.marks, budget.Mark{Period: period, Key: entry.HeadKey(h), Form: h.Form(), Came: came})
		}
	}
}

// areMarksDue reports whether the marks are many, or have waited for enough chores.
func (j *Judge) areMarksDue(waited int) bool {
	enough := min(len(j.env.Directory.Get().Auditors())/countersInChore, mostChores)
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.marks) >= maxMarks/4 || waited >= enough
}

// sendMarks gives each counter its marks. Those that no counter has taken go again next time.
func (j *Judge) sendMarks(ctx context.Context, sending *sync.WaitGroup) {
	j.mu.Lock()
	marks := j.marks
	j.marks = nil
	j.mu.Unlock()
	if len(marks) > 0 {
		sending.Go(func() {
			left := j.deliver(ctx, marks)
			if len(left) == 0 {
				j.noteSent()
			}
			j.mu.Lock()
			defer j.mu.Unlock()
			j.marks = append(j.marks, left[:min(len(left), maxMarks-len(j.marks))]...)
		})
	}
}

func (j *Judge) deliver(ctx context.Context, marks []budget.Mark) (left []budget.Mark) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	counters, byCounter := map[home.Spot][]string{}, map[string][]budget.Mark{}
	countersOf := func(m budget.Mark) []string {
		spot := spotOf(entry.LogOf(m.Key), m.Period)
		if counters[spot] == nil {
			counters[spot] = home.Of(j.env.Directory.Get(), spot, home.Copies, j.Homes.Up)
		}
		return counters[spot]
	}
	for _, m := range marks {
		for _, counter := range countersOf(m) {
			byCounter[counter] = append(byCounter[counter], m)
		}
	}
	var calls sync.WaitGroup
	var failed sync.Map
	for counter, marks := range byCounter {
		calls.Go(func() {
			if counter == j.env.Self {
				j.countMarks(marks, true)
			} else if _, err := tally.Call(ctx, j.env.Net, counter, marks); err != nil {
				j.Homes.Failed(counter)
				failed.Store(counter, true)
			}
		})
	}
	must.Wait(&calls)
	took := func(counter string) bool {
		_, hasFailed := failed.Load(counter)
		return !hasFailed
	}
	return slices.DeleteFunc(marks, func(m budget.Mark) bool { return slices.ContainsFunc(countersOf(m), took) })
}

func (j *Judge) serveTally(_ context.Context, _ string, marks []budget.Mark) (struct{}, error) {
	j.countMarks(marks, true)
	return struct{}{}, nil
}

func (j *Judge) countMarks(marks []budget.Mark, mayReport bool) {
	d, found := j.env.Directory.Get(), false
	for _, m := range marks {
		if log, known := d.Known().ByID(entry.LogOf(m.Key)); known && d.Lists(log.ID()) {
			finding := findingIn(m.Period)
			if heads := j.budget.Tally(log, m, mayReport && j.needsReport(log.ID(), finding)); heads != nil {
				j.noteExcess(log.ID(), finding, heads, j.reportDelay(spotOf(log.ID(), m.Period)))
				found = true
			}
		}
	}
	if found { // After a crash, no mark might come to show it again.
		j.reportExcesses()
	}
}

func (j *Judge) serveMarks(_ context.Context, from string, c budget.Cursor) (page marksPage, err error) {
	d := j.env.Directory.Get()
	if c.Edition != d.Serial() {
		c = budget.Cursor{Edition: d.Serial()}
	}
	var marks []budget.Mark
	marks, page.Next, page.More = j.budget.Since(c, func(log head.LogID, p budget.Period) bool {
		return slices.Contains(home.Of(d, spotOf(log, p), home.Copies, func(string) bool { return true }), from)
	})
	spent := map[home.Spot]bool{}
	for _, m := range marks {
		spot := spotOf(entry.LogOf(m.Key), m.Period)
		if _, known := spent[spot]; !known {
			log, known := d.Known().ByID(entry.LogOf(m.Key))
			spent[spot] = known && d.Lists(log.ID()) && j.budget.IsOver(log, m.Period)
		}
		if spent[spot] {
			page.Spent = append(page.Spent, m)
		} else {
			page.Marks = append(page.Marks, m)
		}
	}
	return page, nil
}

// HasCounts reports whether this auditor has read the marks of all others that answer.
func (j *Judge) HasCounts() bool {
	j.mu.Lock()
	unread := slices.Clone(j.unread)
	j.mu.Unlock()
	return !slices.ContainsFunc(unread, j.Homes.Up) && len(j.unreadLeavers()) == 0
}

func (j *Judge) readCounts(ctx context.Context) {
	for cursors := j.budget.Cursors(); ctx.Err() == nil; {
		changed, serial, names := j.env.Directory.Changed(), j.env.Directory.Get().Serial(), j.Mirrors.Sources()
		reached := make([]budget.Cursor, len(names))
		var reading sync.WaitGroup
		for i, name := range names {
			reached[i] = cursors[name]
			reading.Go(func() {
				j.readCountsAt(ctx, name, &reached[i])
				j.noteRead(func(other string) bool { return other == name })
			})
		}
		must.Wait(&reading)
		cursors = map[string]budget.Cursor{}
		for i, name := range names {
			if reached[i].Edition <= serial { // Else it may have passed the marks of a log that this auditor did not know.
				cursors[name] = reached[i]
			}
		}
		var b kv.Batch
		budget.PutCursors(&b, cursors)
		j.env.Store.Write(&b)
		j.noteRead(func(string) bool { return true }) // Any others have left the directory.
		clock.SleepOrWake(ctx, clock.UntilBeat(readPause), changed)
	}
}

func (j *Judge) noteRead(isRead func(name string) bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.unread = slices.DeleteFunc(j.unread, isRead)
}

func (j *Judge) readCountsAt(ctx context.Context, name string, cursor *budget.Cursor) (whole bool) {
	for failures := 0; failures < readTries; {
		call, cancel := context.WithTimeout(ctx, readPause/4)
		page, err := readMarks.Call(call, j.env.Net, name, *cursor)
		if cancel(); err != nil {
			failures++
			clock.Sleep(ctx, time.Second)
			continue
		}
		j.countMarks(page.Spent, false) // Else each new disk would bring old reports back.
		j.countMarks(page.Marks, true)
		if *cursor, failures = page.Next, 0; !page.More {
			return true
		}
	}
	return false
}
