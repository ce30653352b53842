package relay

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/canary"
	"keelstone.example/treepollen/internal/shared/directory"
)

// numberLife lets an auditor whose clock was set back be heard again.
const numberLife = time.Hour

// freshPauses is how long the last canary speaks for the present. It allows for one auditor taking over from another.
const freshPauses = 3

// passCanary takes a canary from the relay that a load balancer gave it to, to the one that it names.
const passCanary peer.Method[passedCanary, canaryAnswer] = "site.canary"

type passedCanary struct {
	Checkpoint  []byte
	WantsTicket bool
}

type canaryAnswer struct{ Status, Ticket string }

var refusedCanary = api.Result{Status: api.Refused, Reason: api.UnknownKey, Detail: "a canary is taken once, alone, and at its own relay's URL"}

// canaries has the latest few that each auditor has handed in here. Any other needs neither custody
// nor a receipt, so they take bounded room however long there is no crowd.
type canaries struct {
	self      string
	directory *directory.Live

	mu        sync.Mutex
	byAuditor map[string][]trip
	// passed has, by auditor and relay, the last one that was passed on.
	passed map[[2]string]trip
	// lastCame counts those too that only test the URL.
	lastCame time.Time
}

// A trip is one canary's time at this relay.
type trip struct {
	number     int64
	came, left time.Time
}

func newCanaries(self string, d *directory.Live) *canaries {
	return &canaries{self: self, directory: d, byAuditor: map[string][]trip{}, passed: map[[2]string]trip{}}
}

// Admit implements intake.Backend. A canary takes a head's course, but as nobody's, so it adds to no crowd.
func (r *Relay) Admit(ctx context.Context, in intake.HandIn) (results []api.Result, ticketID string) {
	r.awaitStart(ctx)
	if !slices.ContainsFunc(in.Heads, r.canaries.is) {
		return r.admit(ctx, in)
	}
	if len(in.Heads) == 1 {
		return r.admitCanary(ctx, in.Heads[0], in.Pollen)
	}
	all := in.Heads
	in.Heads, results = make([]head.Head, len(all)), make([]api.Result, len(all))
	for i, h := range all {
		if !r.canaries.is(h) {
			in.Heads[i] = h
		}
	}
	if slices.ContainsFunc(in.Heads, func(h head.Head) bool { return !h.IsZero() }) {
		results, ticketID = r.admit(ctx, in)
	}
	for i, h := range all {
		if r.canaries.is(h) {
			results[i] = refusedCanary
		}
	}
	return results, ticketID
}

func (r *Relay) admitCanary(ctx context.Context, h head.Head, pollen *intake.Pollen) (results []api.Result, ticketID string) {
	c, _ := canary.Of(r.env.Directory.Get(), h)
	if r.canaries.take(c) {
		return r.admit(ctx, intake.HandIn{Heads: []head.Head{h}, Pollen: pollen})
	}
	if !r.site.has(c.Relay) || !r.canaries.pass(c) {
		return []api.Result{refusedCanary}, ""
	}
	ctx, cancel := context.WithTimeout(ctx, 2*siteTimeout)
	defer cancel()
	answer, err := passCanary.Call(ctx, r.env.Net, c.Relay, passedCanary{h.Bytes(), pollen != nil})
	if err != nil || answer.Status != api.Durable || len(answer.Ticket) > ticketLength {
		return []api.Result{{Status: api.Retry}}, ""
	}
	return []api.Result{{Status: api.Durable}}, answer.Ticket
}

// serveCanary passes none on again.
func (r *Relay) serveCanary(ctx context.Context, _ string, passed passedCanary) (canaryAnswer, error) {
	h, err := r.Logs().Open(passed.Checkpoint)
	if err != nil {
		return canaryAnswer{}, err
	}
	if c, _ := canary.Of(r.env.Directory.Get(), h); c.Relay != r.env.Self {
		return canaryAnswer{}, peer.ErrMalformed
	}
	var pollen *intake.Pollen
	if passed.WantsTicket {
		pollen = cmp.Or(r.Pollen(), new(intake.Pollen))
	}
	results, ticket := r.admitCanary(ctx, h, pollen)
	return canaryAnswer{results[0].Status, ticket}, nil
}

