package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// State is the outcome of a check.
type State string

// Undecided means that something has not happened yet and still has time.
const (
	Held         State = "held"
	Violated     State = "VIOLATED"
	Undecided    State = "undecided"
	NotExercised State = "not exercised"
)

const maxExamples = 5

// Verdict is the outcome for one promise or rule.
type Verdict struct {
	Name       string   `json:"name"`
	State      State    `json:"state"`
	Checked    int      `json:"checked"` // cases that could have failed
	Violations int      `json:"violations,omitempty"`
	Examples   []string `json:"examples,omitempty"` // of violations, or else of undecided cases
	// Excused counts the cases that were not judged, by reason.
	Excused map[string]int `json:"excused,omitempty"`
	// Mute names the nodes that were not only late, but had still not answered at the end.
	Mute []string `json:"mute,omitempty"`
}

// Awaited says what could still happen that the verdict is about, if anything.
func (v Verdict) Awaited() string {
	switch {
	case v.State == Undecided:
		return v.Examples[0]
	case len(v.Mute) > 0:
		return "an answer from " + v.Mute[0]
	default:
		return ""
	}
}

func newVerdict(name string) Verdict {
	return Verdict{Name: name, State: NotExercised, Excused: map[string]int{}}
}

func (v *Verdict) pass() {
	v.Checked++
	if v.State == NotExercised {
		v.State = Held
	}
}

func (v *Verdict) fail(format string, args ...any) {
	if v.State != Violated {
		v.State, v.Examples = Violated, nil
	}
	v.Violations++
	v.example(format, args...)
}

func (v *Verdict) wait(format string, args ...any) {
	if v.State != Violated {
		v.State = Undecided
		v.example(format, args...)
	}
}

func (v *Verdict) require(ok bool, format string, args ...any) {
	if ok {
		v.pass()
	} else {
		v.fail(format, args...)
	}
}

func (v *Verdict) example(format string, args ...any) {
	v.Checked++
	if len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// Report is the checker's whole answer.
type Report struct {
	HandIns        int64      `json:"hand_ins"`
	Heads          int        `json:"heads"` // distinct and valid
	Faults         int        `json:"faults"`
	Promises       [5]Verdict `json:"promises"`
	Rules          []Verdict  `json:"rules"`
	Forks          []Exposure `json:"forks,omitempty"`
	Tagging        []Tagging  `json:"tagging,omitempty"`
	VictimsTold    int        `json:"victims_told"` // got evidence that verifies
	LogRequests    int        `json:"log_requests"`
	OldLogRequests int        `json:"old_log_requests"`
}

func (r *Report) has(state State) bool {
	return slices.ContainsFunc(slices.Concat(r.Promises[:], r.Rules), func(v Verdict) bool { return v.State == state })
}

// Violated reports whether any promise or rule was broken.
func (r *Report) Violated() bool { return r.has(Violated) }

// Undecided reports whether the run has to go on for a full answer.
func (r *Report) Undecided() bool { return r.has(Undecided) }

// OK reports whether nothing is violated or undecided.
func (r *Report) OK() bool { return !r.Violated() && !r.Undecided() }

// Worst returns the longest times of any fork. See Exposure.
func (r *Report) Worst() (held, proven, afterHeal time.Duration) {
	for _, e := range r.Forks {
		held, proven, afterHeal = max(held, e.Held), max(proven, e.Proven), max(afterHeal, e.AfterHeal)
	}
	return held, proven, afterHeal
}

// String lays the report out for people.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d hand-ins, %d distinct valid heads, %d faults\n\nPromises\n", r.HandIns, r.Heads, r.Faults)
	for _, v := range r.Promises {
		b.WriteString(v.String())
	}
	b.WriteString("\nRules\n")
	for _, v := range r.Rules {
		b.WriteString(v.String())
	}
	if len(r.Forks) > 0 {
		held, proven, afterHeal := r.Worst()
		fmt.Fprintf(&b, "\nExposure of %d forks: worst held %.2f s, proven %.2f s, after an outage %.2f s\n",
			len(r.Forks), held.Seconds(), proven.Seconds(), afterHeal.Seconds())
		slowest := slices.SortedStableFunc(slices.Values(r.Forks), func(a, b Exposure) int {
			return cmp.Or(cmp.Compare(b.Auditors-b.Holding, a.Auditors-a.Holding), cmp.Compare(max(b.Held, b.Proven), max(a.Held, a.Proven)))
		})
		for _, e := range slowest[:min(len(slowest), 20)] {
			fmt.Fprintf(&b, "  %v\n", e)
		}
	}
	for _, t := range r.Tagging {
		fmt.Fprintf(&b, "\n%v\n", t)
	}
	return b.String()
}

// String gives one line, and an indented one for each example and excuse.
func (v Verdict) String() string {
	text := fmt.Sprintf("  %-13s  %s (%d checked", v.State, v.Name, v.Checked)
	if v.Violations > 0 {
		text += fmt.Sprintf(", %d failed", v.Violations)
	}
	text += ")\n"
	for _, example := range v.Examples {
		text += fmt.Sprintf("%19s- %s\n", "", example)
	}
	for _, reason := range slices.Sorted(maps.Keys(v.Excused)) {
		text += fmt.Sprintf("%19s%d not judged: %s\n", "", v.Excused[reason], reason)
	}
	return text
}
