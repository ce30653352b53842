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
	// A node that has not had all of a peer's feed for this long has missed something.
	absence = 10 * time.Minute
	// hourSlack allows for a publisher's clock, and for a feed's delay, at the turn of an hour.
	hourSlack = time.Minute
)

var errWrongKey = errors.New("an entry is not what its key says")

// intake gathers what is worth keeping of one delivery.
type intake struct {
	*Ledger
	feed.Delivery
	directory *directory.Directory
	now       time.Time
	pacer     clock.Pacer

	heads    []judge.Public
	evidence []evidence.Evidence
	links    []mirror.Link
	entries  []feed.Addition
}

// take verifies a peer's entries. One forgery voids the whole delivery.
func (l *Ledger) take(d feed.Delivery) error {
	in := intake{Ledger: l, Delivery: d, directory: l.env.Directory.Get(), now: clock.Now()}
	for _, e := range d.Entries {
		in.pace()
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
		in.pace()
		l.Judge.UseLink(link)
	}
	return nil
}

// pace lets a relay's clients in, unless it has a backlog to get through.
func (in *intake) pace() {
	if in.role == directory.Relay && in.now.Sub(in.Since) <= absence {
		in.pacer.Pace()
	}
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
	publisher, genuine := in.directory.Node(stamped.Stamp.Publisher)
	// A replay past its quota costs no signature check. Its publisher's current heads must still
	// pass: a relay that has counted fewer replays takes them, and calls them settled.
	account, limit := in.quota(publisher, log, budget.LaneOld, stamped.Stamp)
	if genuine && !in.amongAuditors() && in.isOld(e.Key) && !in.accounts.Has(account, limit) {
		in.metrics.skipped.Inc()
		return nil
	}
	h, err := in.directory.Logs().Open(stamped.Checkpoint)
	if err != nil {
		return err
	}
	if genuine = genuine && stamped.Stamp.Verify(publisher.Key, e.Key); !genuine {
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
		// A directory that gives the log another API names its links differently.
		if err == nil && genuine && publisher.Role == directory.Auditor && current && entry.LinkKey(link.From, h) == e.Key {
			in.links, in.entries = append(in.links, link), append(in.entries, addition)
		}
		return err
	}
	if entry.HeadKey(h) != e.Key || stamped.Link != nil {
		return errWrongKey
	}
	needless := age > in.directory.Timing().Window || in.Budget.Standing(h).FarOver
	if needless && in.Judge.Covered(h) || !in.pays(h, stamped.Stamp) {
		in.metrics.skipped.Inc()
		return nil
	}
	if in.Hearsay {
		addition.Marks = feed.Hearsay
	}
	in.heads = append(in.heads, judge.Public{Head: h, Addition: addition})
	return nil
}

func linkOf(key feed.Key, proof *entry.Link, to head.Head) (mirror.Link, error) {
	if proof == nil {
		return mirror.Link{}, errWrongKey
	}
	link := mirror.Link{From: head.Tree{N: proof.Size, Hash: proof.Root}, To: to, Proof: proof.Proof}
	if entry.LogOf(key) != to.LogID() || entry.SizeOf(key) != link.From.N {
		return link, errWrongKey
	}
	return link, link.Check()
}

func (in *intake) fromAuditor() bool {
	peer, _ := in.directory.Node(in.From)
	return peer.Role == directory.Auditor
}

// amongAuditors reports whether no quota may stop the delivery. A relay lets go of a head once one
// auditor has it, and a liar can spend its quota at all the others.
func (in *intake) amongAuditors() bool { return in.role == directory.Auditor && in.fromAuditor() }

// pays charges a head to its publisher, and reports whether the quota had room.
// The stamp is genuine, or has no publisher.
func (in *intake) pays(h head.Head, stamp entry.Stamp) bool {
	publisher, genuine := in.directory.Node(stamp.Publisher)
	if !genuine {
		// The publisher has left, or changed its key. An auditor once checked its stamp.
		return in.fromAuditor()
	}
	account, limit := in.quota(publisher, h.Log(), in.LaneOf(h), stamp)
	return publisher.Role == directory.Auditor || account.Lane == budget.LaneMissed && in.fromAuditor() ||
		in.accounts.TakeFor(account, limit, h.ID()) || in.amongAuditors()
}

// quota picks the account that a stamp is counted against, and its limit. The
// lane is this node's opinion, and the hour is its own unless the stamp's is near
// or was missed: or else each false claim would bring a new quota.
func (in *intake) quota(publisher directory.Node, log *head.Log, lane budget.Lane, stamp entry.Stamp) (budget.Account, int) {
	hour := entry.HourOf(in.now)
	first := max(entry.HourOf(in.Since), entry.HourOf(in.now.Add(-in.directory.Timing().Window)))
	if in.now.Sub(in.Since) > absence && first <= stamp.Hour && stamp.Hour < hour {
		lane, hour = budget.LaneMissed, stamp.Hour
	} else if entry.HourOf(in.now.Add(-hourSlack)) <= stamp.Hour && stamp.Hour <= entry.HourOf(in.now.Add(hourSlack)) {
		hour = stamp.Hour
	}
	account, quota := budget.Quota(in.directory, publisher, log, lane, hour)
	// The margin covers a publisher with another clock, directory or mirror.
	return account, quota * 3 / 2
}
