// Package witness makes an auditor cosign the public heads on its branch, on its
// own for the relays' pollen, and on request as c2sp.org/tlog-witness describes.
//
// The safety rule is in Witness.advance: a log's cosigned head only ever moves
// to one that provably extends it, and the move is pledged to other nodes before
// any cosignature shows.
package witness

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
)

const (
	// keptPerLog lasts four rounds, by when every auditor has reached the first one's milestones.
	keptPerLog     = 12
	examinedAtOnce = 4
	maxWaiting     = 4096
	maxSweep       = 4 * time.Second
	// failurePatience is how long sweeps may fail before that is a problem.
	failurePatience = 15 * time.Second
)

// Witness is one auditor's cosigner.
type Witness struct {
	env      host.Env
	judge    *judge.Judge
	cosigner *head.Cosigner

	// turn is held from reading the chains until the pledge is made.
	turn chan struct{}
	book *pledge.Book
	// chains has each log's largest cosigned tree. After a restart there may be
	// several, until they are shown to be on one branch.
	chains map[head.LogID][]pledge.Claim
	// touched has the logs whose chains or climbs may differ from the last pledge's.
	touched map[head.LogID]bool
	// unplaced has the recalled claims that the judge has not seen yet.
	unplaced []pledge.Claim
	// tying has the loose end that a log was last asked to prove its latest tree from.
	tying map[head.LogID]head.Tree
	// resumedUnder is the last directory whose mirrors were all given their pledges.
	resumedUnder *directory.Directory
	// pledged is when a quorum last took the chains, and zero if they have moved
	// since. The holders were those of the directory pledgedUnder.
	pledged      time.Time
	pledgedUnder uint64
	// rounds counts the times that the holders were asked. The last round in which they agreed began at lastGoodAt.
	rounds        atomic.Int64
	lastGoodRound int64
	lastGoodAt    time.Time
	// lastSweep is when the newest public heads were last all cosigned.
	lastSweep time.Time
	calls     chan *call
	// examining bounds the work for calls that are refused.
	examining chan struct{}

	mu sync.Mutex
	// last has each log's latest cosigned head, with the cosignature.
	last map[head.LogID]func() []byte
	// A cosignature is waiting until its head may become pollen: anyone can have a tag cosigned,
	// and a log's url may lag far behind its witness calls. Relays get those that are offered.
	waiting, offered map[head.LogID][]cosigned
	// earlier has those that an earlier life offered. They are only passed on.
	earlier map[head.LogID][]cosigned
	// largest has each log's largest cosignature with its checkpoint. Relays keep that even while it waits.
	largest map[head.LogID]cosigned
	// climbs says when each log's sizes were passed.
	climbs map[head.LogID]climb
	serial int64
	// overruled has the origins of the logs whose pin conflicts with what this auditor has cosigned.
	overruled []string
	// outvoted has the origins of those whose cosigned branch it has left.
	outvoted []string
	// inherited has the logs that other lives have cosigned. It is complete once recalled is set.
	inherited map[head.LogID]bool
	recalled  bool
	// failure is that of the last sweep, and all have failed since failingSince.
	failure      error
	failingSince time.Time
}

type cosigned struct {
	key        feed.Key
	line       []byte
	serial     int64
	checkpoint []byte
}

// New makes the witness of env's auditor.
func New(env host.Env, j *judge.Judge) *Witness {
	w := &Witness{
		env: env, judge: j, cosigner: head.NewCosigner(env.Self, env.Key), book: pledge.NewBook(env),
		turn: make(chan struct{}, 1), chains: map[head.LogID][]pledge.Claim{}, tying: map[head.LogID]head.Tree{},
		examining: make(chan struct{}, examinedAtOnce), inherited: map[head.LogID]bool{}, touched: map[head.LogID]bool{}, calls: make(chan *call),
		last: map[head.LogID]func() []byte{}, waiting: map[head.LogID][]cosigned{}, offered: map[head.LogID][]cosigned{},
		earlier: map[head.LogID][]cosigned{}, largest: map[head.LogID]cosigned{}, climbs: map[head.LogID]climb{}, serial: clock.Now().UnixMicro(),
	}
	j.Mirrors.ExpectPledges()
	Cosignatures.Handle(env.Mux, w.serveCosignatures)
	askStand.Handle(env.ForAuditors(), w.serveStand)
	return w
}

