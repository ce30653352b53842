package check_test

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/simlog"
)

const (
	pastDeadline = 11 * time.Minute
	proves       = "every connected auditor proves"
	spreads      = "every connected auditor gets"
)

func forged(r *run) []byte {
	return bytes.Replace(r.log.Head().Note, []byte("\n200\n"), []byte("\n201\n"), 1)
}

func TestAGoodRunKeepsEveryPromise(t *testing.T) {
	r := newRun(t)
	r.wait(time.Minute)
	victim, evidence := r.fork()
	r.answer("relay-2", forged(r), 422, record.Result{Status: record.Refused, Reason: "bad-signature"})
	r.wait(2 * time.Second)
	r.see("auditor-1", record.ViaForks, evidence)
	r.wait(time.Second)
	r.see("auditor-2", record.ViaFeed, victim)
	r.wait(time.Second)
	r.see("auditor-2", record.ViaForks, evidence)

	report := r.check()
	for _, v := range report.Promises {
		if v.State != check.Held {
			t.Errorf("%v", v)
		}
	}
	if held, proven, _ := report.Worst(); !report.OK() || held != 3*time.Second || proven != 4*time.Second {
		t.Errorf("%v", report)
	}
}

func TestAnOutageHasItsOwnClock(t *testing.T) {
	r := newRun(t)
	cut := record.Fault{Node: "auditor-2", Kind: record.Cut, From: r.now}
	r.Fault(cut)
	_, evidence := r.fork()
	r.wait(time.Second)
	r.see("auditor-1", record.ViaForks, evidence)
	r.wait(pastDeadline)
	cut.To = r.now
	r.Fault(cut)
	r.wait(7 * time.Second)
	r.works("auditor-2")
	r.see("auditor-2", record.ViaForks, evidence)

	report := r.check()
	if held, _, afterHeal := report.Worst(); !report.OK() || held != time.Second || afterHeal != 7*time.Second {
		t.Errorf("%v", report)
	}
}

func TestAForkUnderWayIsUndecided(t *testing.T) {
	r := newRun(t)
	r.fork()
	r.wait(time.Minute)
	report := r.check()
	expect(t, report, check.Undecided, "1.", "2.", proves)
	if report.OK() || report.Violated() {
		t.Errorf("%v", report)
	}
}

func TestDurability(t *testing.T) {
	tellAll(t, []story{
		{"lost in a crash", []string{"1."}, func(r *run) {
			r.private("relay-1", 1)
			r.visitors("relay-1", 49)
			r.Fault(record.Fault{Node: "relay-1", Kind: record.Down, From: r.now})
		}},
		{"seen, then lost", []string{"1.", spreads}, func(r *run) {
			r.visitors("relay-1", 49)
			r.publish(r.private("relay-1", 1))
			for _, auditor := range auditors {
				r.Sighting(record.Sighting{Node: auditor, At: r.now, Via: record.ViaHeads, Final: true, Refs: []record.Ref{r.Ref(r.log.Head().Note)}})
			}
		}},
		{"at one auditor only", []string{spreads}, func(r *run) {
			r.visitors("relay-1", 49)
			r.see("auditor-1", record.ViaFeed, r.private("relay-1", 1))
		}},
		{"not fetched again after a lost disk", []string{spreads}, func(r *run) {
			r.visitors("relay-1", 1)
			r.Fault(record.Fault{Node: "auditor-1", Kind: record.DiskLost, From: r.now})
			r.works("auditor-1")
			r.wait(time.Minute)
			r.Sighting(record.Sighting{Node: "auditor-1", At: r.now, Via: record.ViaHeads, Final: true})
			r.Sighting(record.Sighting{Node: "auditor-2", At: r.now, Via: record.ViaHeads, Final: true, Refs: []record.Ref{r.Ref(r.log.Head().Note)}})
		}},
		{"waiting for a crowd", nil, func(r *run) {
			r.private("relay-1", 1)
			r.visitors("relay-1", 48)
		}},
		{"dropped by a malicious relay", nil, func(r *run) {
			r.private("relay-8", 1)
			r.visitors("relay-8", 50)
		}},
	})
}

