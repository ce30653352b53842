package judge

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// alwaysPublic of a log's current heads in an hour go to every node. So the default budget is counted over any sixty minutes.
const alwaysPublic = head.DefaultHeadsPerHour

// Take implements ledger.Judge.
func (j *Judge) Take(news ledger.News) {
	j.prove(news.Evidence, news.Author == "")
	if news.Author == "" {
		for i := range news.Heads {
			news.Heads[i].Marks |= recovered
		}
	}
	j.hold(news.Lane, news.Former) // They stay open until their log is back.
	open, _ := j.hold(news.Lane, news.Heads)
	j.decide(open)
	for _, p := range news.Heads {
		if link, given := witnessLink(p.Head.Tree(), p.Bridge); given {
			j.takeRefutal(p.Head.LogID(), link)
			j.crossExamine(p.Head, link)
		}
		if m := j.Mirrors.Of(p.Head.LogID()); m != nil && p.Polled {
			m.Expect(p.Head.Size())
			j.with(p.Head.LogID(), func(d *docket) { d.servedElsewhere = max(d.servedElsewhere, p.Head.Size()) })
		}
	}
	for _, p := range news.Refused {
		if link, given := witnessLink(p.Head.Tree(), p.Bridge); given {
			j.takeRefused(p.Head, link)
		}
	}
	j.KeepReports(news.Notices)
	var cleared []feed.Key
	for _, e := range news.Notices {
		switch e.Key[0] {
		case entry.KindWithheld:
			j.Feed.Append([]feed.Addition{{Entry: e}})
		case entry.KindCleared:
			// A proof to another branch than this auditor's says nothing here.
			if to, err := peer.Decode[head.Tree](e.Body); err == nil && j.vouches(entry.LogOf(e.Key), to) {
				cleared = append(cleared, entry.As(entry.KindHead, e.Key))
			}
		}
	}
	j.dismiss(cleared, true)
}

// hold stores public heads, durably. It returns those that still need a verdict, and those that are new.
func (j *Judge) hold(lane feed.Lane, heads []ledger.Public) (open []head.Head, isNew []bool) {
	wasOpen := make([]bool, len(heads)) // Under a key that has left the directory.
	for i := range heads {
		p := &heads[i]
		j.extendBranch(*p, lane == feed.Main)
		if p.Polled {
			p.Marks |= polled
		}
		if lane == feed.Main {
			p.Marks |= atRelays
		}
		if j.Check(p.Head.LogID(), p.Head.Tree()) == ledger.Consistent {
			p.Marks |= feed.Marks(ledger.Consistent)
		} else { // A conflicting head stays open until its evidence is stored too.
			if _, given := witnessLink(p.Head.Tree(), p.Bridge); given {
				j.noteLinked(entry.HeadKey(p.Head))
			}
			p.Along = func(b *kv.Batch) {
				wasOpen[i] = j.IsOpen(entry.HeadKey(p.Head))
				b.Set(openKey(entry.HeadKey(p.Head)), nil)
			}
		}
	}
	isNew = j.KeepHeads(heads)
	for i, p := range heads {
		if marks := p.Marks & (polled | atRelays); !isNew[i] && marks != 0 {
			had, held := j.addMarks(entry.HeadKey(p.Head), marks)
			if !held { // It was dismissed just now, for want of these marks.
				reopened, _ := j.hold(lane, []ledger.Public{{Head: p.Head, Time: p.Time, Bridge: p.Bridge, Marks: p.Marks}})
				open = append(open, reopened...)
			} else if marks&^had&atRelays != 0 {
				j.count(p, lane)
			}
		}
		if !isNew[i] {
			j.keepLink(p)
			continue
		}
		if p.Along != nil {
			if !wasOpen[i] {
				j.with(p.Head.LogID(), func(d *docket) { d.unresolved++ })
			}
			open = append(open, p.Head)
		} else if j.retrialOf(p.Head.LogID()) != neverLeft && j.voidIfStale(entry.HeadKey(p.Head)) {
			open = append(open, p.Head)
		}
		j.count(p, lane)
	}
	return open, isNew
}

