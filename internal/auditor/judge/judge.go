// Package judge gives an auditor's verdicts on public heads, and publishes.
//
// A head is consistent if the mirror has its root at its size, conflicting if evidence sets it
// against the mirror's branch, and unresolved otherwise. A proof that fails or never comes leaves
// a head unresolved: only two signed heads and proofs that verify make a fork.
package judge

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// An auditor's marks on a head's record, beside its verdict.
const (
	// polled is for a head that its log served to some auditor.
	polled feed.Marks = 8
	// atRelays is for a head that is in the main lane.
	atRelays feed.Marks = 16
	// recovered is for a head that only a relay vouches for. Package fold has the mark between these two.
	recovered feed.Marks = 64
)

// Judge is an auditor's ledger, its copies as a home, and what it makes of both.
type Judge struct {
	*ledger.Ledger
	Homes *home.Holder

	env     host.Env
	budget  *budget.Budget
	doubted doubtedSizes
	refill  refill
	unsent  unsent
	// unsought wakes the search for branches.
	unsought  clock.Signal
	heldPolls chan heldPoll
	// voting orders this auditor's votes.
	voting    sync.Mutex
	tipsQueue tipsQueue
	// deciding orders the changes of verdicts.
	deciding sync.Mutex

	mu   sync.Mutex
	logs map[head.LogID]*docket
	// absences counts the last looks at which each auditor was out of reach.
	absences map[string]int
	// unread names the auditors whose marks this run has yet to read.
	unread []string
	// readUnder has the edition by which each leaver chose the marks that it gave.
	readUnder map[string]uint64
	// The chores wait for Run.
	marks    []budget.Mark
	resolved []head.Head
	doubtful []doubt
}

// docket is what is kept in memory about one log.
type docket struct {
	// unplacedPolls has the last polled heads that had no verdict when they came.
	unplacedPolls []head.Head
	unresolved    int
	// lowestLinked, unless zero, is the least size of a head that may be open with a witness call's link.
	lowestLinked int64
	// grown is closed, and replaced, when the mirror's tip may have moved.
	grown chan struct{}
	// undated has the main lane's heads of the last hour that nothing dates.
	undated  []arrival
	excesses [ledger.Findings]excess
	// lastPoll is the last head that the log served here, and uncoveredSince when no public head covered that.
	lastPoll       head.Head
	uncoveredSince time.Time
	fromPolls      int
	// servedElsewhere is the largest size that another auditor's poll has brought.
	servedElsewhere int64
	// answered is when the log last answered a question.
	answered time.Time
	// lacksNotices is set if the last look found no notice of withholding.
	lacksNotices bool
	// soughtInVain is set if the last search for other links, after a failed question, got none.
	soughtInVain bool
	// suspect is an open head whose question has failed.
	suspect   feed.Key
	reviewing bool
	// ahead is the head above the tip that was last tried as the outlook's top.
	ahead     feed.Key
	outlook   outlook
	confirmed confirmation
	// seeksOffer paces the search for backers of other auditors' tips.
	seeksOffer confirmation
	// largestPoll has the majority of the time when that tree first came.
	largestPoll vouched
	// noPollenUnder is the last edition under which no head was found that leavers must hand on for cosigning.
	noPollenUnder uint64
	// offered is the size of the last cosignature for relays. The log has been asked about milestones above it.
	offered    int64
	milestones []feed.Key
	// awaitsTip is set if a conflicting head has no evidence, since the tip's key has left the directory.
	awaitsTip bool
	search    branchSearch
	retrial   retrial
}

// New opens what env's store holds.
func New(env host.Env) *Judge {
	j := &Judge{env: env, budget: budget.New(env.Store), logs: map[head.LogID]*docket{}, unsought: clock.NewSignal(), heldPolls: make(chan heldPoll, maxHeldPolls)}
	j.budget.FormOf = j.formOfCopy
	j.refill.began = clock.Now().Unix()
	j.doubted.seed = maphash.MakeSeed()
	j.Homes = home.NewHolder(env)
	j.Homes.Auditor.Kept, j.Homes.Auditor.GivenBack, j.Homes.Auditor.Unresolved = j.kept, j.proveAgain, j.countUnresolved
	j.Ledger = ledger.New(env, ledger.Options{Judge: j})
	env.Store.ExpectMisses(kv.Key(kv.SpaceJudge))
	j.scanOpen(nil, nil, func(key feed.Key, _ []byte) bool {
		j.with(entry.LogOf(key), func(d *docket) { d.unresolved++ })
		j.doubted.add(key)
		j.noteLinked(key)
		return true
	})
	j.resumeRetrials()
	j.loadDoubted()
	j.convertReports()
	j.recount()
	j.loadUnsent()
	j.unread, j.readUnder = j.Mirrors.OtherAuditors(), map[string]uint64{}
	tally.Handle(env.ForAuditors(), j.serveTally)
	readMarks.Handle(env.ForAuditors(), j.serveMarks)
	askVote.Handle(env.ForAuditors(), j.serveVote)
	askBacking.Handle(env.ForAuditors(), j.serveBacking)
	lend.Handle(env.ForAuditors(), j.serveLend)
	swapShown.Handle(env.ForAuditors(), j.serveShown)
	ledger.HandOver.Handle(env.Mux, j.serveHandOver)
	return j
}

// Run works until ctx ends.
func (j *Judge) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	unsure := j.lastOpened() // Before the feed brings newer ones.
	running.Go(func() { j.resend(ctx, unsure) })
	for _, run := range []func(context.Context){j.Ledger.Run, j.Homes.Run, j.review, j.doChores, j.tendCopies, j.tendRanges, j.seekBranches, j.endRefill, j.sweepLinks, j.renewPolled, j.publishHeldPolls} {
		running.Go(func() { run(ctx) })
	}
	running.Go(func() { j.seekBacking(ctx) })
	running.Go(func() { j.readCounts(ctx) })
	running.Go(func() { j.readLeavers(ctx) })
	running.Go(func() { j.retryCopies(ctx) })
	// A crash may have kept heads from their verdicts, and a new directory may bring back a log.
	for ctx.Err() == nil {
		changed := j.env.Directory.Changed()
		j.refileAll()
		for _, log := range j.env.Directory.Get().Logs().All() {
			j.reopen(log.ID())
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (j *Judge) with(log head.LogID, use func(*docket)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.logs[log] == nil {
		j.logs[log] = &docket{grown: make(chan struct{}), answered: time.Now(), outlook: outlook{backedAt: time.Now()}}
	}
	use(j.logs[log])
}

// leads reports whether this auditor is the first of a spot's that is up.
func (j *Judge) leads(spot home.Spot) bool {
	first := home.Of(j.env.Directory.Get(), spot, 1, j.Homes.Up)
	return len(first) == 1 && first[0] == j.env.Self
}

// IsAsked reports whether auditors poll a log, and it owes them proofs.
func IsAsked(log *head.Log) bool { return log.URL != "" && !log.Retired }

// Describe adds what only an auditor knows to a log's status.
func (j *Judge) Describe(log *head.Log, s *api.LogStatus) {
	provisional := j.countProvisional(log.ID())
	j.with(log.ID(), func(d *docket) { s.Unresolved, s.FromPolls = max(d.unresolved-provisional, 0), d.fromPolls })
	j.describeRate(log, s)
	s.Withholding = j.Withholding(log)
	if m := j.Mirrors.Of(log.ID()); m != nil {
		s.Throttled = m.Health().Throttled
	}
}
