// Package lookout is an auditor's part in the canaries. It hands them in at the doors of a few
// relays, times them until they come up the road, and trades what it finds with other auditors.
package lookout

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/canary"
	"keelstone.example/treepollen/internal/shared/directory"
)

// looksPerPause is how often an auditor looks for overdue canaries, and reads another's findings.
// News reaches a hundred auditors in about ten reads.
const looksPerPause = 10

// Hooks are what a Lookout needs of its auditor.
type Hooks struct {
	// Roll lists the nodes, and when each was heard.
	Roll func(*directory.Directory) []api.NodeStatus
	// RoundWithin reports whether a round has freed the heads that are so old.
	RoundWithin func(age time.Duration) bool
}

// Lookout is one auditor's.
type Lookout struct {
	env     host.Env
	hooks   Hooks
	board   *board
	history history
	client  *http.Client

	mu      sync.Mutex
	watches map[string]*watch // by relay; it is replaced, and never modified
}

// New answers other auditors.
func New(env host.Env, hooks Hooks) *Lookout {
	return &Lookout{env: env, hooks: hooks, board: newBoard(env), watches: map[string]*watch{}}
}

// Run works until ctx ends. It reaches relays' URLs through client.
func (l *Lookout) Run(ctx context.Context, client *http.Client) {
	l.client = client
	var running sync.WaitGroup
	defer must.Wait(&running)
	running.Go(func() {
		for clock.AwaitBeat(ctx, canary.Pause(l.env.Directory.Get())/looksPerPause) {
			l.board.saveBlamed()
			running.Go(func() { l.board.readAnother(ctx) })
			for _, w := range l.watched() {
				if f, found := w.overdue(l.hooks.RoundWithin, time.Now()); found {
					running.Go(func() { l.inquire(ctx, w, f) })
				}
			}
		}
	})
	running.Go(func() { l.board.spreadBlame(ctx) })
	// The first pause lets the roll fill.
	for clock.Sleep(ctx, canary.Pause(l.env.Directory.Get())) {
		d := l.env.Directory.Get()
		roll := l.hooks.Roll(d)
		for _, w := range l.assign(share(d, l.env.Self, roll)) {
			running.Go(func() { l.takeTurn(ctx, w, canary.Pause(d)) })
		}
		l.Describe(roll)
		l.history.note(roll, clock.Now())
	}
}

// share deals the relays to the auditors in turn, and those of a silent auditor to the others.
func share(d *directory.Directory, self string, roll []api.NodeStatus) (relays []string) {
	heard, auditors := map[string]bool{self: true}, d.Auditors()
	for _, node := range roll {
		if node.Role == string(directory.Auditor) && !node.Silent(clock.Now()) {
			heard[node.Name] = true
		}
	}
	var living []string
	for _, auditor := range auditors {
		if heard[auditor.Name] {
			living = append(living, auditor.Name)
		}
	}
	if len(living) == 0 {
		return nil
	}
	for i, relay := range d.Relays() {
		sender := auditors[i%len(auditors)].Name
		if !heard[sender] {
			sender = living[i%len(living)]
		}
		if sender == self && relay.URL != "" {
			relays = append(relays, relay.Name)
		}
	}
	return relays
}

func (l *Lookout) assign(relays []string) map[string]*watch {
	watches := make(map[string]*watch, len(relays))
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, relay := range relays {
		if watches[relay] = l.watches[relay]; watches[relay] == nil {
			watches[relay] = l.takeOver(relay)
		}
	}
	l.watches = watches
	return watches
}

// takeOver begins a watch. A new sender is no reason to clear a relay that drops.
func (l *Lookout) takeOver(relay string) *watch {
	w := &watch{relay: relay, phase: rand.Float64() / 2}
	if l.board.blames(relay) {
		w.misses, w.verdict = missesToBlame, api.Exposure{State: api.Dropping, Detail: api.Drops}
		l.post(w)
	}
	return w
}

func (l *Lookout) watched() map[string]*watch {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.watches
}

func (l *Lookout) doorOf(w *watch) door {
	relay, _ := l.env.Directory.Get().Node(w.relay)
	return door{l.client, relay.URL}
}

// takeTurn sends one pause's canaries. While rounds are rare there are two, so that a relay that
// begins to drop loses enough of them in one round.
func (l *Lookout) takeTurn(ctx context.Context, w *watch, pause time.Duration) {
	if !clock.Sleep(ctx, time.Duration(w.phase*float64(pause))) {
		return
	}
	l.send(ctx, w)
	if w.roundsAreRare() && clock.Sleep(ctx, pause/2) && w.roundsAreRare() {
		l.send(ctx, w)
	}
}

func (l *Lookout) send(ctx context.Context, w *watch) {
	if !w.sending.TryLock() {
		return
	}
	defer w.sending.Unlock()
	sign := func(number int64) []byte {
		return canary.Canary{Auditor: l.env.Self, Relay: w.relay, Number: number}.Sign(l.env.Key)
	}
	if f, due := w.next(clock.Now().UnixNano(), time.Now(), canary.LateAfter(l.env.Directory.Get())); due {
		ticket, err := l.doorOf(w).handIn(ctx, sign(f.number), f.wantsTicket)
		w.answered(f.number, ticket, err, time.Now())
	} else if err := l.doorOf(w).test(ctx, sign(canary.DoorTest)); err != nil {
		w.answered(canary.DoorTest, "", err, time.Now())
	}
	l.post(w)
}

// inquire blames a relay for a lost canary only if nothing else explains it.
func (l *Lookout) inquire(ctx context.Context, w *watch, lost flight) {
	w.conclude(lost, l.excuse(ctx, w, lost))
	l.post(w)
}

// excuse says why the relay may be innocent, or nothing. Some rest on its own word, so none shows that heads get out.
func (l *Lookout) excuse(ctx context.Context, w *watch, lost flight) string {
	if slices.ContainsFunc(l.hooks.Roll(l.env.Directory.Get()), func(n api.NodeStatus) bool { return n.Name == w.relay && n.Problem != "" }) {
		return "canaries are missing, and it has a known problem"
	}
	if !l.board.othersGotOut(w.relay, lost.acknowledged) {
		return "canaries are missing, and no later one has come out of another relay"
	}
	if lost.ticket == "" {
		return ""
	}
	switch state, err := l.doorOf(w).collect(ctx, lost.ticket); {
	case err != nil:
		return "canaries are missing, and it may have restarted"
	case state == api.Waiting && (w.wasBusy(time.Now()) || l.board.manyAreBusy()):
		return overloaded
	case state == api.Held:
		return "canaries are missing, and it says that other auditors took them"
	default:
		return ""
	}
}

// Arrived takes a canary that has come up the road.
func (l *Lookout) Arrived(c canary.Canary) {
	if w := l.watched()[c.Relay]; w != nil && c.Auditor == l.env.Self && w.arrived(c.Number, time.Now(), canary.Pause(l.env.Directory.Get())) {
		l.post(w)
	}
}

func (l *Lookout) post(w *watch) {
	l.board.post(w.relay, w.finding(canary.LateAfter(l.env.Directory.Get())))
}
