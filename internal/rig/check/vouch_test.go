package check_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

func keyOf(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// cosignature is an auditor's line for a note, made at time 7.
func cosignature(auditor string, note []byte) []byte {
	text, _, _ := strings.Cut(string(note), "\n\n")
	key := keyOf(auditor)
	id := sha256.Sum256(slices.Concat([]byte(auditor+"\n\x04"), key[ed25519.SeedSize:]))
	raw := slices.Concat(id[:4], []byte{7: 7}, ed25519.Sign(key, []byte("cosignature/v1\ntime 7\n"+text+"\n")))
	return fmt.Appendf(nil, "— %s %s\n", auditor, base64.StdEncoding.EncodeToString(raw))
}

func cosign(note []byte, auditors ...string) []byte {
	signed := slices.Clone(note)
	for _, auditor := range auditors {
		signed = append(signed, cosignature(auditor, note)...)
	}
	return signed
}

func TestCosignatures(t *testing.T) {
	const verify, oneBranch = "cosignatures verify", "no auditor cosigns"
	serve := func(r *run, node string, note []byte) { r.Cosigned(record.Cosigned{Node: node, Note: r.Ref(note)}) }
	switches := func(honestSize int64) func(*run) {
		return func(r *run) {
			branch := r.log.Fork("shown", 120)
			r.Fork(record.Fork{Victim: r.Ref(branch.Sign(150).Note), Common: 120, Served: true})
			serve(r, "relay-1", cosign(r.log.Sign(honestSize).Note, auditors...))
			r.Cosigned(record.Cosigned{Node: "auditor-1", Note: r.Ref(cosign(branch.Sign(170).Note, "auditor-1")), OffBranch: true})
		}
	}
	tellAll(t, []story{
		{"a quorum", nil, func(r *run) { serve(r, "relay-1", cosign(r.log.Head().Note, auditors...)) }},
		{"too few", []string{verify}, func(r *run) { serve(r, "relay-1", cosign(r.log.Head().Note, "auditor-1")) }},
		{"one auditor twice", []string{verify}, func(r *run) { serve(r, "relay-1", cosign(r.log.Head().Note, "auditor-1", "auditor-1")) }},
		{"a stranger", []string{verify}, func(r *run) { serve(r, "relay-1", cosign(r.log.Head().Note, "auditor-1", "auditor-9")) }},
		{"for another head", []string{verify}, func(r *run) {
			serve(r, "auditor-1", slices.Concat(r.log.Head().Note, cosignature("auditor-1", r.log.Sign(199).Note)))
		}},
		{"before the branches part", nil, switches(120)},
		{"on both branches", []string{oneBranch}, switches(121)},
	})
}

func TestProofsInAnswers(t *testing.T) {
	prove := func(from int64, withPollen bool) func(*run) {
		return func(r *run) {
			var pollen []string
			if withPollen {
				pollen = append(pollen, string(cosign(r.log.Head().Note, auditors...)))
			}
			answer := record.Answer{Pollen: pollen, Heads: []record.Result{{Status: record.Durable, Proof: r.headRate(from).Proof}}}
			r.HandIn(record.HandIn{Relay: "relay-1", Client: netip.IPv6Loopback(), Heads: [][]byte{r.log.Sign(150).Note}, Sent: r.now, Code: 200, Answer: answer, Audited: true})
		}
	}
	tellAll(t, []story{
		{"right", nil, prove(150, true)},
		{"from another size", []string{"a proof in an answer"}, prove(151, true)},
		{"to nothing", []string{"a proof in an answer"}, prove(150, false)},
	})
}

func TestReportsStand(t *testing.T) {
	const takesBack = "a ready auditor never"
	forgets := func(after time.Duration, fault record.FaultKind, catchingUp bool) func(*run) {
		return func(r *run) {
			_, evidence := r.fork()
			for _, auditor := range auditors {
				r.see(auditor, record.ViaForks, evidence)
			}
			r.wait(time.Second)
			r.Status(record.Status{Node: "auditor-1", At: r.now, Origin: origin, Forks: 1})
			r.wait(after)
			r.Fault(record.Fault{Node: "auditor-1", Kind: fault, From: r.now, To: r.now})
			r.works("auditor-1")
			r.wait(time.Second)
			r.Status(record.Status{Node: "auditor-1", At: r.now, Origin: origin, CatchingUp: catchingUp})
		}
	}
	tellAll(t, []story{
		{"ready too early", []string{takesBack}, forgets(time.Minute, record.DiskLost, false)},
		{"evidence gone in the end", []string{takesBack, spreads}, func(r *run) {
			forgets(time.Minute, record.DiskLost, true)(r)
			r.Sighting(record.Sighting{Node: "auditor-1", At: r.now, Via: record.ViaForks, Final: true})
		}},
		{"still catching up", nil, forgets(time.Minute, record.DiskLost, true)},
		{"lost before a peer had it", nil, forgets(time.Second, record.DiskLost, false)},
		{"shown before it was synced", []string{takesBack}, forgets(time.Second, record.Down, false)},
	})
}

func TestBackdatedTags(t *testing.T) {
	tag := func(reported bool, extension ...string) func(*run) {
		return func(r *run) {
			for size := range int64(2 * budget) {
				note := r.log.Sign(10+size, extension...).Note
				r.Tag(note, record.TagBackdated)
				r.answer("relay-1", note, 422, r.headRate(10+size))
			}
			if reported {
				r.report()
			}
		}
	}
	tellAll(t, []story{
		{"undated and throttled", nil, tag(false)},
		{"undated and reported", []string{"a log within"}, tag(true)},
		{"dated and reported", nil, tag(true, "Timestamp: 1000")},
		{"dated and unreported", []string{"every auditor reports"}, tag(false, "Timestamp: 1000")},
	})
}
