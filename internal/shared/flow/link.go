package flow

import (
	"cmp"
	"slices"
)

const (
	// A head is drawn again once it has waited leastWait beats, and lagsOfWait times the usual lag.
	leastWait, lagsOfWait = 4, 2
	// The usual lag leaves out the slowest link in this many. More would let a liar that is
	// generous with credit collect the heads of slower, honest links, and learn their relay.
	slowestIn = 5
	// A wait of fewRounds is not worth a search of the line.
	fewRounds = 2 * wholeRound
)

// link is the sending end of one stream.
type link[Head any] struct {
	name string
	// line has each sender's heads in rounds, one in each. round is that of the last head sent, and latest of each sender's last in line.
	line        []*Job[Head]
	round       uint64
	latest      map[string]uint64
	unsorted    bool
	sent, limit uint64
	grantedAt   int
	unanswered  map[uint64]wayBack
	// No offer before oldest is unanswered.
	oldest uint64
}

// join lets a light sender's heads pass a flood. One that has not used its last turn goes first.
func (l *link[Head]) join(job *Job[Head], sameLog func(a, b Head) bool) {
	if len(l.line) == 0 {
		clear(l.latest)
	}
	if job.round > 0 {
		job.round += l.round
	} else {
		job.round = max(l.round-min(l.round, wholeRound), l.latest[job.From()]) + job.stride
	}
	l.unsorted = l.unsorted || len(l.line) > 0 && job.round < l.line[len(l.line)-1].round
	l.line, l.latest[job.From()] = append(l.line, job), max(l.latest[job.From()], job.round)
	if sameLog != nil && job.round > l.round+fewRounds {
		l.advanceIfOnlyOfItsLog(job, sameLog)
	}
}

// leave takes the first head out. It keeps its distance from the front, or each new draw would send it to the back.
func (l *link[Head]) leave() *Job[Head] {
	job := shift(&l.line)
	job.round = max(job.round, l.round+1) - l.round
	return job
}

// advanceIfOnlyOfItsLog gives the newest job its sender's next turn. The sender gains none.
func (l *link[Head]) advanceIfOnlyOfItsLog(job *Job[Head], sameLog func(a, b Head) bool) {
	earlier := slices.Backward(l.line[:len(l.line)-1])
	for _, other := range earlier {
		if other.from == job.from && sameLog(other.Head, job.Head) {
			return
		}
	}
	for _, other := range earlier {
		if other.from == job.from && other.round < job.round {
			other.round, job.round, l.unsorted = job.round, other.round, true
		}
	}
}

// send takes the heads that have credit and fit the frame. It reports the oldest offers lost beyond those remembered.
func (l *link[Head]) send(options *Options[Head], remembered int) (heads []Head) {
	if l.unsorted {
		slices.SortStableFunc(l.line, func(a, b *Job[Head]) int { return cmp.Compare(a.round, b.round) })
		l.unsorted = false
	}
	var jobs []*Job[Head]
	for len(l.line) > 0 && l.sent+uint64(len(jobs)) < l.limit && options.Fits(l.name, Up, l.line[0].bytes) {
		if job := shift(&l.line); !job.dropIfOrphaned() {
			jobs, l.round = append(jobs, job), max(l.round, job.round)
		}
	}
	slices.SortFunc(jobs, func(a, b *Job[Head]) int { return options.Order(a.Head, b.Head) })
	for _, job := range jobs {
		job.Release()
		heads, l.unanswered[l.sent] = append(heads, job.Head), job.wayBack
		l.sent++
	}
	for ; len(l.unanswered) > remembered; l.oldest++ {
		l.end(Result{Offer: l.oldest})
	}
	return heads
}

// end passes over the result of an offer that is not open.
func (l *link[Head]) end(result Result) {
	if back, open := l.unanswered[result.Offer]; open && result.Interim {
		back.reassure(result.Receipt)
		l.unanswered[result.Offer] = back
	} else if open {
		delete(l.unanswered, result.Offer)
		back.answer(result.Receipt)
	}
}

// lag is how many beats the link has kept heads waiting, or would have.
func (l *link[Head]) lag(now int) int {
	since := now
	if l.sent == l.limit {
		since = l.grantedAt
	}
	if len(l.line) > 0 {
		since = min(since, l.line[0].drawnAt)
	}
	return now - since
}

// longestWait judges links only against each other, so a node's own slowness, or the whole
// road's, is no peer's failure.
func longestWait[Head any](links []*link[Head], now int) int {
	lags := make([]int, 0, len(links))
	for _, l := range links {
		if l.limit > 0 { // One that has never answered says nothing of the road.
			lags = append(lags, l.lag(now))
		}
	}
	if len(lags) == 0 {
		return leastWait
	}
	slices.Sort(lags)
	slowest := (len(lags) + slowestIn - 1) / slowestIn
	return leastWait + lagsOfWait*lags[max(len(lags)-1-slowest, 0)]
}

func shift[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
