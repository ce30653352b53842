package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// maxEvidence is how many forks of one log an auditor has to prove.
const maxEvidence = 4096

// Exposure is how one fork spread. The clock starts when the second of its
// heads reaches an honest relay.
type Exposure struct {
	Name  string        `json:"name"`
	Shape string        `json:"shape,omitempty"`
	Age   time.Duration `json:"age_ns"`
	Relay string        `json:"relay"`
	Start time.Time     `json:"start"`
	// Held and Proven are the times of the last auditor to hold both heads, and
	// to serve evidence. Auditors that an outage delayed count in AfterHeal
	// instead: the time from the end of the outage until they had all they got.
	Held      time.Duration `json:"held_ns"`
	Proven    time.Duration `json:"proven_ns"`
	AfterHeal time.Duration `json:"after_heal_ns,omitempty"`
	// Auditors is how many were connected. The times mean little unless Holding
	// and Proving have reached it.
	Auditors int `json:"auditors"`
	Holding  int `json:"holding"`
	Proving  int `json:"proving"`
	// Answered is how long the victim's relay took to answer.
	Answered time.Duration `json:"answered_ns"`
	HeldBy   Spread        `json:"held_by"`
	ProvenBy Spread        `json:"proven_by"`
}

func (e Exposure) String() string {
	text := fmt.Sprintf("%-10s %-9s %12v old, at %-10s held %7.2f s (%d/%d)  proven %7.2f s (%d/%d)", e.Name, e.Shape, e.Age.Round(time.Second), e.Relay,
		e.Held.Seconds(), e.Holding, e.Auditors, e.Proven.Seconds(), e.Proving, e.Auditors)
	if e.AfterHeal > 0 {
		text += fmt.Sprintf("  %.2f s after an outage", e.AfterHeal.Seconds())
	}
	return text
}

// forkCase is one fork, while it is being judged.
type forkCase struct {
	Exposure
	victim *head
	// The other half is exact if a client handed it in and the network had to
	// keep it. Otherwise any honest head of at least minSize stands for it.
	exact    *head
	minSize  uint64
	provable bool
	// possible is when the log signed a tree as large as the victim's, if that was ahead.
	possible time.Time
	cuts     faults // of the relays that took the two heads
}

// forkCheck holds the two verdicts that forks decide.
type forkCheck struct {
	*facts
	held, proven Verdict
	reach        map[*logFacts]map[string][]reached
}

// reached says that a node had an honest head of at least this size by then.
type reached struct {
	size uint64
	at   time.Time
}

func (f *facts) checkForks() (exposures []Exposure, held, proven Verdict) {
	c := forkCheck{
		facts: f, reach: map[*logFacts]map[string][]reached{},
		held:   newVerdict(fmt.Sprintf("2. every connected auditor holds both heads of a fork within %v", f.Deadline)),
		proven: newVerdict("every connected auditor proves a fork that can be proven"),
	}
	done := map[record.Ref]bool{}
	for _, fork := range f.Forks {
		if done[fork.Victim] || f.open(fork.Victim).err != nil {
			continue
		}
		done[fork.Victim] = true
		fc, excuse := c.begin(fork)
		if excuse != "" {
			c.held.Excused[excuse]++
			continue
		}
		for _, auditor := range f.auditors {
			c.follow(fc, auditor)
		}
		fc.HeldBy, fc.ProvenBy = c.spreadOf(fc, c.heldAt), c.spreadOf(fc, c.provenAt)
		exposures = append(exposures, fc.Exposure)
	}
	return exposures, c.held, c.proven
}

// begin finds when the fork's clock starts, or why it does not.
func (c *forkCheck) begin(fork record.Fork) (fc *forkCase, excuse string) {
	victim := c.open(fork.Victim).head
	first, arrived := c.arrival(victim)
	if !arrived {
		return nil, "the victim's head reached no honest relay"
	}
	fc = &forkCase{
		Exposure: Exposure{Name: fork.Name, Shape: fork.Shape, Age: fork.Age, Relay: first.Relay, Start: first.Sent, Answered: first.Answered.Sub(first.Sent)},
		victim:   victim, minSize: uint64(fork.Common) + 1,
		provable: !fork.Unprovable && victim.log.forks <= maxEvidence,
		possible: fork.AheadUntil,
		cuts:     c.faults.of(first.Relay, first.Sent, c.End, record.Cut),
	}
	if victim.public.IsZero() {
		_, acknowledged := c.firstOutcome(victim, record.Durable)
		if !acknowledged && len(c.faults.of(first.Relay, first.Sent, c.End, record.Down, record.DiskLost, record.Stopping)) > 0 {
			return nil, "never acknowledged, and its relay crashed"
		}
		if !c.hadCrowdBy(victim, c.End) {
			return nil, "rightly waits for a crowd"
		}
	}
	second := c.otherHalf(fc, fork)
	if second.IsZero() {
		return nil, "no conflicting head reached an honest node"
	}
	fc.Start = latest(fc.Start, second)
	return fc, ""
}

