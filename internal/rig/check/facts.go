package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/check/reference"
	"keelstone.example/treepollen/internal/rig/record"
)

const defaultBudget = 120

// facts is a record, verified and indexed.
type facts struct {
	*record.Record
	Options
	sound Verdict // the record itself makes sense

	nodes    map[string]record.Node
	auditors []string             // the honest ones
	ring     []string             // all auditors by rank, if the record has their ranks
	swept    map[string]time.Time // when each auditor's final sweep ended
	keys     reference.Logs
	logs     map[string]*logFacts
	faults   faults
	crowds   crowds

	copies   map[record.Ref]*headCopy
	byID     map[string]*head
	heads    []*head
	evidence map[record.Ref]*claim
	served   []served // each copy's first appearance at an honest node, in each way
}

type logFacts struct {
	record.Log
	heads     []*head
	forks     int
	forkSizes []uint64
	// overBudget is set if the log can have passed its budget. All tags and forks count as of one
	// hour, which can only excuse the product.
	overBudget       bool
	reported         bool   // as over its budget, by some node
	largestPublished uint64 // of its honest heads
	// firstPollen is the size of the first common head that a relay handed out, or zero.
	firstPollen uint64
	split       bool                                    // nodes were shown more than one branch
	proofs      map[string]map[reference.Tree]time.Time // auditor, tree in its evidence: since when
}

// headCopy is some bytes that were sent or served as a head.
type headCopy struct {
	reference.Head
	head   *head // nil if err is set
	err    error
	tag    string
	handed time.Time // when a client first sent it
}

// head is what is known of all copies of a valid head.
type head struct {
	reference.Tree
	log       *logFacts
	offBranch bool
	dated     bool   // the log signed a time
	private   bool   // no node could get it from the log
	tag       string // its kind, if the head is a tag

	outcomes []record.Outcome // in order of sending
	public   time.Time        // first served by an honest node
	// A published head is one that all auditors must get: a fork's, or one on a relay's feed. Others
	// pass over auditors' feeds only until their homes have a proof.
	published bool
	// A head is widespread if it had to be on more disks than its homes'.
	widespread bool
	unresolved bool // at some time, on a feed
	sampled    bool // so the record has it from every feed, even while it is unresolved
	fates      []record.Fate
	listed     map[string]bool // the auditors that had it themselves, and did not only find it
	proven     time.Time       // when a lookup last found it consistent
	missed     bool            // by a lookup of the last sweep
	unwatched  time.Duration   // by lookups, at the longest
	held       map[string]time.Time
	kept       map[string]bool   // the auditors whose final sweep lists it
	leaks      []record.Sighting // the first public sighting, and all others in the clear
}

func (h *head) String() string {
	return fmt.Sprintf("head %q size %d root %x", h.Origin, h.Size, h.Root[:4])
}

type claim struct {
	reference.Evidence
	err error
}

type served struct {
	*headCopy
	node string
	via  record.Via
}

func gather(r *record.Record, options Options) *facts {
	f := &facts{
		Record: r, Options: options, sound: newVerdict("the record is complete enough to judge"),
		nodes: map[string]record.Node{}, swept: map[string]time.Time{}, keys: reference.Logs{}, logs: map[string]*logFacts{},
		copies: map[record.Ref]*headCopy{}, byID: map[string]*head{}, evidence: map[record.Ref]*claim{},
		faults: mergeFaults(r.Faults),
	}
	f.gatherNodes()
	f.gatherLogs()
	f.gatherDeclarations()
	f.gatherOutcomes()
	f.gatherSightings()
	f.gatherLookups()
	f.gatherReports()
	for _, l := range f.logs {
		l.overBudget = l.exceeds((*head).counts)
	}
	f.crowds = countCrowds(r.Visits, f.nodes)
	return f
}

