// Package check judges the record of a run against the network's promises.
//
// It is written from the documents alone and imports nothing of the product. It
// sees only what an outsider with many eyes could see, so it reasons with
// bounds: a head was out no later than its first sighting, and a crowd was
// complete no earlier than its 50th client's request. It calls a promise
// violated only if no timing within those bounds explains the record.
// docs/checker.md lists each check and what it cannot see.
package check

import (
	"cmp"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// Options holds what the record does not say.
type Options struct {
	// Deadline is how long a head may take to reach the auditors; default 10 minutes.
	Deadline time.Duration
	// Lease is the custody lease in the directory; default 12 s.
	Lease time.Duration
	// Withholding is how long the directory lets a log leave a head unresolved; default 10 minutes.
	Withholding time.Duration
	// MayWithhold has the origins of logs that keep proofs back in ways that the record does not show.
	MayWithhold []string
	// Replays is set if malicious relays send old heads of their own.
	Replays bool
	// Until is the end of the measured traffic. Later acknowledgements of
	// ordinary heads need not be out yet, since the traffic that keeps crowds
	// forming brings new heads without end. The default is 15 s before the
	// record ends. Forks and tags always count.
	Until time.Time
}

// Run checks a record. It may be called while the run goes on.
func Run(r *record.Record, options Options) *Report {
	options.Deadline = cmp.Or(options.Deadline, 10*time.Minute)
	options.Lease = cmp.Or(options.Lease, 12*time.Second)
	options.Withholding = cmp.Or(options.Withholding, 10*time.Minute)
	if options.Until.IsZero() {
		options.Until = r.End.Add(-15 * time.Second)
	}
	f := gather(r, options)
	exposures, exposed, proven := f.checkForks()
	cosigned, oneBranch := f.checkCosignatures()
	told, victims := f.checkTold()
	relays, ranges := f.checkAskers()
	report := &Report{
		HandIns: r.HandIns, Heads: len(f.heads), Faults: len(f.faults),
		Promises: [5]Verdict{f.checkDurable(), exposed, f.checkEvidence(), f.checkMix(), f.checkBadHeads()},
		Rules: []Verdict{
			f.sound, proven, f.checkVerdicts(), f.checkAnswers(), f.checkRefusals(), f.checkNoFalseRate(),
			f.checkRateReported(), f.checkPollen(), f.checkCopies(), f.checkAddresses(),
			f.checkSpread(), f.checkReportsStand(), cosigned, oneBranch, f.checkLinks(), f.checkWithholding(),
			f.checkRecovery(), f.checkFound(), told, f.checkMarks(), relays, ranges, f.checkFolding(),
		},
		Forks:       exposures,
		Tagging:     f.tagging(),
		VictimsTold: victims,
	}
	for _, a := range r.Asked {
		report.OldLogRequests += a.OldRequests
		for _, n := range a.Requests {
			report.LogRequests += n
		}
	}
	return report
}

// overdue fails v if the deadline for something that began at start has
// passed, and otherwise leaves it undecided.
func (f *facts) overdue(v *Verdict, start time.Time, what string) {
	waited := f.End.Sub(start).Round(time.Millisecond)
	if waited > f.Deadline {
		v.fail("%s after %v", what, waited)
	} else {
		v.wait("%s after %v", what, waited)
	}
}
