package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// ErrChanged ends a pull from a peer that has restarted meanwhile, or let the shard go.
var ErrChanged = errors.New("the peer may no longer have what it said")

// Pull is one comparison with one peer, and the fetching of what differs. Send each request of
// Next, and give its reply to Take or call Fail. Make one at a time for each peer.
type Pull struct {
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
}

// Pull begins a comparison.
func (r *Replica) Pull(peer string) *Pull {
	r.pulls++
	p := &Pull{r: r, peer: peer, number: r.pulls, known: r.told[peer]}
	for shard := range r.shards {
		if slices.Contains(r.peersOf(byte(shard)), peer) {
			p.unasked = append(p.unasked, byte(shard))
		}
	}
	return p
}

// Next returns the request to send, or false when the pull is over.
func (p *Pull) Next() (Request, bool) {
	if len(p.unasked) > 0 {
		return Request{Compare: &Compare{p.unasked, summariesDigest(p.known)}}, true
	}
	// Two peers would bring the same pages. The next pull looks again.
	for len(p.differ) > 0 && p.shard().filler != nil && p.shard().filler != p {
		p.differ = p.differ[1:]
	}
	if len(p.differ) == 0 {
		return Request{}, false
	}
	span := &p.differ[0].span
	if span.Buckets == nil {
		return Request{Detail: new(span.Shard)}, true
	}
	var have []Digest
	span.To = nil
	p.r.scan(*span, func(key, value []byte) bool {
		if len(have) == p.r.maxHave {
			span.To = slices.Clone(key)
			return false
		}
		have = append(have, recordDigest(key, value))
		return true
	})
	return Request{Fetch: &Fetch{*span, have}}, true
}

func (p *Pull) shard() *shard { return &p.r.shards[p.differ[0].span.Shard] }

// Take handles a reply, with what [Verify] made of its records. An error ends the pull. Any but ErrChanged proves that the peer lies.
func (p *Pull) Take(reply Reply, records Verified) (err error) {
	switch {
	case len(p.unasked) > 0:
		err = p.takeSummaries(reply)
	case reply.Life != p.differ[0].summary.Life:
		p.end()
		return ErrChanged
	case p.differ[0].span.Buckets == nil:
		err = p.takeBuckets(reply.Buckets)
	default:
		err = p.takePage(records)
	}
	if err != nil {
		p.Fail()
	}
	p.r.saveMark()
	return err
}

// Fail ends a pull from a peer that has been silent for so long that nobody should wait for it.
func (p *Pull) Fail() {
	p.end()
	for shard := range p.r.shards {
		if p.r.shards[shard].standing[p.peer] == awaited {
			p.note(byte(shard), silent)
		}
	}
	p.r.saveMark()
}

func (p *Pull) end() {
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
	if p.r.told[p.peer] = summaries; reply.Serial != p.r.edition.Serial {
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
	switch {
	case !p.r.holds(shard):
		p.confirm(shard, theirs)
	case theirs.Digest == Digest{}:
		delete(s.guests, p.peer)
		p.hear(shard, theirs)
	case theirs.Digest == s.took[p.peer] || theirs.Digest == p.r.digest(shard):
		p.hear(shard, theirs)
	default:
		if s.standing[p.peer] == silent {
			p.note(shard, awaited)
		}
		p.differ = append(p.differ, difference{summary: theirs, span: Span{Shard: shard}})
	}
}

func (p *Pull) takeBuckets(theirs []Digest) error {
	if len(theirs) != buckets {
		return fmt.Errorf("%w: %d buckets", ErrMalformed, len(theirs))
	}
	span := &p.differ[0].span
	p.r.digest(span.Shard)
	for bucket, own := range p.shard().buckets {
		if theirs[bucket] != own && theirs[bucket] != (Digest{}) {
			span.Buckets = append(span.Buckets, byte(bucket))
		}
	}
	if span.Buckets == nil {
		p.finishShard()
	}
	return nil
}

func (p *Pull) takePage(page Verified) error {
	d, size := &p.differ[0], 0
	var last []byte
	for i, record := range page.records {
		if !d.span.has(record.Key) || bytes.Compare(record.Key, last) <= 0 {
			return fmt.Errorf("%w: a record is out of order, or was not asked for", ErrMalformed)
		}
		if err := page.errs[i]; err != nil && !errors.Is(err, ErrNotYet) {
			return err
		}
		last, size = record.Key, size+len(record.Key)+len(record.Value)
	}
	errs, gained := p.r.put(page)
	whole := errors.Join(errs...) == nil
	d.lacking = d.lacking || !whole
	p.stopFilling()
	switch {
	case size >= p.r.pageBytes:
		d.span.From = append(slices.Clone(last), 0)
		// Only a full page of sound records earns this, so a liar cannot keep the others out by stalling.
		if gained && whole && p.shard().filler == nil {
			p.shard().filler = p
		}
	case d.span.To != nil:
		d.span.From = d.span.To
	default:
		p.finishShard()
	}
	return nil
}

func (p *Pull) finishShard() {
	if d := p.differ[0]; !d.lacking {
		p.hear(d.span.Shard, d.summary)
	}
	p.differ = p.differ[1:]
}