// addMarks returns the marks that a head had, and whether it is still public.
func (j *Judge) addMarks(key feed.Key, marks feed.Marks) (had feed.Marks, held bool) {
	j.deciding.Lock()
	defer j.deciding.Unlock()
	record, held := j.Feed.Get(key)
	j.Feed.Mark(&kv.Batch{}, marks, key)
	return record.Marks, held
}

// publish holds heads and passes on those that the lane has not had. Evidence that they bring goes first.
func (j *Judge) publish(lane feed.Lane, heads ...ledger.Public) {
	heads = slices.DeleteFunc(heads, func(p ledger.Public) bool {
		record, held := j.Feed.Get(entry.HeadKey(p.Head))
		return held && (lane != feed.Main || record.Marks&atRelays != 0) && (!p.Polled || record.Marks&polled != 0) && !j.IsOutdated(p.Head)
	})
	j.announce(lane, heads...)
}

// announce is publish even for heads that the lane has had.
func (j *Judge) announce(lane feed.Lane, heads ...ledger.Public) {
	if len(heads) == 0 {
		return
	}
	open, _ := j.hold(lane, heads)
	j.decide(open)
	entries := make([]feed.Entry, len(heads))
	for i, p := range heads {
		entries[i] = p.Entry()
	}
	j.Feed.Publish(lane, entries)
}

func now(h head.Head) ledger.Public { return ledger.Public{Head: h, Time: clock.Now().Unix()} }

// Publish makes heads public as far as they need to be. One that is not shown to be on the
// branch goes to every auditor. One that is current goes to every relay too, within its log's
// budget, unless they have no use for it. The rest stay with their homes.
func (j *Judge) Publish(heads ...head.Head) {
	var main, unresolved []ledger.Public
	uncounted := map[head.LogID]int{}
	for _, h := range heads {
		switch verdict := j.Check(h.LogID(), h.Tree()); {
		case verdict == ledger.Consistent && j.isNeedless(h, main):
		case verdict != ledger.Conflicting && j.isForRelays(h, verdict, uncounted[h.LogID()]):
			if record, _ := j.Feed.Get(entry.HeadKey(h)); record.Marks&atRelays == 0 || j.IsOutdated(h) {
				main, uncounted[h.LogID()] = append(main, j.bridged(h)), uncounted[h.LogID()]+1
			}
		case verdict != ledger.Consistent:
			unresolved = append(unresolved, now(h))
		}
	}
	j.publish(feed.Main, main...)
	j.publish(feed.Unresolved, unresolved...)
}

// isNeedless reports whether a proven head can stay at its homes, though it may be current. Its counters then count it by the
// clock's hours. Others need one head of a tree, and else only those that clients share. ahead has the heads before it in its batch.
func (j *Judge) isNeedless(h head.Head, ahead []ledger.Public) bool {
	public := j.budget.LastHour(h.LogID())
	if !IsAsked(h.Log()) || public <= alwaysPublic {
		return false
	}
	if public > almanac.MaxHeadsPerHour && h.Log().HeadsPerHour > almanac.MaxHeadsPerHour {
		return true
	}
	if _, cameBefore := j.Homes.Get(entry.HeadKey(h)); cameBefore {
		return false
	}
	if h.Log().HeadsPerHour > almanac.MaxHeadsPerHour {
		return true
	}
	if !budget.IsSignedLately(h) { // Only polls date it, and those are too coarse to count by.
		return false
	}
	hasTwin := slices.ContainsFunc(ahead, func(p ledger.Public) bool { return p.Head.LogID() == h.LogID() && p.Head.Tree() == h.Tree() })
	j.scanTree(h, atRelays, func(feed.Key) bool {
		hasTwin = true
		return false
	})
	return hasTwin
}

