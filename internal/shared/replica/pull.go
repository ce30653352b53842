package replica

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// ErrChanged ends a pull from a peer that has restarted meanwhile, or let the shard go.
var ErrChanged = errors.New("the peer may no longer have what it said")

// A relay may send so many pages of a span in a row that gain nothing. An honest one has then passed over a gigabyte.
const maxBarren = 1024

var (
	errBarren = fmt.Errorf("%w: its pages bring nothing", ErrChanged)
	errPutOff = fmt.Errorf("%w: the rest of its shard comes first", ErrNotYet)
)

// Pull is one comparison with one peer, and the fetching of what differs. Send each request of
// Next, and give its reply to Take or call Fail. Make one at a time for each peer.
type Pull struct {
	// Yielded is set if a shard was left to another peer for now, so that the next pull must look again.
	Yielded bool

	r      *Replica
	peer   string
	number uint64

	unasked []byte       // shards, until they are compared
	known   []Summary    // what the peer said last time
	differ  []difference // the first is being fetched
}

type difference struct {
	summary Summary
	span    Span // what is left; it has no buckets until the peer has given their digests
	lacking bool // some record could not be taken yet
	barren  int  // pages since one gained anything
	// putOff is set once a record was left for the last pass, and isLast during that.
	putOff, isLast bool
}

// Pull begins a comparison.
func (r *Replica) Pull(peer string) *Pull {
	r.pulls++
	p := &Pull{r: r, peer: peer, number: r.pulls, known: r.told[peer]}
	for shard := range r.shards {
		if s := &r.shards[shard]; s.guests[peer] || slices.Contains(s.circle, peer) || slices.Contains(r.awaitedBy(byte(shard)), peer) {
			p.unasked = append(p.unasked, byte(shard))
		}
	}
	return p
}

// Left is about how many records the shards that are not ready have yet to get.
func (r *Replica) Left() (left int64) {
	for i := range r.shards {
		if s := &r.shards[i]; s.offered > s.whole.count && r.isPlaced(byte(i)) && !r.Ready(byte(i)) {
			left += int64(s.offered - s.whole.count)
		}
	}
	return left
}

// Next returns the request to send, or false when the pull is over.
func (p *Pull) Next() (Request, bool) {
	if len(p.unasked) > 0 {
		leaving := slices.ContainsFunc(p.unasked, func(shard byte) bool { return !p.r.isPlaced(shard) })
		return Request{Compare: &Compare{p.unasked, summariesDigest(p.known), leaving}}, true
	}
	for len(p.differ) > 0 {
		if d := p.differ[0]; d.summary.Digest == p.r.digest(d.span.Shard) {
			p.finishShard()
			p.r.saveMark()
		} else if p.mustYield() {
			p.stopFilling()
			p.differ, p.Yielded = p.differ[1:], true
		} else {
			break
		}
	}
	if len(p.differ) == 0 {
		return Request{}, false
	}
	span := &p.differ[0].span
	if span.Buckets == nil {
		// The digests of a few records cost less than a round trip for those of the buckets.
		if p.shard().whole.count > p.r.fewRecords {
			return Request{Detail: new(span.Shard)}, true
		}
		for bucket := range buckets {
			span.Buckets = append(span.Buckets, byte(bucket))
		}
	}
	span.To = nil
	f := Fetch{Span: *span}
	if p.differ[0].isLast {
		f.LongFloor = math.MaxInt64
	}
	f.Have, span.To = p.r.digestsIn(f)
	f.Span, f.Floor = *span, p.r.floor
	return Request{Fetch: &f}, true
}

// Forgo has the fetch that Next has just returned leave out all that any floor can. The shard counts as lacking those records.
func (p *Pull) Forgo(f *Fetch) {
	f.Floor, p.differ[0].lacking = math.MaxInt64, true
}

// Split deals the shards that are left among at most n pulls, which can go on side by side.
func (p *Pull) Split(n int) (parts []*Pull) {
	for differ := range slices.Chunk(p.differ, max((len(p.differ)+n-1)/n, 1)) {
		parts = append(parts, &Pull{r: p.r, peer: p.peer, number: p.number, differ: differ})
	}
	p.differ = nil
	return parts
}

// mustYield keeps two peers from bringing the same pages. An auditor hears auditors first, since their word needs no further check.
func (p *Pull) mustYield() bool {
	s, auditors := p.shard(), p.r.edition.Auditors
	return s.filler != nil && s.filler != p || !s.complete && auditors[p.r.config.Self] && !auditors[p.peer] &&
		slices.ContainsFunc(s.circle, func(name string) bool { return auditors[name] && s.standing[name] == awaited })
}

func (p *Pull) shard() *shard { return &p.r.shards[p.differ[0].span.Shard] }

