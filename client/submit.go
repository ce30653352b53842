package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

// What a relay says about a head.
const (
	Durable = api.Durable // the acknowledgement
	Refused = api.Refused // final, with a reason
	Retry   = api.Retry   // not taken: try later or elsewhere
)

// DefaultTimeout is how long a relay may take before the next one is tried.
const DefaultTimeout = 5 * time.Second

// Relays says where and how to hand heads in. It keeps no state.
type Relays struct {
	URLs    []string      // tried in order
	HTTP    *http.Client  // nil means http.DefaultClient; redirects and cookies are always off
	Timeout time.Duration // for one request, or each part of a long request or answer; zero means DefaultTimeout
	Header  http.Header   // added to every request

	rests *rests // a Client's
}

// Result is the last word of the relays on one head.
type Result struct {
	Status string // Durable, Refused or Retry
	Reason string // why it was refused
	Detail string // the relay's own text, for people: quote it before you print it
	Relay  string // the URL that answered; empty if none did

	OverBudget bool // the log is reported for tagging, so this head may be a tag
	Alleged    bool // the relay says that the head conflicts; only a [Client] verifies that
}

// Submit hands raw checkpoints to the first relay, and those that it does not
// take (it says "retry", fails or stalls) to the next. It asks each relay once,
// and takes its word; a [Client] does not.
//
// There is always one result for each head. The error is nil if none is Retry,
// and otherwise says what went wrong at each relay. An item that cannot travel
// as one head is refused here, so that it does not hold up the others.
func (r Relays) Submit(ctx context.Context, heads [][]byte) ([]Result, error) {
	return r.walk(ctx, heads, nil)
}

// walk offers each relay in turn the heads that are not done yet. In a round it
// asks for pollen, and takes no refusal without a proof.
func (r Relays) walk(ctx context.Context, heads [][]byte, round *round) ([]Result, error) {
	w := walker{relays: r, heads: make([][]byte, len(heads)), round: round, results: make([]Result, len(heads))}
	var open []int
	for i, raw := range heads {
		if w.heads[i] = onePiece(raw); w.heads[i] == nil {
			w.results[i] = Result{Status: Refused, Reason: head.Malformed, Detail: "not one checkpoint of at most 128 KiB"}
		} else {
			open, w.results[i].Status = append(open, i), Retry
		}
	}
	var failures []error
	// Only another relay shows whether it is a relay that drags, or the client's own link. So a slow one's turn ends, and it gets a last one.
	queue := slices.Clone(r.URLs)
	for i := 0; i < len(queue) && len(open) > 0 && ctx.Err() == nil; i++ {
		url, mayYield := queue[i], i < len(r.URLs) && i < len(queue)-1
		var err error
		if open, err = w.visit(ctx, url, open, mayYield); errors.Is(err, errTurnOver) {
			queue = append(queue, url)
		} else if len(open) > 0 {
			failures = append(failures, fmt.Errorf("%s: %w", url, cmp.Or(err, errNotTaken)))
		}
	}
	if !slices.ContainsFunc(open, func(i int) bool { return w.results[i].Status != Durable }) {
		return w.results, nil
	}
	return w.results, cmp.Or(errors.Join(append(failures, ctx.Err())...), errNoRelay)
}

// onePiece returns raw in the form that a relay counts as one head, whatever
// comes before and after it, or nil if there is none.
func onePiece(raw []byte) []byte {
	pieces := slices.Collect(head.Split(raw))
	if len(pieces) != 1 || len(pieces[0]) > head.MaxRawSize || bytes.HasPrefix(pieces[0], []byte("— ")) {
		return nil
	}
	return pieces[0]
}

var (
	errNotTaken = errors.New("the relay did not take every head")
	errTurnOver = errors.New("the relay's turn is over")
	errNoRelay  = errors.New("no relay is configured")
)

type walker struct {
	relays  Relays
	heads   [][]byte
	round   *round // nil for Submit
	results []Result
}

// visit hands the open heads to one relay, and returns those that stay open.
func (w *walker) visit(ctx context.Context, url string, open []int, mayYield bool) ([]int, error) {
	var left []int
	for began := time.Now(); len(open) > 0; {
		if mayYield && time.Since(began)/maxTimeouts > cmp.Or(w.relays.Timeout, DefaultTimeout) {
			return append(left, open...), errTurnOver
		}
		if w.round != nil && len(open) > w.portion(open) {
			w.takeTurns(url, open)
		}
		body, n := w.pack(open)
		answer, err := w.relays.post(ctx, url, body, w.round.query())
		if err == nil {
			if w.mayBeTwo(open[0]) && len(answer.Heads) == 2 {
				answer.Heads = answer.Heads[:1] // The refusal of its start stands for the item.
			}
			err = checkAnswer(answer, n)
		}
		if err != nil {
			return append(left, open...), err
		}
		if w.round != nil {
			w.round.hear(url, open[:n], answer)
		}
		for i, said := range answer.Heads {
			if w.results[open[i]].Status != Durable {
				w.results[open[i]] = Result{
					Status: said.Status, Reason: said.Reason, Detail: said.Detail, Relay: url,
					OverBudget: said.OverBudget || said.Reason == api.HeadRate, Alleged: said.Evidence != nil,
				}
			}
			if !w.done(open[i], said.Status) {
				left = append(left, open[i])
			}
		}
		open = open[n:]
	}
	return left, nil
}

// takeTurns moves the next hand-in to the front of open: heads of every log, and last those of logs
// that this relay does not know. Enough of those make it refuse the client whatever comes after.
func (w *walker) takeTurns(url string, open []int) {
	logOf := func(i int) head.LogID { return w.round.outcomes[i].Head.LogID() }
	next, turn := map[head.LogID]int{}, make([]int, len(w.heads))
	for i, result := range w.results {
		if result.Relay == url && result.Reason == api.UnknownKey {
			next[logOf(i)] = len(w.heads)
		}
	}
	rand.Shuffle(len(open), func(a, b int) { open[a], open[b] = open[b], open[a] })
	for _, i := range open {
		turn[i] = next[logOf(i)]
		next[logOf(i)]++
	}
	slices.SortFunc(open, func(a, b int) int { return turn[a] - turn[b] })
	slices.Sort(open[:w.portion(open)])
}

func (w *walker) done(index int, status string) bool {
	if w.round == nil {
		return status != Retry
	}
	return status == Durable && !w.round.lastChance || w.round.proven(index)
}

// A round hands a backlog in by portions, so that each request and its answer cross a slow link within
// the timeouts. Their size is fixed: one that followed the link or the relay could mark the client.
const portionHeads, portionBytes = 8, 4 << 10

// portion returns how many of the first open heads one hand-in holds.
func (w *walker) portion(open []int) (n int) {
	for size := 0; n < min(len(open), api.MaxHeads); n++ {
		size += len(w.heads[open[n]]) + 1
		if n > 0 && (size > api.MaxBody || w.mayBeTwo(open[n-1]) || w.mayBeTwo(open[n])) || w.round != nil && size > portionBytes && n >= portionHeads {
			break
		}
	}
	return n
}

// mayBeTwo reports whether a relay could count an unverified item as two heads. It then travels alone.
func (w *walker) mayBeTwo(index int) bool { return w.round == nil && head.Tail(w.heads[index]) != nil }

// pack returns a body with the first n open heads.
func (w *walker) pack(open []int) (body []byte, n int) {
	var parts [][]byte
	for _, index := range open[:w.portion(open)] {
		parts = append(parts, w.heads[index])
	}
	return bytes.Join(parts, []byte("\n")), len(parts)
}