func (f *facts) gatherNodes() {
	for _, n := range f.Nodes {
		n.Malicious = n.Malicious || f.nodes[n.Name].Malicious
		n.Rank = cmp.Or(n.Rank, f.nodes[n.Name].Rank)
		f.nodes[n.Name] = n
	}
	for _, name := range slices.Sorted(maps.Keys(f.nodes)) {
		if f.nodes[name].Role == record.Auditor && f.honest(name) {
			f.auditors = append(f.auditors, name)
		}
		if f.nodes[name].Rank > 0 {
			f.ring = append(f.ring, name)
		}
	}
	slices.SortFunc(f.ring, func(a, b string) int { return cmp.Compare(f.nodes[a].Rank, f.nodes[b].Rank) })
	f.sound.require(len(f.auditors) > 0 && len(f.Logs) > 0, "no honest auditor or no log is declared")
}

func (f *facts) honest(node string) bool { return !f.nodes[node].Malicious }

func (f *facts) gatherLogs() {
	for _, l := range f.Logs {
		if len(l.Keys) == 0 || f.logs[l.Origin] != nil {
			continue
		}
		l.HeadsPerHour = cmp.Or(l.HeadsPerHour, defaultBudget)
		f.logs[l.Origin] = &logFacts{Log: l, proofs: map[string]map[reference.Tree]time.Time{}}
		for _, key := range l.Keys {
			err := f.keys.Add(l.Origin, key)
			f.sound.require(err == nil, "%v", err)
		}
	}
	for _, l := range f.Logs {
		if known := f.logs[l.Origin]; known != nil {
			known.Left, known.Dark = earliest(known.Left, l.Left), earliest(known.Dark, l.Dark)
		}
	}
}

func (f *facts) open(ref record.Ref) *headCopy {
	if f.copies[ref] == nil {
		f.copies[ref] = f.openNote(f.Blobs[ref])
	}
	return f.copies[ref]
}

func (f *facts) openNote(note []byte) *headCopy {
	c := &headCopy{}
	if c.Head, c.err = f.keys.Open(note); c.err != nil {
		c.err = fmt.Errorf("%.60q, which is invalid: %w", note, c.err)
		return c
	}
	if c.head = f.byID[c.ID]; c.head == nil {
		c.head = &head{Tree: c.Tree, log: f.logs[c.Origin], dated: c.Dated, kept: map[string]bool{}, listed: map[string]bool{}, held: map[string]time.Time{}}
		f.byID[c.ID] = c.head
		f.heads = append(f.heads, c.head)
		c.head.log.heads = append(c.head.log.heads, c.head)
	}
	return c
}

func (f *facts) gatherDeclarations() {
	for _, fork := range f.Forks {
		h := f.open(fork.Victim).head
		valid := h != nil && (fork.Public == 0 || f.open(fork.Public).head != nil)
		f.sound.require(valid, "fork %q has an invalid head", fork.Name)
		if valid {
			h.offBranch, h.private = true, !fork.Served
			h.log.forks++
			h.log.forkSizes = append(h.log.forkSizes, h.Size)
			if fork.Public != 0 {
				f.open(fork.Public).head.widespread = true
			}
			h.log.split = h.log.split || fork.Served
		}
	}
	for _, tag := range f.Tags {
		c := f.open(tag.Head)
		f.sound.require(c.err == nil, "a declared tag is %v", c.err)
		c.tag = tag.Kind
		if c.err == nil && tag.Kind != record.TagSignature && tag.Kind != record.TagSignatureLine {
			// The log may come to publish a head of a tag's size by chance.
			c.head.tag, c.head.private = tag.Kind, tag.Kind != record.TagSize
		}
	}
}

func (f *facts) gatherOutcomes() {
	for _, o := range slices.SortedStableFunc(slices.Values(f.Outcomes), func(a, b record.Outcome) int { return a.Sent.Compare(b.Sent) }) {
		if f.nodes[o.Relay].Role != record.Relay {
			f.sound.fail("hand-ins went to %q, which is no declared relay", o.Relay)
		}
		c := f.open(o.Head)
		c.handed = earliest(c.handed, o.Sent)
		if c.err == nil {
			c.head.outcomes = append(c.head.outcomes, o)
		}
	}
	for _, fate := range f.Fates {
		if h := f.open(fate.Head).head; h != nil && f.honest(fate.Relay) {
			h.fates = append(h.fates, fate)
		}
	}
}

// earliest returns the earlier time. The zero time means never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
