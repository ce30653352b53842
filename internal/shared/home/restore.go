package home

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// near is how many auditors on each side may share an arc with this one, as homes or stand-ins.
const near = 2 * (Copies - 1)

// These are no keys of copies. markKey has the last mark, and foldedKey is there once any home has folded a head.
var markKey, foldedKey = kv.Key(kv.SpaceHome), kv.Key(kv.SpaceHome, []byte{0})

// serialKey has the directory's serial at the last mark.
var serialKey = kv.Key(kv.SpaceHome, []byte{1})

// upgradedKey is there from an upgrade until the first mark, which waits for every holder.
var upgradedKey = kv.Key(kv.SpaceHome, []byte{'u'})

// mark says for which auditors a disk had all its copies, and when it last ran in touch with them. An empty disk has none.
// A relay that makes up no copies has no Roster: if it comes to, its disk is as good as empty.
type mark struct {
	_      struct{} `cbor:",toarray"`
	Roster uint64
	Time   int64
}

// isStale reports whether heads can have come, and been folded, without this disk.
func (m mark) isStale(d *directory.Directory) bool {
	return clock.Now().Sub(time.Unix(m.Time, 0)) > d.Timing().Window
}

// rosterOf names the list of auditors, which decides where each copy belongs.
func rosterOf(d *directory.Directory) uint64 {
	hash := sha256.New()
	for _, auditor := range d.Auditors() {
		_, _ = hash.Write(auditor.Key)
	}
	return binary.BigEndian.Uint64(hash.Sum(nil)) | 1
}

// dutyOf changes whenever this node may have become a holder of other copies.
func (k *Keeper) dutyOf(d *directory.Directory) uint64 {
	if isSpare(d, k.env.Self) {
		return rosterOf(d) ^ 2
	}
	return rosterOf(d)
}

// Restoring is what an auditor adds to the restoring of its copies. Set it before Run.
type Restoring struct {
	// CopyHashes takes another auditor's hashes. Those of old heads are many, and are needed only if
	// heads were folded without this disk: until then each copy has its proof.
	CopyHashes func(ctx context.Context, from string, ofOldHeads bool) error
	// GiveHashes gives a relay that makes up copies the hashes of heads that have none.
	GiveHashes func(ctx context.Context, relay string) error
	// OwesHashes reports whether GiveHashes has any work. A relay's readiness need not wait for it otherwise.
	OwesHashes func() bool
	// Founder reports whether this auditor found the network new. It can tell once it has CaughtUp.
	Founder, CaughtUp func() bool
	// Copied reports whether the heads that relays have settled are among the copies.
	Copied func() bool
	// Upgraded is set for a store from before homes. It is not empty, but may be an old backup.
	Upgraded bool
}

// progress is how far one keeper has got with restoring this one.
type progress int

const (
	awaited progress = iota
	// passedBy is for one that is silent, or cannot give.
	passedBy
	// gaveLittle is for one that has given what it has, on a disk that is not restored itself.
	gaveLittle
	gaveAll
)

// Restored reports whether this node has the copies that others count on it for.
func (k *Keeper) Restored() bool { return k.restored.Load() == k.dutyOf(k.env.Directory.Get()) }

// Problem says why the restoring cannot end. It is empty while it goes on, and afterwards.
func (k *Keeper) Problem() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.Restored() {
		return ""
	}
	return k.problem
}

// noteFolded records that of some old heads only the hashes are left.
func (k *Keeper) noteFolded() {
	var b kv.Batch
	b.Set(foldedKey, nil)
	k.env.Store.Write(&b)
}

func (k *Keeper) owesHashes() bool { return k.Restoring.OwesHashes != nil && k.Restoring.OwesHashes() }

func (k *Keeper) isUpgraded() bool {
	_, noted := k.env.Store.Get(upgradedKey)
	return noted || k.Restoring.Upgraded
}

func (k *Keeper) lastMark() (m mark) {
	value, _ := k.env.Store.Get(markKey)
	m, _ = peer.Decode[mark](value) // Anything else is no mark.
	return m
}

