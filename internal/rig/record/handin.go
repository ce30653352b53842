package record

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// With the sample that the caller takes, these bounds keep a record small however many hand-ins there are.
const (
	// MaxRelays is how many relays a Writer lists for one head, status and reason.
	MaxRelays = 4
	// maxRefusals is how many refusals a Writer lists of heads outside the sample, for each log and reason.
	maxRefusals = 100
	// BusyAfter is how many distinct clients a Writer lists for one relay.
	BusyAfter = 500

	// After this many relays have had a crowd, a pooled one explains any release,
	// even if most of them are malicious, and visits tell the checker nothing more.
	enoughCrowds = 32
	crowdSize    = 50

	visitSpan = 100 * time.Millisecond
)

// HandIn is one request to POST /v1/pollinate. The Writer keeps none of its slices.
type HandIn struct {
	Relay          string
	Client         netip.Addr // as the relay sees it
	Heads          [][]byte   // each as it was sent
	Sent, Answered time.Time  // when it really left, not when it was due
	Code           int        // zero if no answer came
	RetryAfter     bool       // the answer had that header
	Answer         Answer
	// Follows says which heads' outcomes to keep; nil keeps all. Evidence is always kept.
	Follows func(head []byte) bool
	Audited bool // keep the proofs
}

// tally remembers what a Writer has already said.
type tally struct {
	outcomes  map[outcomeKey][]string // the relays
	shapes    map[Shape]bool
	visitors  map[string]*visitors
	overheard map[overheard]bool
	refusals  map[[2]string]int // by origin and reason
	told      map[Told]bool
	crowds    int       // relays that have had one
	crowded   time.Time // when those became enough
}

type outcomeKey struct {
	head           Ref
	status, reason string
	overBudget     bool
}

type overheard struct {
	relay string
	via   Via
	head  Ref
}

type visitors struct {
	ever   map[uint64]bool // nil once the relay is busy
	recent Visits
}

func newTally() tally {
	return tally{refusals: map[[2]string]int{}, told: map[Told]bool{},
		outcomes: map[outcomeKey][]string{}, shapes: map[Shape]bool{}, visitors: map[string]*visitors{}, overheard: map[overheard]bool{},
	}
}

// HandIn records a hand-in and its answer. Call it for every attempt.
func (w *Writer) HandIn(h HandIn) {
	got := h.Answer
	shape := h.shape(got)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queued.HandIns++
	if h.Code != 0 && !w.tally.shapes[shape] {
		w.tally.shapes[shape] = true
		w.queued.Shapes = append(w.queued.Shapes, shape)
	}
	mayCount := false
	for i, head := range h.Heads {
		var result Result
		if shape.Complete {
			result = got.Heads[i]
		}
		if h.Follows == nil || h.Follows(head) || w.isRareRefusal(head, result) {
			w.outcome(&h, w.intern(head), result)
		}
		if h.Audited && result.Proof != nil && result.Reason != HeadRate {
			w.link(h.Relay, head, result.Proof, got.Pollen)
		}
		w.tell(h.Relay, head, result.Evidence)
		mayCount = mayCount || result.Status != Refused || result.Reason == HeadRate
	}
	if mayCount && (w.tally.crowds < enoughCrowds || h.Sent.Before(w.tally.crowded)) {
		w.visit(&h)
	}
}

// Collected records an answer to a ticket: its evidence, and if it is audited its proofs.
func (w *Writer) Collected(relay string, heads [][]byte, results []Result, audited bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(results) != len(heads) {
		w.queued.Shapes = append(w.queued.Shapes, Shape{Relay: relay, Code: 200})
		return
	}
	for i, result := range results {
		if audited && result.State == "consistent" {
			w.link(relay, heads[i], result.Proof, []string{result.Common})
		}
		if result.State == "conflicting" && result.Evidence == nil {
			result.Evidence = []byte("null") // which the checker finds false
		}
		w.tell(relay, heads[i], result.Evidence)
	}
}

func (w *Writer) tell(relay string, head, evidence []byte) {
	if evidence == nil {
		return
	}
	if told := (Told{relay, w.intern(head), w.intern(evidence)}); !w.tally.told[told] {
		w.tally.told[told] = true
		w.queued.Told = append(w.queued.Told, told)
	}
}

