package record

import (
	"encoding/binary"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// Nearly all hand-ins repeat a few heads, so these bounds keep a record small
// however many there are.
const (
	// MaxRelays is how many relays a Writer lists for one head, status and reason.
	MaxRelays = 8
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
	// Body is the answer. A caller that has parsed it may give Results instead.
	Body    []byte
	Results []Result
}

type answer struct {
	Heads  []Result `json:"heads"`
	Pollen []string `json:"pollen"`
	Error  string   `json:"error"`
}

// tally remembers what a Writer has already said.
type tally struct {
	outcomes  map[outcomeKey][]string // the relays
	shapes    map[Shape]bool
	visitors  map[string]*visitors
	overheard map[overheard]bool
	crowds    int       // relays that have had one
	crowded   time.Time // when those became enough
}

type outcomeKey struct {
	head           Ref
	status, reason string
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
	return tally{outcomes: map[outcomeKey][]string{}, shapes: map[Shape]bool{}, visitors: map[string]*visitors{}, overheard: map[overheard]bool{}}
}

// HandIn records a hand-in and its answer. Call it for every attempt.
func (w *Writer) HandIn(h HandIn) {
	got := h.parse()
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
		w.outcome(&h, w.intern(head), result)
		if result.Proof != nil && result.Reason != HeadRate {
			w.link(h.Relay, head, result.Proof, got.Pollen)
		}
		mayCount = mayCount || result.Status != Refused || result.Reason == HeadRate
	}
	if mayCount && (w.tally.crowds < enoughCrowds || h.Sent.Before(w.tally.crowded)) {
		w.visit(&h)
	}
}

var allDurable = slices.Repeat([]Result{{Status: Durable}}, 256)

func (h *HandIn) parse() answer {
	if h.Body == nil {
		// The caller read the body, so take its word that an error had a cause.
		return answer{Heads: h.Results, Error: "not recorded"}
	}
	if n := len(h.Heads); n <= len(allDurable) && saysAllDurable(h.Body, n) {
		return answer{Heads: allDurable[:n]}
	}
	var got answer
	if json.Unmarshal(h.Body, &got) != nil {
		return answer{}
	}
	return got
}

// saysAllDurable recognises the usual answer, which is too frequent to decode.
func saysAllDurable(body []byte, heads int) bool {
	const opening, next = `{"heads":[{"status":"durable"}`, `,{"status":"durable"}`
	for i := range heads {
		want := next
		if i == 0 {
			want = opening
		}
		if len(body) < len(want) || string(body[:len(want)]) != want {
			return false
		}
		body = body[len(want):]
	}
	return heads > 0 && (string(body) == "]}" || string(body) == "]}\n")
}

func (h *HandIn) shape(got answer) Shape {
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
	key := outcomeKey{head, result.Status, result.Reason}
	relays := w.tally.outcomes[key]
	if len(relays) >= MaxRelays || slices.Contains(relays, h.Relay) {
		return
	}
	w.tally.outcomes[key] = append(relays, h.Relay)
	w.queued.Outcomes = append(w.queued.Outcomes, Outcome{
		Relay: h.Relay, Head: head, Sent: h.Sent, Answered: h.Answered, Status: result.Status, Reason: result.Reason,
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
