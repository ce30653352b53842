package main

import (
	"math/rand/v2"

	"keelstone.example/treepollen/internal/relay/mix"
)

const (
	auditors, steadyAuditors = 80, 3
	// addresses is how many the attacker has, each in a network of its own.
	addresses = 1000
	// marksPerCrowd is how many marked heads it has waiting at every relay.
	marksPerCrowd = 32
)

// Where a colluder saw a head.
const (
	atCarrier = iota
	atExit
	atAuditor
)

// sighting is a tag arriving at a colluder.
type sighting struct {
	where, from, exit int
	step              int
	// company has the relays of the marked heads that came in the same part.
	company []int
}

// attacker is a log with some relays and auditors on its side. It knows when each tag was
// handed in, and when it reached an auditor.
//
//   - watch: it does nothing more.
//   - sweep: it fills one relay's crowd in each step, and has marked heads at all. Its relays
//     claim crowds without end.
//   - flood: the same, but it fills every relay's crowd each second.
type attacker struct {
	// releases has, for each relay, the steps at which the attacker knows it to have had a crowd.
	releases [][]int
	// marks has the relays of the marked heads that leave in each step.
	marks map[int][]int
	// seen has this step's sightings.
	seen []seen
}

type seen struct {
	trace *trace
	index int
}

func newAttacker(relays int) attacker {
	return attacker{releases: make([][]int, relays), marks: map[int][]int{}}
}

func (r *run) active() bool { return r.attack != "watch" }

func (r *run) fillCrowds() {
	for relay := range r.cores {
		if r.attack == "sweep" && r.step%len(r.cores) == relay*37%len(r.cores) || r.attack == "flood" && r.step%stepsPerSecond == relay%stepsPerSecond {
			first := r.rand.IntN(addresses)
			for i := range mix.CrowdSize {
				r.rule.handIn(relay, address(uint32((first+i)%addresses)<<16), nil, r.now()-r.rules.Step)
			}
		}
	}
}

// mark lets the marked heads at a relay go, each at the step that leaves draws. From them the
// attacker learns of the crowd.
func (r *run) mark(relay int, leaves func() int) {
	if !r.active() || r.colludes[relay] {
		return
	}
	r.releases[relay] = append(r.releases[relay], r.step)
	for range marksPerCrowd {
		step := leaves()
		r.marks[step] = append(r.marks[step], relay)
	}
}

// tells reports whether the auditor that an exit uses in this step is on the attacker's side.
// In the product a tag goes straight to its home, which the log chooses by the tag's size.
func (r *run) tells(exit int) bool {
	if !r.onRing() {
		return r.tellers > 0
	}
	steady := int(rand.NewPCG(uint64(r.step), uint64(exit)).Uint64() % steadyAuditors)
	return (exit*steadyAuditors+steady)%auditors < r.tellers
}

func (r *run) see(t *trace, s sighting) {
	if s.step = r.step; t.isTag {
		r.seen, t.sightings = append(r.seen, seen{t, len(t.sightings)}), append(t.sightings, s)
	}
}

// compareNotes sets this step's sightings beside the marked heads of the same step.
func (r *run) compareNotes() {
	marks := r.marks[r.step]
	delete(r.marks, r.step)
	if len(r.seen) == 0 {
		return
	}
	type mark struct{ relay, carrier int }
	byExit := make([][]mark, len(r.cores))
	for _, relay := range marks {
		if carrier, exit := r.draw(relay, 0, false); !r.drop || !r.colludes[carrier] {
			byExit[exit] = append(byExit[exit], mark{relay, carrier})
		}
	}
	for _, at := range r.seen {
		s := &at.trace.sightings[at.index]
		for _, m := range byExit[s.exit] {
			if s.where == atAuditor || s.where == atExit && s.from == m.carrier {
				s.company = append(s.company, m.relay)
			}
		}
	}
	r.seen = r.seen[:0]
}
