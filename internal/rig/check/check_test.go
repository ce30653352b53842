package check_test

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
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

func TestOnlyTheWaitForTheLogIsLeftOutOfTheTimeAfterAnOutage(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ grown, held, proven, want time.Duration }{
		"a late log":   {60 * s, s, 62 * s, 2 * s},
		"a late proof": {5 * s, s, 62 * s, 57 * s},
		"a late head":  {60 * s, 50 * s, 62 * s, 50 * s},
	} {
		r := newRun(t)
		cut := record.Fault{Node: "auditor-2", Kind: record.Cut, From: r.now, To: r.now.Add(10 * s)}
		r.Fault(cut)
		victim := r.log.Fork("victim", 120).Sign(150)
		r.Fork(record.Fork{Name: "victim", Victim: r.Ref(victim.Note), Common: 120, AheadUntil: cut.To.Add(c.grown)})
		r.handIn("relay-1", victim.Note)
		r.visitors("relay-1", 49)
		evidence := r.evidence(victim, r.log.Root(150))
		r.see("auditor-1", record.ViaForks, evidence)
		r.wait(cut.To.Add(c.held).Sub(r.now))
		r.works("auditor-2")
		r.see("auditor-2", record.ViaFeed, victim.Note)
		r.see("auditor-2", record.ViaFeed, r.log.Head().Note)
		r.wait(c.proven - c.held)
		r.see("auditor-2", record.ViaForks, evidence)
		if _, _, afterHeal := r.check().Worst(); afterHeal.Round(s) != c.want {
			t.Errorf("%s: %v after the outage", name, afterHeal)
		}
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
			head := r.private("relay-1", 1)
			r.see("auditor-1", record.ViaFeed, head)
			r.see("relay-2", record.ViaFeed, head)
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

func TestOldHeadsAreFoundThroughAnyAuditor(t *testing.T) {
	const finds = "an acknowledged head is found"
	// The head is at its homes and on no feed. Each auditor is then asked for it in the last sweep.
	tell := func(atHomes bool, found ...bool) func(*run) {
		return func(r *run) {
			head := r.log.Sign(50).Note
			r.handIn("relay-1", head)
			r.visitors("relay-1", 49)
			if atHomes {
				r.see("auditor-1", record.ViaHeads, head)
			}
			r.wait(time.Minute)
			for i, auditor := range auditors {
				r.Lookup(record.Lookup{Node: auditor, Head: r.Ref(head), Asked: r.now, Found: found[i]})
				r.Sighting(record.Sighting{Node: auditor, At: r.now, Via: record.ViaHeads, Final: true, Refs: []record.Ref{r.Ref(r.log.Head().Note)}})
			}
		}
	}
	tellAll(t, []story{
		{"through both", nil, tell(true, true, true)},
		{"through its home only", []string{finds}, tell(true, true, false)},
		{"lost by its homes", []string{"1.", finds}, tell(true, false, false)},
		{"never went up", []string{"1."}, tell(false, false, false)},
	})
}

func TestWhoAsksALog(t *testing.T) {
	ask := func(clients int, a record.Asked) func(*run) {
		return func(r *run) {
			r.visitors("relay-1", clients)
			a.Origin, a.FirstOld = origin, r.now.Add(time.Second)
			r.Asked(a)
		}
	}
	tellAll(t, []story{
		{"the homes", nil, ask(50, record.Asked{Requests: map[string]int{"auditor-1": 9}, RangesByAskers: map[int]int{1: 50, 3: 50}})},
		{"a relay", []string{"no relay contacts"}, ask(50, record.Asked{Requests: map[string]int{"relay-1": 1}})},
		{"more than the homes", []string{"only its three homes"}, ask(50, record.Asked{RangesByAskers: map[int]int{1: 98, 4: 2}})},
		{"before a crowd", []string{"4."}, ask(49, record.Asked{})},
	})
}

func TestWhatClientsAreTold(t *testing.T) {
	const evidenceRule, marks = "evidence in an answer", "the heads of a tagging log"
	told := func(ofVictim bool) func(*run) {
		return func(r *run) {
			head, evidence := r.fork()
			for _, auditor := range auditors {
				r.see(auditor, record.ViaForks, evidence)
			}
			if !ofVictim {
				head = r.log.Sign(7).Note
			}
			r.Collected("relay-1", [][]byte{head}, []record.Result{{State: "conflicting", Evidence: evidence}}, false)
		}
	}
	tagged := func(marked bool) func(*run) {
		return func(r *run) {
			r.flood()
			r.report()
			r.wait(time.Minute)
			tag := r.log.Sign(logSize + 1).Note
			r.Tag(tag, record.TagSize)
			r.answer("relay-1", tag, 200, record.Result{Status: record.Durable, OverBudget: marked})
		}
	}
	tellAll(t, []story{
		{"a victim's evidence", nil, told(true)},
		{"somebody else's evidence", []string{evidenceRule}, told(false)},
		{"a ticket's false proof", []string{"a proof in"}, func(r *run) {
			result := r.headRate(151)
			result.State, result.Common = "consistent", string(cosign(r.log.Head().Note, auditors...))
			r.Collected("relay-1", [][]byte{r.log.Sign(150).Note}, []record.Result{result}, true)
		}},
		{"a marked tag", nil, tagged(true)},
		{"an unmarked tag", []string{marks}, tagged(false)},
		{"a mark on an honest log", []string{marks}, func(r *run) {
			r.answer("relay-1", r.log.Head().Note, 200, record.Result{Status: record.Durable, OverBudget: true})
		}},
		{"a client's head as pollen", []string{"pollen"}, func(r *run) {
			head := r.private("relay-1", 1)
			r.visitors("relay-1", 49)
			r.publish(head)
			r.see("relay-1", record.ViaPollen, head)
		}},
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
	afterACrowd := func(via record.Via) func(*run) {
		return func(r *run) {
			head := r.private("relay-1", 1)
			r.visitors("relay-1", 50)
			r.wait(time.Second)
			r.see("relay-8", via, head)
			r.publish(head)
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
		{"at an heir before the lease", []string{"4."}, leak("relay-8", record.ViaShares, time.Second)},
		{"read by colluders", []string{"4."}, leak("relay-8", record.ViaCollusion, 0)},
		{"read by colluders after the lease", []string{"4."}, leak("relay-8", record.ViaCollusion, time.Minute)},
		{"sent to a peer after a crowd", nil, afterACrowd(record.ViaPeer)},
		{"read by colluders after a crowd", []string{"4."}, afterACrowd(record.ViaCollusion)},
		{"published by an heir without a crowd", []string{"4."}, leak("auditor-1", record.ViaFeed, time.Minute)},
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
