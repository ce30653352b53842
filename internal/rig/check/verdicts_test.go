package check_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

func TestAVerdictIsProvisionalOnlyAboveWhatItsAuditorHasCosigned(t *testing.T) {
	// auditor-1 gives its verdict on a head of size 150, some time after an auditor has cosigned a size.
	says := func(verdict string, forked bool, signer string, size int64, after time.Duration, faults ...record.FaultKind) func(*run) {
		return func(r *run) {
			head := r.log.Sign(150).Note
			if forked {
				var evidence []byte
				head, evidence = r.fork()
				r.publish(head)
				for _, auditor := range auditors {
					r.see(auditor, record.ViaForks, evidence)
				}
			}
			r.Cosigned(record.Cosigned{Node: signer, At: r.now, Note: r.Ref(cosign(r.log.Sign(size).Note, signer))})
			from := r.now
			r.wait(after)
			for _, kind := range faults {
				r.Fault(record.Fault{Node: "auditor-1", Kind: kind, From: from, To: r.now})
				r.Probe(record.Probe{Node: "auditor-1", Sent: r.now, Answered: r.now})
			}
			r.judges("auditor-1", record.ViaHeads, verdict, head)
		}
	}
	const late = 10 * time.Second
	wrong := []string{"verdicts"}
	tellAll(t, []story{
		{"linked above it", nil, says("linked", false, "auditor-1", 149, time.Hour)},
		{"contested above it", nil, says("contested", true, "auditor-1", 149, time.Hour)},
		{"linked at it", wrong, says("linked", false, "auditor-1", 150, late)},
		{"linked below it", wrong, says("linked", false, "auditor-1", logSize, late)},
		{"contested below it", wrong, says("contested", true, "auditor-1", logSize, late)},
		{"consistent below it", nil, says("consistent", false, "auditor-1", logSize, late)},
		{"just passed", nil, says("linked", false, "auditor-1", logSize, late-time.Millisecond)},
		{"paused since", nil, says("linked", false, "auditor-1", logSize, late, record.Paused)},
		{"passed by another", nil, says("linked", false, "auditor-2", logSize, late)},
		{"a fork linked", wrong, says("linked", true, "auditor-1", 149, 0)},
		{"an honest head contested", wrong, says("contested", false, "auditor-1", 149, 0)},
		{"a fork that came after it", wrong, func(r *run) {
			r.Cosigned(record.Cosigned{Node: "auditor-1", At: r.now, Note: r.Ref(cosign(r.log.Head().Note, "auditor-1"))})
			r.wait(time.Second)
			says("contested", true, "auditor-1", logSize, 0)(r)
		}},
		{"a fork that came before it", nil, says("contested", true, "auditor-1", logSize, time.Second)},
		{"of a log that nobody can ask", wrong, func(r *run) {
			head := r.otherLog(record.Log{Unpolled: true, Withholds: true})
			r.publish(head)
			r.judges("auditor-1", record.ViaHeads, "linked", head)
		}},
	})
}
