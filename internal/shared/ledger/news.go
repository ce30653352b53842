package ledger

import (
	"bytes"
	"fmt"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// News is what one delivery brought, verified.
type News struct {
	// Author is the auditor that vouches for it. With none, it has only evidence, or heads to be judged anew.
	Author   string
	Lane     feed.Lane
	Heads    []Public
	Evidence []Piece
	Notices  []feed.Entry
	// Refused has the proofs of refused witness calls. Heads has their heads, bare.
	Refused []Public
	// Former has the heads of logs that have left the directory.
	Former []Public
}

// Public is a head that an auditor has published.
type Public struct {
	Head head.Head
	// Time is about when, in Unix seconds.
	Time   int64
	Polled bool
	Bridge *mirror.Bridge
	// Marks and Along go into the record of a head that is new here.
	Marks feed.Marks
	Along func(*kv.Batch)
}

// Entry gives p as it travels.
func (p Public) Entry() feed.Entry {
	e := feed.Entry{Key: entry.HeadKey(p.Head), Time: p.Time, Body: entry.Encode(p.Head, p.Bridge)}
	if p.Polled {
		e.Key = entry.As(entry.KindPolled, e.Key)
	}
	return e
}

// sinkFor verifies deliveries for take. One forgery voids the whole delivery.
func (l *Ledger) sinkFor(take func(News)) func(feed.Delivery) error {
	return func(d feed.Delivery) error {
		edition, news := l.env.Directory.Get(), News{Author: d.Author, Lane: d.Lane}
		var skipped []feed.Entry
		for _, e := range d.Entries {
			if d.Author == "" && e.Key[0] != entry.KindEvidence && (d.Lane != feed.Unresolved || e.Key[0] != entry.KindHead) {
				continue
			}
			// A relay's word on the time counts only when it restores what this node has lost.
			if now := clock.Now().Unix(); e.Time < 0 || e.Time > now || d.Author == "" && l.CaughtUp() {
				e.Time = now
			}
			if log, listed := edition.Logs().ByID(entry.LogOf(e.Key)); !listed {
				skipped = append(skipped, e)
			} else if err := l.verify(&news, edition.Logs(), e); entry.Unverifiable(err) {
				skipped = append(skipped, e)
			} else if err != nil {
				return fmt.Errorf("an entry for %s: %w", log.Origin, err)
			}
		}
		if d.Author == "" && l.doubtDates(news.Evidence) {
			defer l.doubtsDate.Raise()
		}
		if d.Author != "" || !l.CaughtUp() {
			for i := range news.Evidence {
				news.Evidence[i].Among, news.Evidence[i].OfAuditor = d.Evidence, d.Author != ""
			}
		}
		for _, e := range skipped {
			l.Feed.Skipped(edition, e.Key)
		}
		l.keepFormerEvidence(edition, d.Author, skipped)
		l.keepFormerReports(edition, d.Author, skipped)
		news.Former = l.formerHeads(edition, d.Author, skipped)
		take(news)
		return nil
	}
}

func (l *Ledger) verify(news *News, logs *head.Logs, e feed.Entry) error {
	switch e.Key[0] {
	case entry.KindHead, entry.KindPolled:
		if news.Lane == feed.Unresolved && l.holdsExactly(e) {
			return nil
		}
		h, bridge, err := entry.OpenKnown(logs, e, l.atHand(logs, entry.As(entry.KindHead, e.Key)))
		if news.Author == "" && bridge != nil && bridge.From != h.Tree() {
			bridge = nil // It would let a relay choose the branch.
		}
		if err == nil {
			news.Heads = append(news.Heads, Public{Head: h, Time: e.Time, Polled: e.Key[0] == entry.KindPolled, Bridge: bridge})
		}
		return err
	case entry.KindRefused:
		h, bridge, err := entry.Open(logs, e)
		if err == nil {
			news.Heads = append(news.Heads, Public{Head: h, Time: e.Time})
			news.Refused = append(news.Refused, Public{Head: h, Bridge: bridge})
		}
		return err
	case entry.KindEvidence:
		if l.holdsExactly(e) {
			return nil
		}
		piece, err := evidence.Parse(logs, e.Body)
		if err != nil {
			return err
		}
		if own := keyOf(piece); own != e.Key && !entry.IsOtherName(e.Key, own, e.Body) {
			return entry.ErrWrongKey
		}
		news.Evidence = append(news.Evidence, Piece{Evidence: piece, Time: e.Time})
	case entry.KindRate, entry.KindWithheld, entry.KindCleared:
		news.Notices = append(news.Notices, e)
	}
	return nil
}

func (l *Ledger) holdsExactly(e feed.Entry) bool {
	record, held := l.Feed.Get(e.Key)
	return held && bytes.Equal(record.Body, e.Body)
}

// keep is what a relay does with news. It only carries the other lane.
func (l *Ledger) keep(news News) {
	if news.Lane == feed.Main {
		l.KeepHeads(news.Heads)
		l.KeepEvidence(news.Evidence)
		l.KeepReports(news.Notices)
	}
}

// KeepHeads stores public heads, and says which were new. They are durable, but a relay's only by the time they settle.
func (l *Ledger) KeepHeads(heads []Public) (isNew []bool) {
	isNew = l.appendHeads(heads)
	for i := range heads {
		// The same head under another key may have won the write.
		for entry.MayJoin(heads[i].Head) && l.IsOutdated(heads[i].Head) {
			isNew[i] = l.appendHeads(heads[i : i+1])[0] || isNew[i]
		}
	}
	return isNew
}

func (l *Ledger) appendHeads(heads []Public) (isNew []bool) {
	additions, isNew := make([]feed.Addition, len(heads)), make([]bool, len(heads))
	stored := make([]head.Head, len(heads))
	for i, p := range heads {
		p.Polled = false
		p, outdated := l.succeed(p)
		stored[i] = p.Head
		if outdated != nil && p.Bridge == nil {
			body, _ := entry.Decode(outdated)
			p.Bridge = body.Bridge
		}
		additions[i] = feed.Addition{Entry: p.Entry(), Replaces: outdated, Marks: p.Marks, Along: func(b *kv.Batch) {
			if isNew[i] = true; p.Along != nil {
				p.Along(b)
			}
		}}
	}
	l.Feed.Append(additions)
	for i, p := range heads {
		if isNew[i] {
			l.metrics.heads.Inc()
			l.with(p.Head.LogID(), func(page *page) {
				copy(page.latest[1:], page.latest[:])
				page.latest[0] = keyedHead{additions[i].Key, stored[i]}
			})
		}
		l.notePublic(p)
	}
	return isNew
}