// isRareRefusal makes sure that a wrong refusal is in the record, whichever head it meets.
func (w *Writer) isRareRefusal(head []byte, result Result) bool {
	if result.Status != Refused {
		return false
	}
	origin, _, _ := strings.Cut(string(head), "\n")
	key := [2]string{origin, result.Reason}
	w.tally.refusals[key]++
	return w.tally.refusals[key] <= maxRefusals
}

func (h *HandIn) shape(got Answer) Shape {
	size := 0
	for _, head := range h.Heads {
		size += len(head)
	}
	s := Shape{
		Relay: h.Relay, Code: h.Code, RetryAfter: h.RetryAfter, Error: got.Error != "",
		Complete:  len(got.Heads) == len(h.Heads),
		OverLimit: len(h.Heads) > 256 || size > 1<<20, EmptyHandIn: size == 0,
	}
	for _, result := range got.Heads {
		s.AnyRetry = s.AnyRetry || result.Status == Retry
		s.AnyRefused = s.AnyRefused || result.Status == Refused
		s.Complete = s.Complete && (result.Status == Durable || result.Status == Retry || result.Status == Refused)
	}
	return s
}

func (w *Writer) outcome(h *HandIn, head Ref, result Result) {
	key := outcomeKey{head, result.Status, result.Reason, result.OverBudget}
	relays := w.tally.outcomes[key]
	if len(relays) >= MaxRelays || slices.Contains(relays, h.Relay) {
		return
	}
	w.tally.outcomes[key] = append(relays, h.Relay)
	w.queued.Outcomes = append(w.queued.Outcomes, Outcome{
		Relay: h.Relay, Head: head, Sent: h.Sent, Answered: h.Answered, Status: result.Status, Reason: result.Reason, OverBudget: result.OverBudget,
		Common: w.intern([]byte(result.Common)), Proof: w.internProof(result.Proof),
	})
}

func (w *Writer) internProof(proof []string) Ref { return w.intern([]byte(strings.Join(proof, " "))) }

func (w *Writer) link(relay string, head []byte, proof, pollen []string) {
	link := Link{Relay: relay, Head: w.intern(head), Proof: w.internProof(proof)}
	origin, _, _ := strings.Cut(string(head), "\n")
	if i := slices.IndexFunc(pollen, func(note string) bool { return strings.HasPrefix(note, origin+"\n") }); i >= 0 {
		link.Pollen = w.intern([]byte(pollen[i]))
	}
	w.queued.Links = append(w.queued.Links, link)
}

func (w *Writer) visit(h *HandIn) {
	v := w.tally.visitors[h.Relay]
	if v == nil {
		v = &visitors{ever: map[uint64]bool{}}
		w.tally.visitors[h.Relay] = v
	}
	if v.ever == nil {
		return
	}
	if len(v.recent.Clients) > 0 && h.Sent.Sub(v.recent.From).Abs() > visitSpan {
		w.queued.Visits = append(w.queued.Visits, v.take())
	}
	if len(v.recent.Clients) == 0 || h.Sent.Before(v.recent.From) {
		v.recent.Relay, v.recent.From = h.Relay, h.Sent
	}
	v.recent.To = slices.MaxFunc([]time.Time{v.recent.To, h.Sent, h.Answered}, time.Time.Compare)
	client := clientOf(h.Client)
	if !slices.Contains(v.recent.Clients, client) {
		v.recent.Clients = append(v.recent.Clients, client)
	}
	if !v.ever[client] && len(v.ever) == crowdSize-1 && w.tally.crowds < enoughCrowds {
		w.tally.crowds, w.tally.crowded = w.tally.crowds+1, h.Sent
	}
	if v.ever[client] = true; len(v.ever) >= BusyAfter {
		v.ever, v.recent.Busy = nil, true
	}
}

func (v *visitors) take() Visits {
	taken := v.recent
	v.recent = Visits{}
	slices.Sort(taken.Clients) // compresses better
	return taken
}

func (t *tally) takeVisits() (taken []Visits) {
	for v := range maps.Values(t.visitors) {
		if len(v.recent.Clients) > 0 {
			taken = append(taken, v.take())
		}
	}
	return taken
}

// clientOf gives all addresses of one client the same number.
func clientOf(addr netip.Addr) uint64 {
	raw := addr.As16()
	if addr.Unmap().Is4() {
		return uint64(binary.BigEndian.Uint32(raw[12:]))
	}
	return 1<<48 | binary.BigEndian.Uint64(raw[:8])>>16
}
