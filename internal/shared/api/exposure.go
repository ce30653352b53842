package api

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// ExposureGoal is the time within which a fork must come out.
const ExposureGoal = 10 * time.Minute

// Outlook is what canaries say of a fork that is handed in now.
type Outlook string

// The outlooks. Only Dropping blames a relay.
const (
	OnTime   Outlook = "on-time"
	Late     Outlook = "late"
	Dropping Outlook = "dropping"
	Unknown  Outlook = "unknown"
)

// Outlooks lists them all.
func Outlooks() []Outlook { return []Outlook{OnTime, Late, Dropping, Unknown} }

// Drops is the problem of a relay that is Dropping.
const Drops = "it acknowledges heads that never come out, while other relays' do"

// Refuses begins the Detail of a relay whose URL did not acknowledge the last canary.
const Refuses = "its URL takes no canary: "

// Exposure is what canaries show of one relay, or of all.
type Exposure struct {
	State Outlook `json:"state"`
	// Seconds is how long the latest canaries took, or the oldest has waited if that is longer.
	// It is absent if there is neither.
	Seconds float64 `json:"seconds,omitempty"`
	// AtLeast is set if that canary still waits.
	AtLeast bool `json:"at_least,omitempty"`
	// Detail says, for people, what it waits for, or why nothing is known.
	Detail string `json:"detail,omitempty"`
}

// Timed is the Exposure of canaries that took so long, or have waited so long.
func Timed(took, waited, lateAfter time.Duration) Exposure {
	longer := max(took, waited)
	e := Exposure{State: OnTime, Seconds: math.Ceil(10*longer.Seconds()) / 10, AtLeast: waited > took}
	if longer >= lateAfter {
		e.State = Late
	}
	return e
}

// usualWait is how long a canary may outwait the last ones before they say nothing of the present.
const usualWait = 30 * time.Second

// GetsOut reports whether canaries show that heads get out in time now.
func (e Exposure) GetsOut() bool {
	return e.State == OnTime && (!e.AtLeast || e.Seconds < usualWait.Seconds())
}

// IsRefusal reports whether the relay's URL did not acknowledge the last canary.
func (e Exposure) IsRefusal() bool { return strings.HasPrefix(e.Detail, Refuses) }

// Time gives Seconds in words.
func (e Exposure) Time() string {
	whole := int(math.Ceil(e.Seconds))
	text := fmt.Sprintf("%d s", whole)
	if whole >= 2*3600 {
		text = fmt.Sprintf("%d h", whole/3600)
	} else if whole >= 2*60 {
		text = fmt.Sprintf("%d min", whole/60)
	}
	if e.AtLeast {
		return "at least " + text
	}
	return "about " + text
}

func (e Exposure) String() (text string) {
	switch e.State {
	case OnTime:
		text = e.Time()
	case Late:
		text = "late, " + e.Time()
	default:
		text = string(e.State)
	}
	if e.Detail != "" {
		text += ": " + e.Detail
	}
	return text
}

// Answer says in a sentence how long a fork would take now: at this relay, or at an auditor's slowest.
func (s Status) Answer() string {
	where := "now"
	if s.Role == "relay" {
		where = "here now"
	}
	switch {
	case s.Exposure.Seconds > 0:
		return "A fork handed in " + where + " would take " + s.Exposure.Time() + " to reach the auditors." + s.Exposure.missed() + s.untimed()
	case s.Exposure.State == Dropping:
		answer := "A fork handed in at " + listed(s.Relays(Dropping)) + " would not come out."
		if others := s.Slowest(); others.Seconds > 0 {
			answer += " Elsewhere it would take " + others.Time() + "." + others.missed()
		}
		return answer + s.untimed()
	default:
		return "How long a fork would take is not known."
	}
}

// Slowest is the Exposure with the longest time, which passes over the relays that drop.
func (s Status) Slowest() Exposure {
	slowest := s.Exposure
	for _, node := range s.Nodes {
		if node.Exposure.Seconds > slowest.Seconds {
			slowest = node.Exposure
		}
	}
	return slowest
}

func (e Exposure) missed() string {
	if e.Seconds <= ExposureGoal.Seconds() {
		return ""
	}
	return " That misses the goal of ten minutes."
}

func (s Status) untimed() string {
	untimed, relays := 0, 0
	for _, node := range s.Nodes {
		if node.Role == "relay" {
			if relays++; node.Exposure.Seconds == 0 && node.Exposure.State != Dropping {
				untimed++
			}
		}
	}
	if untimed == 0 {
		return ""
	}
	return fmt.Sprintf(" At %d of %d relays that is not known.", untimed, relays)
}

// Relays names the relays in the roll that have an outlook.
func (s Status) Relays(state Outlook) (names []string) {
	for _, node := range s.Nodes {
		if node.Exposure.State == state {
			names = append(names, node.Name)
		}
	}
	return names
}