// Run cosigns the newest public heads until ctx ends.
func (w *Witness) Run(ctx context.Context) {
	defer w.book.Close()
	var running sync.WaitGroup
	defer must.Wait(&running)
	running.Go(func() { w.answerCalls(ctx) })
	w.recallEarly(ctx)
	running.Go(func() { w.tieChains(ctx) })
	running.Go(func() { w.leaveForks(ctx) })
	logs := map[head.LogID]standing{}
	defer w.tendOffers(logs, true)
	for ctx.Err() == nil {
		changed := w.env.Directory.Changed()
		timing := w.env.Directory.Get().Timing()
		pause := Sweep(timing)
		err := w.inTurn(ctx, func() error { return w.cosignNewest(ctx) })
		if w.noteSweep(err); err != nil && ctx.Err() == nil {
			w.env.Log.Debug("not cosigning", "err", err)
			pause = min(timing.Poll, maxSweep)
		}
		w.tendOffers(logs, false)
		clock.SleepOrWake(ctx, clock.UntilBeat(pause), changed)
	}
}

func (w *Witness) noteSweep(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failure == nil {
		w.failingSince = time.Now()
	}
	w.failure = err
}

// Sweep is the beat on which all auditors cosign unasked, so that relays know when to ask.
// It is two polls, unless those are slow.
func Sweep(timing directory.Timing) time.Duration {
	if 2*timing.Poll > maxSweep {
		return timing.Poll
	}
	return 2 * timing.Poll
}

// IsTakingOver reports whether a new key has yet to pledge what the old one cosigned.
func (w *Witness) IsTakingOver() bool { return w.book.IsTakingOver() }

// Problem says why the auditor cannot cosign, if so.
func (w *Witness) Problem() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if problem := w.book.Problem(); problem != "" {
		return problem
	}
	if w.failure != nil && time.Since(w.failingSince) > failurePatience {
		return fmt.Sprintf("it cosigns nothing, since it cannot pledge: %v", w.failure)
	}
	if len(w.outvoted) > 0 {
		return fmt.Sprintf("it cosigns no head of the logs %q: it has cosigned a fork that most auditors do not follow. Give it a new key with no overlap", w.outvoted)
	}
	if len(w.overruled) == 0 {
		return ""
	}
	return fmt.Sprintf("it cosigns no head of the logs %q: what it has cosigned under a removed key is not shown to be on the pinned branch. If that lasts, give it a new key", w.overruled)
}

func (w *Witness) cosignNewest(ctx context.Context) error {
	d := w.env.Directory.Get()
	// A cosignature says that its head is the largest known. That may lag by a
	// round, but never goes back, and never revives a head from before a pause.
	paused := time.Since(w.lastSweep) > 3*d.Timing().Poll
	var heads, passed []head.Head
	for _, log := range d.Logs().All() {
		onBranch := w.branchOf(log.ID())
		latest, known := w.latest(log.ID())
		limit := int64(math.MaxInt64)
		if !onBranch(latest) { // Calls may have passed the tip by.
			limit = min(w.lastStepOn(log.ID(), onBranch), latest.N-1)
		}
		if !known || limit == 0 {
			continue
		}
		offered := w.lastOffered(log.ID())
		due := w.judge.ToCosign(log, offered, latest.N, limit)
		if paused {
			due = due[max(len(due)-1, 0):]
		}
		for _, h := range due {
			switch isOffered := w.offerAgain(h); {
			case isOffered || !onBranch(h.Tree()):
			case h.Size() >= latest.N:
				heads = append(heads, h)
			default:
				w.cosignPassed(h)
			}
			if h.Size() > offered && h.Size() == w.lastOffered(log.ID()) {
				passed = append(passed, h)
			}
		}
	}
	after := w.rounds.Load()
	if len(heads) == 0 { // The pledge may still be due for renewal.
		after = 0
	}
	_, err := w.advance(ctx, after, heads...)
	for _, h := range heads {
		w.offerAgain(h)
	}
	if err == nil {
		w.judge.KeepOffered(append(passed, heads...))
		w.lastSweep = time.Now()
	}
	return err
}

