package check_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
)

const (
	origin  = "log.test"
	budget  = 5
	logSize = 200
)

var auditors = []string{"auditor-1", "auditor-2"}

// run writes the record of an imagined network. Time moves only by wait.
type run struct {
	*record.Writer
	t       *testing.T
	dir     string
	log     *simlog.Log
	now     time.Time
	clients int
}

// newRun declares 8 relays, so a pooled crowd needs two senders. relay-8 is malicious.
func newRun(t *testing.T) *run {
	t.Helper()
	r := &run{t: t, dir: t.TempDir(), log: simlog.New(simlog.Config{Origin: origin, Size: logSize}), now: time.Now()}
	var err error
	if r.Writer, err = record.Create(r.dir); err != nil {
		t.Fatal(err)
	}
	for i := 1; i <= 8; i++ {
		r.Node(record.Node{Name: fmt.Sprintf("relay-%d", i), Role: record.Relay, Malicious: i == 8})
	}
	for _, name := range auditors {
		r.Node(record.Node{Name: name, Role: record.Auditor, Key: keyOf(name).Public().(ed25519.PublicKey)})
		r.Status(record.Status{Node: name, At: r.now, Origin: origin})
	}
	r.Log(record.Log{Origin: origin, Keys: []string{r.log.Key()}, HeadsPerHour: budget, Quorum: 2, SignsPerHour: 1})
	r.publish(r.log.Head().Note)
	return r
}

func (r *run) wait(d time.Duration) { r.now = r.now.Add(d) }

// answer hands in head from a new client.
func (r *run) answer(relay string, head []byte, code int, result record.Result) {
	r.clients++
	r.HandIn(record.HandIn{
		Relay: relay, Client: netip.AddrFrom4([4]byte{10, 0, byte(r.clients >> 8), byte(r.clients)}),
		Heads: [][]byte{head}, Sent: r.now, Answered: r.now, Code: code, Answer: record.Answer{Heads: []record.Result{result}},
	})
}

func (r *run) handIn(relay string, head []byte) {
	r.answer(relay, head, 200, record.Result{Status: record.Durable})
}

func (r *run) visitors(relay string, n int) {
	for range n {
		r.handIn(relay, r.log.Head().Note)
	}
}

func (r *run) see(node string, via record.Via, data []byte) {
	r.Sighting(record.Sighting{Node: node, At: r.now, Via: via, Refs: []record.Ref{r.Ref(data)}})
}

func (r *run) publish(head []byte) {
	for _, auditor := range auditors {
		r.see(auditor, record.ViaFeed, head)
	}
	r.see("relay-7", record.ViaFeed, head)
}

// private hands in an honest head that no node can get from the log.
func (r *run) private(relay string, n int64) []byte {
	head := r.log.Tag(simlog.TagExtension, r.log.Head(), n).Note
	r.Tag(head, string(simlog.TagExtension))
	r.handIn(relay, head)
	return head
}

// fork hands in a head of size 150 off the honest branch, with a crowd.
func (r *run) fork() (victim, evidence []byte) {
	head := r.log.Fork("victim", 120).Sign(150)
	r.Fork(record.Fork{Name: "victim", Victim: r.Ref(head.Note), Common: 120})
	r.handIn("relay-1", head.Note)
	r.visitors("relay-1", 49)
	return head.Note, r.evidence(head, r.log.Root(150))
}

func (r *run) evidence(victim simlog.Head, publicRoot simlog.Hash) []byte {
	return toJSON(r.t, map[string]any{
		"origin": origin, "heads": []string{string(victim.Note), string(r.log.Head().Note)}, "size": victim.Size,
		"roots": []simlog.Hash{victim.Root, publicRoot}, "proofs": [][]simlog.Hash{{}, r.log.Proof(victim.Size, logSize)},
	})
}

func toJSON(t *testing.T, value any) []byte {
	t.Helper()
	data, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func (r *run) headRate(size int64) record.Result {
	result := record.Result{Status: record.Refused, Reason: record.HeadRate, Common: string(r.log.Head().Note)}
	for _, hash := range r.log.Proof(size, logSize) {
		result.Proof = append(result.Proof, hash.String())
	}
	return result
}

// flood takes the log over its budget in public.
func (r *run) flood() (heads [][]byte) {
	for n := range int64(budget) {
		heads = append(heads, r.log.Sign(logSize-1-n).Note)
		r.Tag(heads[n], record.TagSize)
		r.publish(heads[n])
	}
	return heads
}

func (r *run) report() {
	for _, auditor := range auditors {
		r.Status(record.Status{Node: auditor, At: r.now, Origin: origin, OverBudget: true})
	}
}

func (r *run) check() *check.Report {
	r.t.Helper()
	if err := r.Close(); err != nil {
		r.t.Fatal(err)
	}
	rec, err := record.Read(r.dir)
	if err != nil {
		r.t.Fatal(err)
	}
	rec.End = r.now
	return check.Run(rec, check.Options{})
}

// expect fails unless exactly the verdicts whose names begin with the prefixes
// are in that state.
func expect(t *testing.T, report *check.Report, state check.State, prefixes ...string) {
	t.Helper()
	found := 0
	for _, v := range slices.Concat(report.Promises[:], report.Rules) {
		named := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(v.Name, prefix) })
		if named != (v.State == state) {
			t.Fatalf("want just %q to be %s:\n%v", prefixes, state, report)
		}
		if named {
			found++
		}
	}
	if found != len(prefixes) {
		t.Fatalf("%q name %d verdicts", prefixes, found)
	}
}

type story struct {
	name     string
	violates []string
	tell     func(*run)
}

func tellAll(t *testing.T, stories []story) {
	t.Helper()
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			r := newRun(t)
			s.tell(r)
			r.wait(pastDeadline)
			report := r.check()
			expect(t, report, check.Violated, s.violates...)
			expect(t, report, check.Undecided)
		})
	}
}
