package flow

import "slices"

const (
	// A head is drawn again once it has waited leastWait beats, and lagsOfWait times the usual lag.
	leastWait, lagsOfWait = 4, 2
	// The usual lag leaves out the slowest link in this many. More would let a liar that is
	// generous with credit collect the heads of slower, honest links, and learn their relay.
	slowestIn = 5
)

// link is the sending end of one stream.
type link[Head, Receipt any] struct {
	name        string
	line        []*Job[Head, Receipt]
	sent, limit uint64
	grantedAt   int
	unanswered  map[uint64]wayBack[Receipt]
}

// send takes the heads that have credit. It forgets an offer that so many later ones have followed.
func (l *link[Head, Receipt]) send(order func(a, b Head) int, remembered uint64) (jobs []*Job[Head, Receipt]) {
	for len(l.line) > 0 && l.sent+uint64(len(jobs)) < l.limit {
		if job := shift(&l.line); !job.from.closed {
			jobs = append(jobs, job)
		}
	}
	slices.SortFunc(jobs, func(a, b *Job[Head, Receipt]) int { return order(a.Head, b.Head) })
	for _, job := range jobs {
		delete(l.unanswered, l.sent-remembered)
		l.unanswered[l.sent] = job.wayBack
		l.sent++
	}
	return jobs
}

// lag is how many beats the link has kept heads waiting, or would have.
func (l *link[Head, Receipt]) lag(now int) int {
	switch {
	case l.sent < l.limit:
		return 0
	case len(l.line) == 0:
		return now - l.grantedAt
	}
	return now - min(l.grantedAt, l.line[0].drawnAt)
}

// longestWait judges links only against each other, so a node's own slowness, or the whole
// road's, is no peer's failure.
func longestWait[Head, Receipt any](links []*link[Head, Receipt], now int) int {
	lags := make([]int, len(links))
	for i, l := range links {
		lags[i] = l.lag(now)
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
