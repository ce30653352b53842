package home

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	// mendLimit allows for a keeper that is busy catching up: one failed call spoils a whole pass.
	mendLimit = 30 * time.Second
	mendPause = 5 * time.Second
	// lostAfter is how long a keeper may be down before its copies are made again elsewhere.
	lostAfter = 15 * time.Second
	// reviewPause is how often every arc is gone through, for strays whose keepers were lost.
	reviewPause = time.Hour
	// arcsAtOnce hides round trips: after a partition, a stand-in has copies of every arc.
	arcsAtOnce  = 16
	namesAtOnce = 1024
	// siftedAtOnce names are a little more than one transfer.
	siftedAtOnce = 16 * namesAtOnce
)

// lack is the answer to a list of names.
type lack struct {
	Life   uint64
	Wanted []bool
}

func (k *Keeper) serveLacks(_ context.Context, from string, names []name) (lack, error) {
	answer := lack{Life: k.life, Wanted: k.wantsEach(names)}
	if len(names) > 0 && !isAuditor(k.env.Directory.Get(), from) { // A relay may drop what this node has.
		k.env.Store.WriteSync(&kv.Batch{})
	}
	return answer, nil
}

func (k *Keeper) lacking(ctx context.Context, peer string, names []name) ([]bool, error) {
	limit := mendLimit
	if len(names) == 0 {
		limit = callLimit
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer, err := lacks.Call(ctx, k.env.Net, peer, names)
	if err == nil && len(answer.Wanted) != len(names) {
		err = errors.New("the answer does not fit the question")
	}
	k.note(peer, answer.Life, err)
	return answer.Wanted, err
}

// newcomer is a keeper that waits for its copies.
type newcomer struct {
	Life, Roster uint64
}

// mending answers a newcomer.
type mending struct {
	// Blank means that the keeper's own disk was not restored when it gave. Unable means that it has tried in vain.
	Done, Blank, Unable bool
	// Folded means that of some old heads only the hashes are left.
	Folded bool
}

// pass is what the last pass for one keeper went by, and whether that got all that it was owed.
type pass struct {
	life          uint64
	under         *directory.Directory
	blank, served bool
}

func (k *Keeper) serveMended(_ context.Context, from string, n newcomer) (mending, error) {
	// Only at first is a call a sign that the caller can be called too.
	if k.ageOf(from, n.Life) < callLimit {
		k.note(from, n.Life, nil)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	_, folded := k.env.Store.Get(foldedKey)
	last := k.passes[from]
	// A relay asks because it is a spare, which a pass under an earlier directory may not have known.
	done := last.served && last.life == n.Life && rosterOf(last.under) == n.Roster && isHolder(last.under, from)
	answer := mending{Folded: folded, Done: done, Blank: last.blank}
	d := k.env.Directory.Get()
	if !isAuditor(d, from) {
		// An upgraded store has no mark while a holder is away, and a relay has nobody else to ask.
		answer.Blank = last.blank && !k.isUpgraded() || k.Restoring.Copied != nil && !k.Restoring.Copied()
	}
	if !answer.Done {
		answer.Unable = !last.served && last.life == n.Life || rosterOf(d) != n.Roster || !isHolder(d, from)
		if k.waiting[from] == nil {
			k.waiting[from] = make(chan struct{}, 1)
		}
		k.changed.Raise()
	}
	return answer, nil
}

// mend gives each holder the copies that it is owed: all of an arc if it is new to that or has
// started again, and else the strays. No holder waits for the pass of another.
func (k *Keeper) mend(ctx context.Context) {
	var serving sync.WaitGroup
	defer serving.Wait()
	var busy sync.Map
	var reviewed time.Time
	var last *directory.Directory
	var wasBlank bool
	for ; ctx.Err() == nil; k.changed.Wait(ctx, mendPause) {
		d := k.env.Directory.Get()
		blank := k.lastMark().Roster == 0 && isHolder(d, k.env.Self)
		// A new directory may also bring back the log or key of copies that could not be sent.
		if time.Since(reviewed) > reviewPause || d != last || blank != wasBlank {
			serving.Wait()
			if d != last {
				k.forgetWithheld()
			}
			reviewed, last, wasBlank = time.Now(), d, blank
			k.debts.reset(len(d.Auditors()))
		}
		// Whoever is passed by has not been served, and must not hear so when it has just started.
		lives, passed := k.lives(), map[string]bool{}
		plan := k.plan(d, func(name string) bool {
			passed[name] = passed[name] || k.DownFor(name) >= lostAfter
			return !passed[name]
		})
		var names []string
		if len(d.Auditors()) < Copies && k.owesHashes() { // Hashes may be owed where no copy is.
			names = slices.DeleteFunc(spareRelays(d, maxSpare, anyone), func(name string) bool { return !isSpare(d, name) })
		}
		for arc, holders := range plan {
			k.debts.keepOnly(arc, append(auditorsFrom(d, arc, Copies, anyone), holders...))
			names = append(names, holders...)
		}
		names = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return passed[name] })
		for name, life := range lives {
			if !slices.Contains(names, name) {
				k.notePass(name, pass{life: life, under: d, blank: blank, served: !passed[name]})
			}
		}
		if !isAuditor(d, k.env.Self) && len(d.Auditors()) >= Copies { // A relay drops what three have taken, so it serves them together.
			k.serve(ctx, d, blank, plan, names)
			names = nil
		}
		for _, name := range names {
			if _, taken := busy.LoadOrStore(name, true); !taken {
				serving.Go(func() {
					defer busy.Delete(name)
					k.serve(ctx, d, blank, plan, []string{name})
				})
			}
		}
		clock.Sleep(ctx, 200*time.Millisecond)
	}
}

