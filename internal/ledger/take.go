package ledger

import (
	"errors"
	"fmt"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/fold"
	"keelstone.example/treepollen/internal/judge"
	"keelstone.example/treepollen/internal/mirror"
)

const (
	// newsAge is up to when an entry that came by sweep still goes out live.
	newsAge = 10 * time.Minute
	// A peer may pass on this many entries a log and hour that their publisher's
	// quota does not pay for. Otherwise a relay could bury a head by putting its
	// own stamp on it, and then overspending.
	excessQuota = 4
	// And this many whose publisher has left the directory or changed its key.
	unstampedQuota = 16
)

var errWrongKey = errors.New("an entry is not what its key says")

// intake gathers what is worth keeping of one delivery.
type intake struct {
	*Ledger
	feed.Delivery
	directory *directory.Directory
	now       time.Time

	heads    []judge.Public
	evidence []evidence.Evidence
	links    []mirror.Link
	entries  []feed.Addition
}

// take verifies a peer's entries. One forgery voids the whole delivery.
func (l *Ledger) take(d feed.Delivery) error {
	in := intake{Ledger: l, Delivery: d, directory: l.env.Directory.Get(), now: clock.Now()}
	for _, e := range d.Entries {
		log, known := in.directory.Logs().ByID(entry.LogOf(e.Key))
		if !known {
			continue
		}
		var err error
		switch e.Key[0] {
		case entry.KindHead, entry.KindLink:
			err = in.takeStamped(log, e)
		case entry.KindEvidence:
			err = in.takeEvidence(e)
		}
		if err != nil && !entry.LacksKey(err) {
			return fmt.Errorf("an entry for %s: %w", log.Origin, err)
		}
	}
	l.Judge.Hold(in.heads)
	l.Judge.KeepEvidence(in.evidence)
	l.Feed.Append(in.entries)
	for _, link := range in.links {
		l.Judge.UseLink(link)
	}
	return nil
}

func (in *intake) takeEvidence(e feed.Entry) error {
	if !in.Judge.HasRoomForEvidence(entry.LogOf(e.Key)) {
		return nil
	}
	piece, err := evidence.Parse(in.directory.Logs(), e.Body)
	if err != nil {
		return err
	}
	if entry.EvidenceKey(piece.Heads()[0]) != e.Key {
		return errWrongKey
	}
	in.evidence = append(in.evidence, piece)
	return nil
}

func (in *intake) takeStamped(log *head.Log, e feed.Entry) error {
	stamped, err := entry.Decode(e.Body)
	if err != nil {
		return err
	}
	// A replay past every quota costs no signature check.
	account, limit := in.payer(log, stamped.Stamp, true)
	if !in.accounts.Has(account, limit) {
		in.metrics.skipped.Inc()
		return nil
	}
	h, err := in.directory.Logs().Open(stamped.Checkpoint)
	if err != nil {
		return err
	}
	publisher, genuine := in.directory.Node(stamped.Stamp.Publisher)
	if genuine = genuine && stamped.Stamp.Verify(publisher.Key, e.Key); !genuine {
		account, limit = in.payer(log, stamped.Stamp, false)
		stamped.Stamp = entry.Stamp{Hour: stamped.Stamp.Hour}
	}
	stamped.Checkpoint = h.Bytes()
	if genuine && stamped.Stamp.Hour > 0 {
		// The time is the peer's word. Too early a one would get the head folded, and never counted.
		e.Time = max(e.Time, min(stamped.Stamp.Hour, entry.HourOf(in.now))*3600)
	}
	if in.Live || e.Time > in.now.Unix() {
		e.Time = in.now.Unix()
	}
	age := in.now.Sub(time.Unix(e.Time, 0))
	addition := feed.Addition{Entry: feed.Entry{Key: e.Key, Time: e.Time, Body: stamped.Encode()}, Live: age < newsAge}

	if e.Key[0] == entry.KindLink {
		link, err := linkOf(e.Key, stamped.Link, h)
		current := stamped.Stamp.Hour >= entry.HourOf(in.now.Add(-fold.LinkLife))
		if err == nil && genuine && publisher.Role == directory.Auditor && current && in.accounts.Take(account, limit) {
			in.links, in.entries = append(in.links, link), append(in.entries, addition)
		}
		return err
	}
	if entry.HeadKey(h) != e.Key || stamped.Link != nil {
		return errWrongKey
	}
	needless := age > in.directory.Timing().Window || in.Budget.Standing(h).FarOver
	if needless && in.Judge.Covered(h) || !in.accounts.Take(account, limit) {
		in.metrics.skipped.Inc()
		return nil
	}
	in.heads = append(in.heads, judge.Public{Head: h, Addition: addition})
	return nil
}

func linkOf(key feed.Key, proof *entry.Link, to head.Head) (mirror.Link, error) {
	if proof == nil {
		return mirror.Link{}, errWrongKey
	}
	link := mirror.Link{From: head.Tree{N: proof.Size, Hash: proof.Root}, To: to, Proof: proof.Proof}
	if entry.LinkKey(link.From, to) != key {
		return link, errWrongKey
	}
	return link, link.Check()
}

func accountOf(stamp entry.Stamp, log head.LogID) budget.Account {
	return budget.Account{Node: stamp.Publisher, Log: log, Hour: stamp.Hour, Lane: budget.LaneOf(stamp.Old)}
}

// payer picks the account that an entry is counted against, and its limit.
func (in *intake) payer(log *head.Log, stamp entry.Stamp, genuine bool) (budget.Account, int) {
	// A publisher picks its own hour. Only those that this node may have missed
	// count, or each made-up hour would bring a new quota.
	first := max(entry.HourOf(in.Since), entry.HourOf(in.now.Add(-in.directory.Timing().Window))) - 1
	if now := entry.HourOf(in.now); stamp.Hour < first || stamp.Hour > now+1 {
		stamp.Hour = now
	}
	account := accountOf(stamp, log.ID())
	publisher, listed := in.directory.Node(stamp.Publisher)
	if !listed || !genuine {
		account.Node, account.Lane = in.From, budget.LaneUnstamped
		return account, unstampedQuota
	}
	// The margin covers a publisher that lost its count, or has another directory.
	limit := budget.Quota(in.directory, publisher.Role, log) * 3 / 2
	if in.role == directory.Auditor && in.From != publisher.Name && !in.accounts.Has(account, limit) {
		account.Node, account.Lane = in.From, budget.LaneExcess
		return account, excessQuota
	}
	return account, limit
}