// stayRestored restores the disk at the start, after each change of its duty, and after a window away.
func (k *Keeper) stayRestored(ctx context.Context) {
	if k.Restoring.Upgraded {
		k.noteFolded()
		var b kv.Batch
		b.Set(upgradedKey, nil)
		k.env.Store.WriteSync(&b)
	}
	for duty := uint64(0); ctx.Err() == nil; {
		changed, d := k.env.Directory.Changed(), k.env.Directory.Get()
		if duty == k.dutyOf(d) && isAuditor(d, k.env.Self) {
			if k.isCutOff(ctx, d) {
				clock.SleepOrWake(ctx, mendPause, changed)
				continue
			}
			if k.lastMark().isStale(d) {
				duty = 0
				k.restored.Store(0)
			}
		}
		if duty != k.dutyOf(d) && !k.restore(ctx, d, changed) {
			continue
		}
		duty = k.dutyOf(d)
		var b kv.Batch
		now := mark{Time: clock.Now().Unix()}
		if isHolder(d, k.env.Self) {
			now.Roster = rosterOf(d)
		}
		b.Set(markKey, peer.Encode(now))
		b.Delete(upgradedKey)
		b.Set(serialKey, kv.Uint(d.Serial()))
		k.env.Store.WriteSync(&b)
		k.sure.Store(duty)
		k.restored.Store(duty)
		k.changed.Raise()
		clock.SleepOrWake(ctx, d.Timing().Window/4, changed)
	}
}

// isCutOff reports whether some arc of this auditor has other homes, and none of them answers.
func (k *Keeper) isCutOff(ctx context.Context, d *directory.Directory) bool {
	return slices.ContainsFunc(ArcsOf(d, k.env.Self, anyone), func(arc int) bool {
		others := slices.DeleteFunc(auditorsFrom(d, arc, Copies, anyone), func(name string) bool { return name == k.env.Self })
		k.probe(ctx, slices.DeleteFunc(slices.Clone(others), func(name string) bool { return !k.Up(name) }))
		return len(others) > 0 && !slices.ContainsFunc(others, k.Up)
	})
}

// restore waits until the other keepers have given this one what its disk may lack. It gives up if the directory changes.
func (k *Keeper) restore(ctx context.Context, d *directory.Directory, changed <-chan struct{}) bool {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	k.setProblem("", nil)
	k.forgetOwed()

	last, began, moved := k.lastMark(), time.Now(), clock.NewSignal()
	k.listUntaken(d, last)
	// Under an edition that this disk has missed, the window may have been shorter.
	serial, _ := k.env.Store.Get(serialKey)
	anew := last.Roster != rosterOf(d) || last.isStale(d) || !slices.Equal(serial, kv.Uint(d.Serial()))
	// The homes under another roster can be anywhere on the ring, and this one's neighbours may be as new as it is.
	hashesFrom := func(name string, folded bool) bool {
		return isSpare(d, name) || k.isNear(d, name) || folded && (last.Roster != rosterOf(d) && isAuditor(d, name) || k.isUntaken(name))
	}
	var mu sync.Mutex
	givers := map[string]progress{}
	await := func(names []string) {
		mu.Lock()
		defer mu.Unlock()
		for _, name := range names {
			if _, asked := givers[name]; asked {
				continue
			}
			givers[name] = awaited
			asking.Go(func() {
				k.awaitGiver(ctx, d, name, anew, hashesFrom, func(p progress) {
					mu.Lock()
					defer mu.Unlock()
					givers[name] = p
					moved.Raise()
				})
			})
		}
	}
	await(k.givers(d, anew))
	blank, askedAll := last.Roster == 0 && !k.isUpgraded(), false
	for ; ctx.Err() == nil; moved.Wait(ctx, time.Second/4) {
		select {
		case <-changed:
			return false
		default:
		}
		mu.Lock()
		now := maps.Clone(givers)
		mu.Unlock()
		if !k.judgeRestoring(d, now, blank, time.Since(began)) {
			continue
		}
		if askedAll || !blank || !k.lacksPredecessor(d, now) {
			return true
		}
		if k.Restoring.CaughtUp != nil && !k.Restoring.CaughtUp() {
			continue
		}
		// The relays that made up the copies of auditors that are gone may be anywhere on the ring by now.
		k.hearsAll.Store(true)
		askedAll, began = true, time.Now()
		for _, relay := range d.Relays() {
			await([]string{relay.Name})
		}
	}
	return false
}

// lacksPredecessor reports whether this auditor has joined an old network, and heard no auditor that is restored.
func (k *Keeper) lacksPredecessor(d *directory.Directory, givers map[string]progress) bool {
	return isAuditor(d, k.env.Self) && !k.isFounder() && len(auditorsFrom(d, 0, 1, func(name string) bool { return givers[name] == gaveAll })) == 0
}

func (k *Keeper) isFounder() bool { return k.Restoring.Founder != nil && k.Restoring.Founder() }

