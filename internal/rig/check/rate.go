package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// counts reports whether a head counts against its log's budget, on top of what the log signs anyway.
func (h *head) counts() bool { return h.tag != "" || h.offBranch }

// accuses reports whether a head can get its log reported. A backdated tag
// without a signed time cannot be told from a replay.
func (h *head) accuses() bool { return h.counts() && (h.dated || h.tag != record.TagBackdated) }

// isCoveredTag reports whether a relay was right not to send a head up. To it, any head of a reported log may be a tag.
func (f *facts) isCoveredTag(h *head) bool {
	return h.log.reported && !h.offBranch && len(h.held) == 0 && h.Size <= h.log.largestPublished
}

func (f *facts) gatherReports() {
	for _, s := range f.Statuses {
		if l := f.logs[s.Origin]; l != nil && s.OverBudget {
			l.reported = true
		}
	}
	for _, h := range f.heads {
		if h.published && !h.offBranch && len(h.held) > 0 {
			h.log.largestPublished = max(h.log.largestPublished, h.Size)
		}
	}
}

func (l *logFacts) exceeds(counts func(*head) bool) bool {
	n := l.SignsPerHour
	for _, h := range l.heads {
		if counts(h) {
			n++
		}
	}
	return n > l.HeadsPerHour
}

func (f *facts) checkNoFalseRate() Verdict {
	v := newVerdict("a log within its budget is never reported")
	for _, s := range f.Statuses {
		if l := f.logs[s.Origin]; l != nil && f.honest(s.Node) {
			v.require(!s.OverBudget || l.exceeds((*head).accuses), "%s reports %q, which for all it knows kept its budget of %d", s.Node, s.Origin, l.HeadsPerHour)
		}
	}
	return v
}

// Tagging is how the network dealt with one log's tags.
type Tagging struct {
	Origin  string `json:"origin"`
	Budget  int    `json:"budget"`
	Handed  int    `json:"handed"` // distinct tags
	Refused int    `json:"refused"`
	Out     int    `json:"out"` // reached an auditor
	// Passed is when more heads than the budget were public, or when a relay
	// first refused one of a known hour for its rate; zero if neither happened.
	Passed time.Time `json:"passed,omitzero"`
	// LastOut is how long after Passed the last tag that got out was handed in,
	// and Reported how long until the last auditor reported the log.
	LastOut  time.Duration `json:"last_out_ns"`
	Reported time.Duration `json:"reported_ns"`
}

func (t Tagging) String() string {
	text := fmt.Sprintf("Tags of %q (budget %d): %d handed in, %d refused, %d reached an auditor", t.Origin, t.Budget, t.Handed, t.Refused, t.Out)
	if t.Passed.IsZero() {
		return text
	}
	return text + fmt.Sprintf("\n  after the budget was passed: last such tag handed in %.2f s, last auditor's report %.2f s",
		t.LastOut.Seconds(), t.Reported.Seconds())
}

func (f *facts) tagging() (all []Tagging) {
	for _, origin := range slices.Sorted(maps.Keys(f.logs)) {
		l := f.logs[origin]
		t := Tagging{Origin: origin, Budget: l.HeadsPerHour, Passed: f.passedBudget(l)}
		for _, h := range l.heads {
			f.countTag(&t, h)
		}
		for _, at := range f.reportedBy(origin) {
			if !t.Passed.IsZero() {
				t.Reported = max(t.Reported, at.Sub(t.Passed))
			}
		}
		if !t.Passed.IsZero() || t.Handed > 0 && l.overBudget {
			all = append(all, t)
		}
	}
	return all
}

func (f *facts) countTag(t *Tagging, h *head) {
	if h.tag == "" || len(h.outcomes) == 0 {
		return
	}
	t.Handed++
	if _, refused := f.firstOutcome(h, record.Refused); refused {
		t.Refused++
	}
	if h.public.IsZero() {
		return
	}
	t.Out++
	if o, taken := f.firstOutcome(h, record.Durable); taken && !t.Passed.IsZero() {
		t.LastOut = max(t.LastOut, o.Sent.Sub(t.Passed))
	}
}

// passedBudget returns when the network had surely seen the log pass its
// budget. Published heads as large as a current tag are surely of one hour, and so are backdated tags with a signed time.
func (f *facts) passedBudget(l *logFacts) (passed time.Time) {
	current := uint64(math.MaxUint64)
	for _, h := range l.heads {
		if h.tag != "" && h.tag != record.TagBackdated && h.tag != record.TagPrivate {
			current = min(current, h.Size)
		}
	}
	var public []time.Time
	for _, h := range l.heads {
		if o, refused := f.firstOutcome(h, record.Refused); refused && o.Reason == record.HeadRate && h.accuses() {
			passed = earliest(passed, o.Answered)
		}
		if (h.Size >= current && h.published || h.dated && h.tag == record.TagBackdated) && !h.public.IsZero() {
			public = append(public, h.public)
		}
	}
	if len(public) > l.HeadsPerHour {
		slices.SortFunc(public, time.Time.Compare)
		passed = earliest(passed, public[l.HeadsPerHour])
	}
	return passed
}

func (f *facts) reportedBy(origin string) map[string]time.Time {
	reported := map[string]time.Time{}
	for _, s := range f.Statuses {
		if s.Origin == origin && s.OverBudget {
			reported[s.Node] = earliest(reported[s.Node], s.At)
		}
	}
	return reported
}

func (f *facts) checkRateReported() Verdict {
	v := newVerdict("every auditor reports a tagging log, and shows the heads")
	for _, t := range f.tagging() {
		if t.Passed.IsZero() {
			continue
		}
		reported := f.reportedBy(t.Origin)
		for _, auditor := range f.auditors {
			switch {
			case !f.connected(auditor):
			case reported[auditor].IsZero():
				healed := f.faults.of(auditor, t.Passed, f.End, outages...).lastEnd(f.End)
				f.overdue(&v, latest(t.Passed, healed), fmt.Sprintf("%s has not reported %q", auditor, t.Origin))
			case !f.swept[auditor].IsZero():
				shown := f.rateShown(auditor, t.Origin)
				v.require(shown > t.Budget, "%s shows %d heads of %q, whose budget is %d", auditor, shown, t.Origin, t.Budget)
			default:
				v.pass()
			}
		}
	}
	return v
}

func (f *facts) rateShown(auditor, origin string) int {
	shown := map[*head]bool{}
	for _, s := range f.Sightings {
		if s.Node != auditor || s.Via != record.ViaRate {
			continue
		}
		for _, ref := range s.Refs {
			if h := f.open(ref).head; h != nil && h.Origin == origin {
				shown[h] = true
			}
		}
	}
	return len(shown)
}