// arrival returns the first hand-in that reached an honest relay. One without
// an answer may never have arrived, unless the head came out all the same.
func (c *forkCheck) arrival(h *head) (record.Outcome, bool) {
	if o, ok := c.firstOutcome(h, record.Durable, record.Retry, record.Refused); ok || h.public.IsZero() {
		return o, ok
	}
	return c.firstOutcome(h, record.NoAnswer)
}

// otherHalf settles which honest head completes the fork, and returns when it came.
func (c *forkCheck) otherHalf(fc *forkCase, fork record.Fork) time.Time {
	if public := c.open(fork.Public).head; public != nil {
		fc.minSize = public.Size
		if o, arrived := c.arrival(public); arrived {
			fc.cuts = append(fc.cuts, c.faults.of(o.Relay, o.Sent, c.End, record.Cut)...)
			if _, acknowledged := c.firstOutcome(public, record.Durable); acknowledged && !public.log.Folds {
				fc.exact = public
			}
			return o.Sent
		}
	}
	return c.reachedBy(fc.victim.log, anyNode, fc.minSize)
}

const anyNode = ""

// reachedBy returns when the node first had an honest head of at least size.
func (c *forkCheck) reachedBy(l *logFacts, node string, size uint64) time.Time {
	if c.reach[l] == nil {
		c.reach[l] = c.indexReach(l)
	}
	list := c.reach[l][node]
	if n := sort.Search(len(list), func(i int) bool { return list[i].size < size }); n > 0 {
		return list[n-1].at
	}
	return time.Time{}
}

// indexReach lists each node's honest heads from the largest down.
func (c *forkCheck) indexReach(l *logFacts) map[string][]reached {
	index := map[string][]reached{}
	add := func(node string, size uint64, at time.Time) {
		if n := len(index[node]); n > 0 {
			at = earliest(at, index[node][n-1].at)
		}
		index[node] = append(index[node], reached{size, at})
	}
	for _, h := range slices.SortedFunc(slices.Values(l.heads), func(a, b *head) int { return cmp.Compare(b.Size, a.Size) }) {
		if h.offBranch {
			continue
		}
		o, _ := c.arrival(h)
		add(anyNode, h.Size, earliest(o.Sent, h.public))
		for auditor, at := range h.held {
			add(auditor, h.Size, at)
		}
	}
	return index
}

// follow judges one auditor's part in one fork.
func (c *forkCheck) follow(fc *forkCase, auditor string) {
	held, proven := c.heldAt(fc, auditor), c.provenAt(fc, auditor)
	delays := append(c.faults.of(auditor, fc.Start, c.End, outages...), fc.cuts...)
	if delays.lasting() && (held.IsZero() || fc.provable && proven.IsZero()) {
		c.held.Excused["case of an auditor that is down or cut off from the fork"]++
		return
	}
	fc.Auditors++
	if c.clock(&c.held, fc, delays, time.Time{}, held, &fc.Held, fmt.Sprintf("%s lacks a head of fork %q", auditor, fc.Name)) {
		fc.Holding++
	}
	if (fc.provable || !proven.IsZero()) && c.clock(&c.proven, fc, delays, fc.possible, proven, &fc.Proven, fmt.Sprintf("%s has not proven fork %q", auditor, fc.Name)) {
		fc.Proving++
	}
}

// clock judges something that happened at the given time, or never, and reports which. The time
// after an outage does not include a wait until it was possible.
func (c *forkCheck) clock(v *Verdict, fc *forkCase, delays faults, possible, at time.Time, worst *time.Duration, lack string) bool {
	start, waited := fc.Start, time.Duration(0)
	if healed := delays.lastEnd(earliest(at, c.End)); healed.After(start) {
		start, worst, waited = healed, &fc.AfterHeal, latest(possible, healed).Sub(healed)
	}
	if at.IsZero() {
		c.overdue(v, start, lack)
		return false
	}
	took := at.Sub(start)
	*worst = max(*worst, took-waited)
	v.require(took <= c.Deadline, "%s for %v", lack, took.Round(time.Millisecond))
	return true
}

func (c *forkCheck) heldAt(fc *forkCase, auditor string) time.Time {
	victim, other := fc.victim.held[auditor], c.reachedBy(fc.victim.log, auditor, fc.minSize)
	if fc.exact != nil {
		other = fc.exact.held[auditor]
	}
	if victim.IsZero() || other.IsZero() {
		return time.Time{}
	}
	return latest(victim, other)
}

// provenAt looks for evidence that names the victim's tree. Where the log split
// the nodes, an auditor on the victim's branch proves it with other heads.
func (c *forkCheck) provenAt(fc *forkCase, auditor string) time.Time {
	proofs := fc.victim.log.proofs[auditor]
	at := proofs[fc.victim.Tree]
	if held := fc.victim.held[auditor]; fc.victim.log.split && !held.IsZero() {
		for _, since := range proofs {
			at = earliest(at, latest(since, held))
		}
	}
	return at
}