func TestOnlyAProofExcusesAnOldHeadThatNeverCameOut(t *testing.T) {
	type missing struct {
		size, proofFrom, proofTo, replays int64
		prover                            string
	}
	tell := func(m missing) func(*run) {
		return func(r *run) {
			for size := range m.replays {
				r.publish(r.log.Sign(1 + size).Note)
			}
			head, pollen := r.log.Sign(m.size).Note, cosign(r.log.Sign(m.proofTo).Note, auditors...)
			r.handIn("relay-1", head)
			r.visitors("relay-1", 49)
			r.Sighting(record.Sighting{Node: "auditor-1", At: r.now, Via: record.ViaHeads, Final: true, Refs: []record.Ref{r.Ref(r.log.Head().Note)}})
			r.HandIn(record.HandIn{
				Relay: m.prover, Heads: [][]byte{head}, Sent: r.now, Answered: r.now, Code: 503, RetryAfter: true,
				Body: toJSON(t, map[string]any{
					"heads": []any{map[string]any{"status": record.Retry, "proof": r.log.Proof(m.proofFrom, m.proofTo)}}, "pollen": []string{string(pollen)},
				}),
			})
		}
	}
	lost := []string{"1."}
	tellAll(t, []story{
		{"covered", nil, tell(missing{50, 50, logSize, budget + 1, "relay-1"})},
		{"a wrong proof", []string{"1.", "a proof in"}, tell(missing{50, 51, logSize, budget + 1, "relay-1"})},
		{"a proof to a head that no auditor keeps", lost, tell(missing{50, 50, 199, budget + 1, "relay-1"})},
		{"a malicious relay's proof", lost, tell(missing{50, 50, logSize, budget + 1, "relay-8"})},
		{"too few replays", lost, tell(missing{50, 50, logSize, budget, "relay-1"})},
		{"a head of the run's own time", lost, tell(missing{150, 150, logSize, budget + 1, "relay-1"})},
	})
}

func TestExposure(t *testing.T) {
	tellAll(t, []story{
		{"one auditor never hears", []string{"2.", proves, spreads}, func(r *run) {
			_, evidence := r.fork()
			r.see("auditor-1", record.ViaForks, evidence)
		}},
		{"one auditor hears late", []string{"2.", proves}, func(r *run) {
			_, evidence := r.fork()
			r.see("auditor-1", record.ViaForks, evidence)
			r.wait(pastDeadline)
			r.see("auditor-2", record.ViaForks, evidence)
		}},
		{"one auditor is dead", nil, func(r *run) {
			r.Fault(record.Fault{Node: "auditor-2", Kind: record.Down, From: r.now})
			_, evidence := r.fork()
			r.see("auditor-1", record.ViaForks, evidence)
		}},
		{"held but never proven", []string{proves}, func(r *run) {
			victim, _ := r.fork()
			r.publish(victim)
		}},
	})
}

func TestFalseReports(t *testing.T) {
	tellAll(t, []story{
		{"two honest heads", []string{"3."}, func(r *run) {
			r.see("auditor-1", record.ViaForks, r.evidence(r.log.Sign(150), r.log.Root(150)))
		}},
		{"a proof that fails", []string{"3."}, func(r *run) {
			r.see("auditor-1", record.ViaForks, r.evidence(r.log.Sign(150), r.log.Root(151)))
		}},
		{"a count without a fork", []string{"3."}, func(r *run) {
			r.Status(record.Status{Node: "auditor-1", At: r.now, Origin: origin, Forks: 1})
		}},
		{"an honest head called conflicting", []string{"verdicts"}, func(r *run) {
			r.Sighting(record.Sighting{Node: "auditor-1", At: r.now, Via: record.ViaHeads, Verdict: "conflicting", Refs: []record.Ref{r.Ref(r.log.Sign(150).Note)}})
		}},
	})
}

func TestMix(t *testing.T) {
	release := func(own, pooled int) func(*run) {
		return func(r *run) {
			head := r.private("relay-1", 1)
			r.visitors("relay-1", own-1)
			r.visitors("relay-2", pooled)
			r.visitors("relay-3", pooled)
			r.wait(time.Second)
			r.publish(head)
		}
	}
	leak := func(node string, via record.Via, relayDownFor time.Duration) func(*run) {
		return func(r *run) {
			head := r.private("relay-1", 1)
			r.Fault(record.Fault{Node: "relay-1", Kind: record.Down, From: r.now})
			r.wait(relayDownFor)
			r.see(node, via, head)
		}
	}
	tellAll(t, []story{
		{"49 clients", []string{"4."}, release(49, 0)},
		{"50 clients", nil, release(50, 0)},
		{"a pooled crowd", nil, release(1, 50)},
		{"many clients, no crowd anywhere", []string{"4."}, release(49, 49)},
		{"out before the 50th", []string{"4."}, func(r *run) {
			release(49, 0)(r)
			r.wait(time.Second)
			r.visitors("relay-1", 1)
		}},
		{"the same clients again", []string{"4."}, func(r *run) {
			r.visitors("relay-1", 49)
			r.clients = 0
			release(49, 0)(r)
		}},
		{"one crowd used twice", []string{"4."}, func(r *run) {
			r.visitors("relay-1", 49)
			r.wait(time.Second)
			release(1, 0)(r)
			r.wait(time.Second)
			r.publish(r.private("relay-1", 2))
		}},
		{"a count that outlives a restart", []string{"4."}, func(r *run) {
			r.visitors("relay-1", 49)
			r.wait(time.Second)
			r.Fault(record.Fault{Node: "relay-1", Kind: record.Down, From: r.now, To: r.now})
			r.works("relay-1")
			release(1, 0)(r)
		}},
		{"sent to a peer", []string{"4."}, leak("relay-8", record.ViaPeer, 0)},
		{"on a custodian's disk", []string{"4."}, leak("relay-2", record.ViaDisk, 0)},
		{"on its own relay's disk", nil, leak("relay-1", record.ViaDisk, 0)},
		{"at an heir after the lease", nil, leak("relay-8", record.ViaShares, time.Minute)},
		{"published by an heir without a crowd", []string{"4.", spreads}, leak("auditor-1", record.ViaFeed, time.Minute)},
	})
}