// judgeRestoring reports whether the restoring is over. The node may count as restored sooner, if
// those that it still needs are away and its disk is not new.
func (k *Keeper) judgeRestoring(d *directory.Directory, givers map[string]progress, blank bool, waited time.Duration) (over bool) {
	lateRelays := 0
	for name, p := range givers {
		switch auditor := isAuditor(d, name); {
		case p == awaited && auditor:
			return false
		case p == awaited:
			lateRelays++
		}
	}
	// So few relays may be liars that are never done. The others have the same copies.
	if lateRelays > d.Sizing().F || lateRelays > 0 && waited < lostAfter {
		return false
	}
	needed, last := k.stillNeeded(d, givers), k.lastHolders(d)
	switch {
	case blank && len(last) > 0:
		k.setProblem("this disk cannot get the heads of a removed log until you list it again, as retired, or the window has passed; only these nodes have them: ", last)
	case len(needed) == 0, blank && k.isFounder():
		return true
	case !blank:
		k.restored.Store(k.dutyOf(d))
	case waited > lostAfter:
		k.setProblem("this disk is new to its copies, and cannot know that it has its old heads until these nodes give them or leave the directory: ", needed)
	}
	return false
}

func (k *Keeper) setProblem(cause string, names []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.problem = cause + strings.Join(names[:min(len(names), 8)], ", ")
}

// givers names the keepers to wait for. A disk that is new, or has new arcs, may have its copies anywhere.
// The untaken wait for this node, so they cannot be left until a restoring ends: it may never.
func (k *Keeper) givers(d *directory.Directory, anew bool) (givers []string) {
	self := k.env.Self
	if isAuditor(d, self) {
		givers = spareRelays(d, maxSpare, anyone)
	} else if !isSpare(d, self) {
		return givers
	}
	for _, auditor := range d.After(self, directory.Auditor) {
		if anew || k.isNear(d, auditor.Name) || k.isUntaken(auditor.Name) {
			givers = append(givers, auditor.Name)
		}
	}
	return givers
}

func (k *Keeper) isNear(d *directory.Directory, auditor string) bool {
	others := d.After(k.env.Self, directory.Auditor)
	i := slices.IndexFunc(others, func(n directory.Node) bool { return n.Name == auditor })
	return i >= 0 && (i < near || i >= len(others)-near)
}

// stillNeeded names the holders that this node has yet to hear. For each of its arcs it needs one
// that has all. For an auditor, all of them will do too, unless the homes of an earlier directory may all be silent.
func (k *Keeper) stillNeeded(d *directory.Directory, givers map[string]progress) (needed []string) {
	silent := auditorsFrom(d, 0, len(d.Auditors()), func(name string) bool { return givers[name] == passedBy })
	for arc := range d.Auditors() {
		others := holders(d, arc, anyone)
		if !slices.Contains(others, k.env.Self) || slices.ContainsFunc(others, func(name string) bool { return givers[name] == gaveAll }) {
			continue
		}
		needed = append(needed, slices.DeleteFunc(others, func(name string) bool {
			p, asked := givers[name]
			return !asked || p == gaveLittle && isAuditor(d, k.env.Self)
		})...)
		if len(silent) >= Copies {
			needed = append(needed, silent...)
		}
	}
	slices.Sort(needed)
	return slices.Compact(needed)
}

// awaitGiver reports one keeper's progress, until that has given all.
func (k *Keeper) awaitGiver(ctx context.Context, d *directory.Directory, name string, anew bool,
	hashesFrom func(name string, folded bool) bool, report func(progress),
) {
	if !isAuditor(d, name) {
		ctx = peer.Brief(ctx)
	}
	blank := k.lastMark().Roster == 0 && isHolder(d, name)
	for state, worked := awaited, time.Now(); ; {
		call, cancel := context.WithTimeout(ctx, callLimit)
		answer, err := mended.Call(call, k.env.Net, name, newcomer{Life: k.life, Roster: rosterOf(d)})
		cancel()
		given, patience := gaveAll, lostAfter
		if answer.Blank {
			given = gaveLittle
		}
		switch {
		case err != nil:
			patience = callLimit
		case answer.Unable: // It may not have dialled this node again yet.
		case !answer.Done:
			state, worked = awaited, time.Now()
		case state == given:
		case blank && !k.askWithheld(ctx, name):
		default:
			k.noteTaking(d, name, awaited)
			if report(awaited); answer.Folded {
				k.noteFolded()
			}
			if k.Restoring.CopyHashes == nil || !hashesFrom(name, answer.Folded) || k.Restoring.CopyHashes(ctx, name, answer.Folded && (anew || k.isUntaken(name))) == nil {
				state = given
			}
		}
		pause := 200 * time.Millisecond
		if state <= passedBy && time.Since(worked) >= patience {
			state, pause = passedBy, probePause
		}
		k.noteTaking(d, name, state)
		if report(state); state == gaveAll || !clock.Sleep(ctx, pause) {
			return
		}
	}
}