// serve makes one pass for some of a plan's holders.
func (k *Keeper) serve(ctx context.Context, d *directory.Directory, blank bool, plan map[int][]string, names []string) {
	k.probe(ctx, names)
	lives, up := k.lives(), slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !k.Up(name) })
	var unserved sync.Map
	var giving errgroup.Group
	giving.SetLimit(arcsAtOnce)
	for arc, holders := range plan {
		if holders = slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return !slices.Contains(up, name) }); len(holders) == 0 {
			continue
		}
		giving.Go(func() error {
			var failed []string
			if strays, all := k.debts.take(arc, holders, lives); all {
				failed = k.giveArc(ctx, holders, arc, len(d.Auditors()))
			} else {
				failed = k.give(ctx, holders, strays)
			}
			k.debts.oweAll(arc, failed)
			for _, name := range failed {
				unserved.Store(name, true)
			}
			return nil
		})
	}
	_ = giving.Wait()
	for _, name := range names {
		_, failed := unserved.Load(name)
		served := !failed && slices.Contains(up, name)
		if served && isSpare(d, name) && k.owesHashes() {
			served = k.Restoring.GiveHashes(ctx, name) == nil
		}
		k.notePass(name, pass{life: lives[name], under: d, blank: blank, served: served})
	}
}

func (k *Keeper) notePass(name string, p pass) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.passes[name] = p
	delete(k.waiting, name)
}

// noteStrays notes the copies that one of their homes may lack, because this node or their sender is no
// home of theirs, or one was passed by.
func (k *Keeper) noteStrays(d *directory.Directory, from string, copies []feed.Entry) {
	for _, e := range copies {
		spot := spotOfKey(e.Key)
		if homes := Of(d, spot, Copies, anyone); !slices.Contains(homes, k.env.Self) || !slices.Contains(homes, from) || !slices.Equal(homes, Of(d, spot, Copies, k.Up)) {
			k.debts.add(e.Key)
		}
	}
}

// plan names, for each arc of which this node has copies, the others that should have them.
func (k *Keeper) plan(d *directory.Directory, present func(name string) bool) map[int][]string {
	plan, auditors := map[int][]string{}, len(d.Auditors())
	for arc := 0; arc < auditors; arc++ {
		next := auditors
		k.scan(spotKey(arcStart(arc, auditors), nil), kv.End(kv.Key(kv.SpaceHome)), func(e feed.Entry) bool {
			next = arcOf(spotOfKey(e.Key), auditors)
			return false
		})
		if arc = next; arc < auditors {
			plan[arc] = slices.DeleteFunc(holders(d, arc, present), func(name string) bool {
				// Relays' copies are the auditors' to replace.
				return name == k.env.Self || !isAuditor(d, name) && !isAuditor(d, k.env.Self)
			})
		}
	}
	return plan
}