func (cs *canaries) is(h head.Head) bool {
	_, isCanary := cs.directory.Get().CanarySender(h)
	return isCanary
}

// take refuses a replay.
func (cs *canaries) take(c canary.Canary) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.Relay != cs.self {
		return false
	}
	cs.lastCame = time.Now()
	trips := cs.byAuditor[c.Auditor]
	if c.Number == canary.DoorTest || slices.ContainsFunc(trips, func(t trip) bool { return t.outdates(c) }) {
		return false
	}
	if len(trips) == canary.Kept {
		trips = slices.Delete(trips, 0, 1)
	}
	cs.byAuditor[c.Auditor] = append(trips, trip{number: c.Number, came: time.Now()})
	return true
}

// pass reports whether a canary for another relay of the site should go on to it. It shows that this relay's URL works too.
func (cs *canaries) pass(c canary.Canary) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.lastCame = time.Now()
	way := [2]string{c.Auditor, c.Relay}
	if c.Number == canary.DoorTest || cs.passed[way].outdates(c) {
		return false
	}
	cs.passed[way] = trip{number: c.Number, came: time.Now()}
	return true
}

func (t trip) outdates(c canary.Canary) bool {
	return t.number >= c.Number && time.Since(t.came) < numberLife
}

// with calls use with the trip of h, or with nil if it has none. It does nothing unless h is a canary.
func (cs *canaries) with(h head.Head, use func(*trip)) {
	c, isCanary := canary.Of(cs.directory.Get(), h)
	if !isCanary {
		return
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	trips := cs.byAuditor[c.Auditor]
	if i := slices.IndexFunc(trips, func(t trip) bool { return t.number == c.Number }); i >= 0 && c.Relay == cs.self {
		use(&trips[i])
	} else {
		use(nil)
	}
}

// isSpent reports whether h is a canary of an earlier run or of a dead relay, or has had many after it.
func (cs *canaries) isSpent(h head.Head) (spent bool) {
	cs.with(h, func(t *trip) { spent = t == nil })
	return spent
}

func (cs *canaries) receipted(h head.Head) {
	cs.with(h, func(t *trip) {
		if t != nil && t.left.IsZero() {
			t.left = time.Now()
		}
	})
}

// describe adds this relay's own view to its status. It goes by canaries and peers alone.
func (cs *canaries) describe(status *api.Status) {
	cs.mu.Lock()
	var trips []trip
	for _, of := range cs.byAuditor {
		trips = append(trips, of...)
	}
	lastCame := cs.lastCame
	cs.mu.Unlock()
	slices.SortFunc(trips, func(a, b trip) int { return b.came.Compare(a.came) })
	d := cs.directory.Get()
	fresh := freshPauses * canary.Pause(d)
	status.GetsCanaries = time.Since(lastCame) <= fresh
	status.Exposure = api.Exposure{State: api.Unknown}
	if len(trips) > 0 && (trips[0].left.IsZero() || time.Since(trips[0].left) <= fresh) {
		status.Exposure = timeTrips(trips, d)
	}
	switch self, _ := d.Node(cs.self); {
	case status.Exposure.State == api.Late: // That holds whether or not hand-ins still come.
	case !status.HasPeer():
		status.Exposure = api.Exposure{State: api.Unknown, Detail: "no auditor answers"}
	case status.GetsCanaries:
	case self.URL == "":
		status.Exposure = api.Exposure{State: api.Unknown, Detail: "it has no URL in the directory, so it gets no canaries"}
	default:
		status.Exposure = api.Exposure{State: api.Unknown, Detail: "no canary has come lately, and it cannot tell whether auditors send none or its URL fails"}
	}
}

// timeTrips takes them newest first.
func timeTrips(trips []trip, d *directory.Directory) api.Exposure {
	var times canary.Times
	var waited time.Duration
	for _, t := range slices.Backward(trips) {
		if t.left.IsZero() {
			waited = max(waited, time.Since(t.came))
		} else {
			waited = 0 // Those before it were turned away, or are about to follow.
			times.Note(t.came, t.left, canary.Pause(d))
		}
	}
	return times.Exposure(waited, canary.LateAfter(d))
}
