package home

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/replica"
)

const (
	// unstampedRate is how many records a second a relay may bring that no listed auditor has stamped.
	unstampedRate, unstampedBurst = 100, 256
	maxFurther                    = 64
)

// checked is a record with only what this node could verify.
type checked struct {
	record
	// head is zero if all its keys have left the directory.
	head head.Head
	// vouched is set if an auditor has sent or stamped it.
	vouched bool
	// hearsay is the bridge of a record that is not.
	hearsay []byte
	// to is where the bridge leads, if that was checked.
	to *head.Tree
}

// check verifies a record from another node.
func (k *Holder) check(l *layout, from string, offered replica.Record) (c checked, err error) {
	sent := parse(offered.Value)
	if len(offered.Key) != keySize || !bytes.Equal(offered.Key, recordKey(headKey(offered.Key))) || sent.Checkpoint == nil || len(sent.further) > maxFurther {
		return c, replica.ErrMalformed
	}
	var tree head.Tree
	for _, checkpoint := range sent.checkpoints() {
		known, listed, err := l.open(headKey(offered.Key), checkpoint)
		if entry.Unverifiable(err) {
			continue
		} else if err != nil {
			return c, fmt.Errorf("a copy does not verify: %w", err)
		}
		if !entry.IsCanonical(known, checkpoint) { // A stamp covers the order of the lines.
			checkpoint = known.Bytes()
		}
		if c.add(checkpoint); c.head.IsZero() {
			c.head, tree = listed, known.Tree()
		}
	}
	if c.Checkpoint == nil {
		return c, replica.ErrNotYet
	}
	if c.vouched = l.isAuditor(from); !c.vouched {
		var s stamp
		if s, c.vouched = k.stampOf(l.Directory, sent.body); c.vouched && s.Time != nil {
			sent.time = *s.Time
		}
	}
	c.time = min(max(sent.time, 0), clock.Now().Unix())
	// A bridge to a tree that this node does not know is worth only the word of its maker.
	if !c.vouched {
		if !k.room.isLimited() && endOf(tree, sent.Bridge) != nil {
			c.hearsay = sent.Bridge
		}
		return c, nil
	}
	if c.Bridge = sent.Bridge; k.room.isLimited() {
		c.Stamp = sent.Stamp
	}
	// A relay makes no use of a bridge, and whoever takes it from there checks it.
	if !c.isProven() || k.room.isLimited() && l.isAuditor(from) {
		return c, nil
	}
	c.to = endOf(tree, c.Bridge)
	if c.to == nil {
		return c, entry.ErrWrongKey
	}
	return c, nil
}

// endOf returns the larger tree of a bridge, or nil unless that is valid and has tree at one end.
func endOf(tree head.Tree, bridge []byte) *head.Tree {
	b, err := peer.Decode[mirror.Bridge](bridge)
	if err != nil || len(bridge) <= 1 || b.From != tree && b.To != tree || b.Check() != nil {
		return nil
	}
	return new(b.To)
}

// open verifies a checkpoint under all known keys, and under the listed ones if it can.
func (l *layout) open(key feed.Key, checkpoint []byte) (known, listed head.Head, err error) {
	listed, err = l.Logs().Open(checkpoint)
	if known = listed; err != nil || !bytes.Equal(listed.Bytes(), checkpoint) {
		if known, err = l.Known().Open(checkpoint); err != nil {
			return known, listed, err
		}
	}
	// A record keeps the name that it was made under, so one of its signatures must give that.
	switch own := entry.HeadKey(known); {
	case own == key, entry.HasName(l.Known(), known, key):
		return known, listed, nil
	case !entry.IsCanonical(known, checkpoint) && entry.IsOtherName(key, own, checkpoint):
		return known, listed, &head.Refusal{Reason: head.UnknownKey, Detail: "the record is named by a key that this node does not know"}
	default:
		return known, listed, entry.ErrWrongKey
	}
}

// take verifies records with no lock held, and then has put give them to the replica. It calls endTurn before anything that may wait.
func (k *Holder) take(ctx context.Context, from string, records []replica.Record, put func([]replica.Offer), endTurn func()) []replica.Offer {
	l, offers, all := k.layout(), make([]replica.Offer, len(records)), make([]checked, len(records))
	var pacer clock.Pacer
	for i, r := range records {
		pacer.Pace()
		o := &offers[i]
		if o.Key = r.Key; isSegment(r.Key) {
			all[i].vouched = true
			o.Value, o.Err = k.takeSegment(ctx, l, from, r)
			// A home with the header opens no relay's segment, so it must have the heads by then.
			o.Last = l.isAuditor(from) && !k.room.isLimited()
			continue
		}
		if all[i], o.Err = k.check(l, from, r); o.Err == nil && !all[i].vouched {
			if endTurn(); k.unstamped.Wait(ctx, from, 1) != nil {
				o.Err = replica.ErrNotYet
			}
		}
		o.Value = all[i].valueLike(r.Value)
	}
	spent := len(records) > 0 && k.isFull()
	k.locked(func() {
		k.room.spent = spent
		k.limitUnstamped(offers, all)
		k.limitFormer(offers, all)
		put(offers)
	})
	endTurn()
	for i, o := range offers {
		if o.Err == nil && all[i].hearsay != nil {
			k.noteHearsay(from, o.Key, all[i].hearsay)
		}
		if o.Gained && !all[i].head.IsZero() {
			k.Auditor.Kept(all[i].head, all[i].to)
			if !all[i].isProven() && !l.isAuditor(from) {
				k.Auditor.GivenBack(all[i].head)
			}
		}
	}
	return offers
}

func isForgery(err error) bool { return err != nil && !errors.Is(err, replica.ErrNotYet) }

func (k *Holder) isCrowded() (crowded bool) {
	k.locked(func() { crowded = k.room.isCrowded() })
	return crowded
}

// limitUnstamped keeps a liar from filling a complete relay's room with any old heads. Auditors take them all, and stamp them.
func (k *Holder) limitUnstamped(offers []replica.Offer, all []checked) {
	open := k.room.open
	for i, c := range all {
		if !k.room.isLimited() || offers[i].Err != nil || c.vouched || !k.replica.Complete(offers[i].Key[0]) {
			continue
		}
		if open += c.openSize(); open > k.room.budget/openShare/formerShare {
			offers[i].Err = replica.ErrNotYet
		}
	}
}

// limitFormer holds back heads under keys that have left the directory. They still go to new disks, since a key
// may be listed again. It may also have left because it was stolen, so a relay's word brings in only few.
func (k *Holder) limitFormer(offers []replica.Offer, all []checked) {
	var taken int64
	for i, c := range all {
		if offers[i].Err != nil || c.vouched || !c.head.IsZero() {
			continue
		}
		log := entry.LogOf(headKey(offers[i].Key))
		// A new disk may succeed the auditor whose stamps they have.
		welcome := !k.under.Lists(log) && !k.replica.Complete(offers[i].Key[0])
		if taken += c.openSize(); k.room.isLimited() {
			welcome = !k.under.Lists(log) || k.room.openByLog[log]+taken <= k.room.budget/openShare/formerShare
		}
		if !welcome {
			offers[i].Err = replica.ErrNotYet
		}
	}
}