// bridged adds the proof that nodes need where they get no tiles, or keep none so old.
func (j *Judge) bridged(h head.Head) ledger.Public {
	p := now(h)
	if m := j.Mirrors.Of(h.LogID()); m != nil {
		if after, _ := m.Seen(h.Size()); hasTiles(h.Log()) && clock.Now().Sub(after) < time.Hour {
			return p
		}
		if bridge, ok := m.BridgeFrom(h.Size()); ok && bridge.From == h.Tree() && bridge.To != h.Tree() {
			p.Bridge = &bridge
		}
	}
	return p
}

// Report takes evidence from anyone.
func (j *Judge) Report(e evidence.Evidence) {
	j.prove([]ledger.Piece{{Evidence: e, Time: clock.Now().Unix()}}, true)
}

func (j *Judge) serveHandOver(_ context.Context, _ string, body []byte) (struct{}, error) {
	e, err := evidence.Parse(j.env.Directory.Get().Logs(), body)
	if err == nil {
		j.Report(e)
	}
	return struct{}{}, err
}

// prove keeps evidence and its heads. What no auditor has published yet, this one does.
func (j *Judge) prove(pieces []ledger.Piece, firstHand bool) {
	if len(pieces) == 0 {
		return
	}
	var involved []ledger.Public
	var heads []head.Head
	for _, p := range pieces {
		if p.IsOutsized() {
			continue // Its heads stay within it.
		}
		for _, h := range p.Heads() {
			involved, heads = append(involved, ledger.Public{Head: h, Time: p.Time}), append(heads, h)
		}
	}
	_, isNew := j.hold(feed.Unresolved, involved)
	for _, h := range heads {
		j.doubted.add(entry.HeadKey(h))
	}
	kept := j.KeepEvidence(pieces)
	if firstHand {
		var main, unresolved []feed.Entry
		for _, p := range kept {
			main = append(main, p.Entry())
		}
		// An auditor that has another piece with the same key would never get these heads.
		for i, p := range involved {
			if isNew[i] {
				unresolved = append(unresolved, j.bridged(p.Head).Entry())
			}
		}
		j.Feed.Publish(feed.Main, main)
		j.Feed.Publish(feed.Unresolved, unresolved)
	}
	for i, h := range heads {
		verdict := j.verdictOn(h)
		if _, pinned := j.Opponent(entry.HeadKey(h)); verdict != ledger.Consistent && !pinned {
			// Its piece was dropped, so it needs one of its own. One that was open is being decided anyway.
			if isNew[i] {
				j.decide([]head.Head{h})
			}
		} else if verdict != ledger.Unresolved {
			j.close(h, verdict)
		}
	}
	for _, p := range kept {
		j.publishRivals(p.Heads()[0])
	}
}

// publishRivals brings out the heads that this auditor keeps as a home, and that have the size of a fork.
func (j *Judge) publishRivals(fork head.Head) {
	var rivals []ledger.Public
	for _, h := range j.copiesOfSize(fork) {
		if h.Root() != fork.Root() {
			rivals = append(rivals, now(h))
		}
	}
	j.publish(feed.Unresolved, rivals...)
}

// copiesOfSize returns a few heads of h's size that this auditor keeps as a home, and
// learns their proofs.
func (j *Judge) copiesOfSize(h head.Head) (copies []head.Head) {
	d := j.env.Directory.Get()
	if !slices.Contains(home.Of(d, home.SpotOf(h.LogID(), h.Size()), home.Searched, j.Homes.Up), j.env.Self) {
		return nil
	}
	for _, e := range j.copiesToCompare(entry.HeadKey(h)) {
		if e.Key == entry.HeadKey(h) {
			continue
		}
		if twin, bridge, err := entry.Open(d.Logs(), e); err == nil {
			copies = append(copies, twin)
			j.graft(h.LogID(), bridge)
		} else {
			j.recall(e.Key) // Its key has left the directory, but a proof needs no signature.
		}
	}
	return copies
}

func (j *Judge) graft(log head.LogID, bridge *mirror.Bridge) bool {
	m := j.Mirrors.Of(log)
	return m != nil && bridge != nil && m.Graft(*bridge)
}