// Take handles a reply, with an offer for each of its records. An error ends the pull. Any but ErrChanged proves that the peer lies.
func (p *Pull) Take(reply Reply, offers []Offer) (err error) {
	switch {
	case len(p.unasked) > 0:
		err = p.takeSummaries(reply)
	case reply.Life != p.differ[0].summary.Life:
		p.End()
		return ErrChanged
	case p.differ[0].span.Buckets == nil:
		p.takeBuckets(reply.Buckets)
	default:
		err = p.takePage(offers, reply.Next)
	}
	if err != nil {
		p.Fail()
	}
	p.r.saveMark()
	return err
}

// Fail ends a pull from a peer that has been silent for so long that nobody should wait for it.
func (p *Pull) Fail() {
	p.End()
	for shard := range p.r.shards {
		s := &p.r.shards[shard]
		if delete(s.guests, p.peer); s.leaving.refusals != nil {
			s.leaving.refusals[p.peer]++
		}
		if s.standing[p.peer] == awaited {
			p.note(byte(shard), silent)
		}
	}
	p.r.saveMark()
}

// End gives a pull up.
func (p *Pull) End() {
	if len(p.differ) > 0 {
		p.stopFilling()
	}
	p.unasked, p.differ = nil, nil
}

func (p *Pull) stopFilling() {
	if p.shard().filler == p {
		p.shard().filler = nil
	}
}

func (p *Pull) takeSummaries(reply Reply) error {
	summaries := reply.Summaries
	if len(summaries) == 0 {
		summaries = p.known
	}
	if len(summaries) != len(p.unasked) {
		return fmt.Errorf("%w: %d summaries of %d shards", ErrMalformed, len(summaries), len(p.unasked))
	}
	if p.r.told[p.peer] = summaries; reply.Edition != p.r.edition.ID {
		p.number = 0 // Its records count, but its word is about other holders.
	}
	for i, shard := range p.unasked {
		p.takeSummary(shard, summaries[i])
	}
	// Each peer starts at another shard, so that all are read at once.
	turn := int(digestOf([]byte(p.peer))[0]) % max(len(p.differ), 1)
	p.unasked, p.differ = nil, slices.Concat(p.differ[turn:], p.differ[:turn])
	return nil
}

func (p *Pull) takeSummary(shard byte, theirs Summary) {
	s := &p.r.shards[shard]
	s.offered = max(s.offered, min(theirs.Records, math.MaxUint32))
	switch {
	case !p.r.holds(shard):
		p.confirm(shard, theirs)
	case theirs.Digest == Digest{} || theirs.Digest == s.took[p.peer] || theirs.Digest == p.r.digest(shard):
		p.hear(shard, theirs, true)
	default:
		if s.standing[p.peer] == silent {
			p.note(shard, awaited)
		}
		p.differ = append(p.differ, difference{summary: theirs, span: Span{Shard: shard}})
	}
}

func (p *Pull) takeBuckets(theirs map[byte]Digest) {
	span := &p.differ[0].span
	for _, bucket := range slices.Sorted(maps.Keys(theirs)) {
		if theirs[bucket] != p.shard().bucket(bucket) && theirs[bucket] != (Digest{}) {
			span.Buckets = append(span.Buckets, bucket)
		}
	}
	if span.Buckets == nil {
		p.finishShard()
	}
}

func (p *Pull) takePage(page []Offer, next []byte) error {
	d := &p.differ[0]
	if len(next) > 0 && (!d.span.has(next) || bytes.Equal(next, d.span.From)) {
		return fmt.Errorf("%w: a page leads nowhere", ErrMalformed)
	}
	for _, o := range page {
		if !d.span.has(o.Key) {
			return fmt.Errorf("%w: a record was not asked for", ErrMalformed)
		}
		if o.Err != nil && !errors.Is(o.Err, ErrNotYet) {
			return o.Err
		}
	}
	for i, o := range page {
		if o.Last && o.Err == nil && !d.isLast {
			page[i].Err, d.putOff = errPutOff, true
		}
	}
	p.r.put(page, true)
	gained := 0
	for _, o := range page {
		if d.lacking = d.lacking || o.Err != nil && !errors.Is(o.Err, errPutOff); o.Gained {
			gained += len(o.Key) + len(o.Value)
		}
	}
	if d.barren++; gained > 0 || len(next) == 0 {
		d.barren = 0
	}
	p.stopFilling()
	switch {
	case d.barren > maxBarren && !p.r.edition.Auditors[p.peer]:
		return errBarren
	case len(next) > 0:
		// A relay could keep the others out by stalling.
		if d.span.From = next; p.r.edition.Auditors[p.peer] && 2*gained >= p.r.pageBytes && p.shard().filler == nil {
			p.shard().filler = p
		}
	case d.span.To != nil:
		d.span.From = d.span.To
	case d.putOff && !d.isLast && !d.lacking:
		d.span.From, d.isLast = nil, true
	default:
		p.finishShard()
	}
	return nil
}

func (p *Pull) finishShard() {
	p.stopFilling()
	d := p.differ[0]
	p.hear(d.span.Shard, d.summary, !d.lacking)
	p.differ = p.differ[1:]
}
