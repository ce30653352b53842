package check_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// ahead hands in a head beyond the log's public tree, which will reach it after some time.
func (r *run) ahead(name string, lasts time.Duration, heldBy ...string) {
	victim := r.log.Fork(name, 120).Sign(logSize + 50).Note
	r.Fork(record.Fork{Name: name, Victim: r.Ref(victim), Common: 120, Unprovable: true, AheadUntil: r.now.Add(lasts)})
	r.handIn("relay-1", victim)
	r.visitors("relay-1", 49)
	for _, auditor := range heldBy {
		r.see(auditor, record.ViaFeed, victim)
	}
}

// callWithholding has auditor-1 begin or end a report after some time.
func (r *run) callWithholding(after time.Duration, withholding bool) {
	r.wait(after)
	r.Status(record.Status{Node: "auditor-1", At: r.now, Origin: origin, Withholding: withholding})
}

func TestWithholding(t *testing.T) {
	const limit, rule = 10 * time.Minute, "a log is reported as withholding"
	unfounded := []string{rule}
	tellAll(t, []story{
		{"a head stays ahead", nil, func(r *run) {
			r.ahead("a", time.Hour, auditors...)
			r.callWithholding(limit, true)
		}},
		{"ended in time", nil, func(r *run) {
			r.ahead("a", 2*limit, auditors...)
			r.callWithholding(limit, true)
			r.callWithholding(limit+10*time.Second, false)
		}},
		{"one head after another", nil, func(r *run) {
			r.ahead("a", limit+2*time.Minute, auditors...)
			r.wait(time.Minute)
			r.ahead("b", time.Hour, auditors...)
			r.callWithholding(limit-time.Minute, true)
		}},
		{"the auditor died with its report", nil, func(r *run) {
			r.ahead("a", limit+time.Minute, auditors...)
			r.callWithholding(limit, true)
			r.Fault(record.Fault{Node: "auditor-1", Kind: record.Down, From: r.now})
		}},
		{"an honest log", unfounded, func(r *run) { r.callWithholding(limit, true) }},
		{"a fork that can be proven", unfounded, func(r *run) {
			_, evidence := r.fork()
			for _, auditor := range auditors {
				r.see(auditor, record.ViaForks, evidence)
			}
			r.callWithholding(limit, true)
		}},
		{"too soon", unfounded, func(r *run) {
			r.ahead("a", time.Hour, auditors...)
			r.callWithholding(limit-time.Millisecond, true)
		}},
		{"the log caught up before", unfounded, func(r *run) {
			r.ahead("a", limit/2, auditors...)
			r.callWithholding(limit, true)
			r.callWithholding(time.Second, false)
		}},
		{"ended too late", unfounded, func(r *run) {
			r.ahead("a", 2*limit, auditors...)
			r.callWithholding(limit, true)
			r.callWithholding(limit+11*time.Second, false)
		}},
		{"never ended", unfounded, func(r *run) {
			r.ahead("a", limit+time.Minute, auditors...)
			r.callWithholding(limit, true)
		}},
		{"a gap between two heads", unfounded, func(r *run) {
			r.ahead("a", limit+time.Minute, auditors...)
			r.wait(2 * time.Minute)
			r.ahead("b", time.Hour, auditors...)
			r.callWithholding(limit-2*time.Minute, true)
		}},
		{"by an auditor without the head", []string{rule, "2.", spreads}, func(r *run) {
			r.ahead("a", time.Hour, "auditor-2")
			r.callWithholding(limit, true)
		}},
		{"of another log", unfounded, func(r *run) {
			r.ahead("a", time.Hour, auditors...)
			r.Status(record.Status{Node: "auditor-1", At: r.now.Add(limit), Origin: "other.test", Withholding: true})
		}},
	})
}