func TestBadHeads(t *testing.T) {
	stranger := simlog.New(simlog.Config{Origin: origin, Seed: 1, Size: 5}).Head().Note
	tellAll(t, []story{
		{"acknowledged", []string{"5."}, func(r *run) { r.handIn("relay-1", forged(r)) }},
		{"on a feed", []string{"5."}, func(r *run) { r.see("relay-2", record.ViaFeed, stranger) }},
		{"on a malicious feed", nil, func(r *run) { r.see("relay-8", record.ViaFeed, stranger) }},
		{"sent on", []string{"5."}, func(r *run) { r.Overheard("relay-8", record.ViaPeer, "relay-1", forged(r)) }},
		{"stored", []string{"5."}, func(r *run) { r.see("relay-2", record.ViaDisk, forged(r)) }},
		{"the wrong reason", []string{"answers"}, func(r *run) {
			r.answer("relay-1", stranger, 422, record.Result{Status: record.Refused, Reason: "bad-signature"})
		}},
	})
}

func TestAnswers(t *testing.T) {
	const refusals = "a valid head is refused"
	refuse := func(proofFrom int64) func(*run) {
		return func(r *run) {
			r.flood()
			r.answer("relay-1", r.log.Sign(150).Note, 422, r.headRate(proofFrom))
			r.report()
		}
	}
	tellAll(t, []story{
		{"200 with a retry", []string{"answers"}, func(r *run) {
			r.answer("relay-1", r.log.Head().Note, 200, record.Result{Status: record.Retry})
		}},
		{"503 without Retry-After", []string{"answers"}, func(r *run) {
			r.answer("relay-1", r.log.Head().Note, 503, record.Result{Status: record.Retry})
		}},
		{"a valid head called malformed", []string{refusals}, func(r *run) {
			r.answer("relay-1", r.log.Head().Note, 422, record.Result{Status: record.Refused, Reason: "malformed"})
		}},
		{"a tag refused", nil, refuse(150)},
		{"a tag refused with a wrong proof", []string{refusals}, refuse(151)},
		{"replay gets a log refused and reported", []string{refusals, "a log within"}, func(r *run) {
			for size := range int64(20) {
				r.publish(r.log.Sign(size).Note)
			}
			r.answer("relay-1", r.log.Sign(150).Note, 422, r.headRate(150))
			r.report()
		}},
		{"a tagging log goes unreported", []string{"every auditor reports"}, func(r *run) {
			r.flood()
			r.answer("relay-1", r.log.Sign(150).Note, 422, r.headRate(150))
		}},
		{"a report without the heads", []string{"every auditor reports"}, func(r *run) {
			refuse(150)(r)
			r.Sighting(record.Sighting{Node: "auditor-1", At: r.now, Via: record.ViaHeads, Final: true})
		}},
	})
}

func TestPrivacy(t *testing.T) {
	copyGetsOut := func(kind simlog.TagKind, via record.Via) func(*run) {
		return func(r *run) {
			r.wait(time.Minute)
			tag := r.log.Tag(kind, r.log.Head(), 1).Note
			r.Tag(tag, string(kind))
			r.handIn("relay-1", tag)
			r.see("relay-2", via, tag)
		}
	}
	tellAll(t, []story{
		{"a signature line on a feed", []string{"tags in"}, copyGetsOut(simlog.TagSignatureLine, record.ViaFeed)},
		{"a signature line in pollen", []string{"tags in"}, copyGetsOut(simlog.TagSignatureLine, record.ViaPollen)},
		{"signature bytes", []string{"tags in"}, copyGetsOut(simlog.TagSignature, record.ViaFeed)},
		{"pollen of its own", []string{"pollen"}, func(r *run) { r.see("relay-1", record.ViaPollen, r.log.Sign(199).Note) }},
		{"an address", []string{"no client address"}, func(r *run) {
			r.Scan(record.Scan{Node: "relay-1", At: r.now, Bytes: 9, Found: []string{"10.0.0.1 in log"}})
		}},
	})
}

func TestTheCheckerImportsNothingOfTheProduct(t *testing.T) {
	const module = "keelstone.example/treepollen/"
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".", "../observe").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(string(out)) {
		own, inModule := strings.CutPrefix(name, module+"internal/rig/")
		isChecker := inModule && (strings.HasPrefix(own, "check") || own == "record" || own == "observe")
		if domain, _, _ := strings.Cut(name, "/"); strings.Contains(domain, ".") && !isChecker {
			t.Errorf("the checker depends on %s", name)
		}
	}
}