// offerAgain reports whether h is cosigned already, and if so lets relays have that cosignature.
func (w *Witness) offerAgain(h head.Head) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	log, key := h.LogID(), entry.HeadKey(h)
	if at := indexOf(w.waiting[log], key); at >= 0 {
		w.offer(w.waiting[log][at])
	}
	return indexOf(w.offered[log], key) >= 0
}

// offer lets relays have a cosignature. It needs the turn and the lock.
func (w *Witness) offer(c cosigned) {
	log, size := entry.LogOf(c.key), entry.SizeOf(c.key)
	offered := w.offered[log]
	w.serial++
	c.serial = w.serial
	w.offered[log] = append(offered[max(len(offered)+1-keptPerLog, 0):], c)
	w.waiting[log] = slices.DeleteFunc(w.waiting[log], func(old cosigned) bool { return old.key == c.key || entry.SizeOf(old.key) < size })
	w.climbs[log], w.touched[log] = w.climbs[log].from(size), true
}

// lastOffered is the size of the last head whose cosignature relays can have, or 0.
func (w *Witness) lastOffered(log head.LogID) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if offered := w.offered[log]; len(offered) > 0 {
		return entry.SizeOf(offered[len(offered)-1].key)
	}
	return 0
}

func indexOf(among []cosigned, key feed.Key) int {
	return slices.IndexFunc(among, func(c cosigned) bool { return c.key == key })
}

// advance pledges and cosigns heads, and returns their signature lines. The
// caller holds the turn, and has shown that each head extends its log's latest.
// after is the count of rounds when the heads were asked for.
func (w *Witness) advance(ctx context.Context, after int64, heads ...head.Head) (lines [][]byte, err error) {
	for _, h := range heads {
		// The chain moves even if the pledge fails, since some holders may have it.
		w.moveChain(mirror.Link{To: h})
	}
	if err := w.pledgeChains(ctx, after); err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range heads {
		// Another process may have cosigned a larger head since then.
		line := w.cosigner.Cosign(h, w.lastGoodAt)
		log, key := h.LogID(), entry.HeadKey(h)
		lines, w.touched[log] = append(lines, line), true
		w.last[log], w.climbs[log] = w.lazyNote(h, line), w.climbs[log].to(h.Tree(), w.lastGoodAt)
		if h.Size() > entry.SizeOf(w.largest[log].key) {
			w.serial++
			w.largest[log] = cosigned{key: key, line: line, serial: w.serial, checkpoint: h.Bytes()}
		}
		if waiting := w.waiting[log]; indexOf(waiting, key) < 0 && indexOf(w.offered[log], key) < 0 {
			room := min(max(h.Log().HeadsPerHour, keptPerLog), maxWaiting)
			w.waiting[log] = append(waiting[max(len(waiting)+1-room, 0):], cosigned{key: key, line: line})
		}
	}
	return lines, nil
}

// lazyNote puts off the ML-DSA-44 signature until somebody asks, since most heads are cosigned only for pollen.
func (w *Witness) lazyNote(h head.Head, line []byte) func() []byte {
	return sync.OnceValue(func() []byte { return slices.Concat(h.Bytes(), w.cosigner.WithMLDSA(h, line)) })
}
