package home

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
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
)

// lack is the answer to a list of names.
type lack struct {
	_      struct{} `cbor:",toarray"`
	Life   uint64
	Wanted []bool
}

func (k *Keeper) serveLacks(_ context.Context, _ string, names []name) (lack, error) {
	answer := lack{Life: k.life, Wanted: make([]bool, len(names))}
	for i, n := range names {
		answer.Wanted[i] = k.wants(n)
	}
	if len(names) > 0 { // The caller may drop what this node has.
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
	_            struct{} `cbor:",toarray"`
	Life, Roster uint64
}

// mending answers a newcomer.
type mending struct {
	_ struct{} `cbor:",toarray"`
	// Blank means that the keeper's own disk was not restored when it gave. Unable means that it has tried in vain.
	Done, Blank, Unable bool
	// Folded means that of some old heads only the hashes are left.
	Folded bool
}

// pass is what the last complete pass of mend went by, and whom it could not serve.
type pass struct {
	roster   uint64
	blank    bool
	unserved map[string]uint64
}

func (k *Keeper) serveMended(_ context.Context, from string, n newcomer) (mending, error) {
	// Only at first is a call a sign that the caller can be called too.
	if k.ageOf(from, n.Life) < callLimit {
		k.note(from, n.Life, nil)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	_, folded := k.env.Store.Get(foldedKey)
	answer := mending{Folded: folded, Done: k.mendedFor[from] == n.Life && k.lastPass.roster == n.Roster, Blank: k.lastPass.blank}
	if !answer.Done {
		answer.Unable = k.lastPass.unserved[from] == n.Life || rosterOf(k.env.Directory.Get()) != n.Roster
		k.changed.Raise()
	}
	return answer, nil
}

// mend gives each holder the copies that it is owed: all of an arc if it is new to that or has
// started again, and else the strays.
func (k *Keeper) mend(ctx context.Context) {
	var reviewed time.Time
	var last *directory.Directory
	var wasBlank bool
	for ; ctx.Err() == nil; k.changed.Wait(ctx, mendPause) {
		d, blank := k.env.Directory.Get(), k.lastMark().Roster == 0
		auditors := len(d.Auditors())
		// A new directory may also bring back the log or key of copies that could not be sent.
		if time.Since(reviewed) > reviewPause || d != last || blank != wasBlank {
			reviewed, last, wasBlank = time.Now(), d, blank
			k.debts.reset(auditors)
		}
		// Whoever is passed by has not been served, and must not hear so when it has just started.
		passed := map[string]bool{}
		include := func(name string, kept bool) bool {
			passed[name] = passed[name] || !kept
			return kept
		}
		plan := k.plan(d, func(name string) bool { return include(name, k.DownFor(name) < lostAfter) })
		names := slices.Concat(slices.Collect(maps.Values(plan))...)
		slices.Sort(names)
		k.probe(ctx, slices.Compact(names))

		k.peers.mu.Lock()
		lives := maps.Clone(k.peers.lives)
		k.peers.mu.Unlock()
		mendedFor := maps.Clone(lives)
		var mu sync.Mutex
		var giving errgroup.Group
		giving.SetLimit(arcsAtOnce)
		for arc, holders := range plan {
			k.debts.keepOnly(arc, append(auditorsFrom(d, arc, Copies, anyone), holders...))
			holders = slices.DeleteFunc(holders, func(name string) bool { return !include(name, k.Up(name)) })
			giving.Go(func() error {
				var failed []string
				if strays, all := k.debts.take(arc, holders, lives); all {
					failed = k.giveArc(ctx, holders, arc, auditors)
				} else {
					failed = k.give(ctx, holders, strays)
				}
				k.debts.oweAll(arc, failed)
				mu.Lock()
				defer mu.Unlock()
				for _, name := range failed {
					delete(mendedFor, name)
				}
				return nil
			})
		}
		_ = giving.Wait()
		maps.DeleteFunc(mendedFor, func(name string, _ uint64) bool { return passed[name] })
		maps.DeleteFunc(lives, func(name string, _ uint64) bool { return mendedFor[name] != 0 })
		k.mu.Lock()
		k.mendedFor, k.lastPass = mendedFor, pass{rosterOf(d), blank, lives}
		k.mu.Unlock()
		clock.Sleep(ctx, 200*time.Millisecond)
	}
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

// giveArc is give for all the copies of an arc.
func (k *Keeper) giveArc(ctx context.Context, holders []string, arc, auditors int) (failed []string) {
	from, end := spotKey(arcStart(arc, auditors), nil), kv.End(kv.Key(kv.SpaceHome))
	if arc+1 < auditors {
		end = spotKey(arcStart(arc+1, auditors), nil)
	}
	for len(holders) > 0 {
		var keys []feed.Key
		k.scan(from, end, func(e feed.Entry) bool {
			keys, from = append(keys, e.Key), keyAfter(e.Key)
			return len(keys) < namesAtOnce
		})
		if len(keys) == 0 {
			break
		}
		failed = append(failed, k.give(ctx, holders, keys)...)
		holders = slices.DeleteFunc(holders, func(name string) bool { return slices.Contains(failed, name) })
	}
	return failed
}

// give sends each holder the copies that it lacks, and names those for which that failed. A relay
// then drops what three auditors have.
func (k *Keeper) give(ctx context.Context, holders []string, keys []feed.Key) (failed []string) {
	d := k.env.Directory.Get()
	for keys := range slices.Chunk(keys, namesAtOnce) {
		leave := k.takeTurn(ctx, len(keys))
		var copies []feed.Entry
		for _, key := range keys {
			if e, held := k.Get(key); held {
				copies = append(copies, e)
			}
		}
		unsent := map[feed.Key]bool{}
		for _, to := range holders {
			if slices.Contains(failed, to) {
				continue
			}
			if err := k.offer(ctx, to, copies, unsent); err != nil {
				failed = append(failed, to)
			}
		}
		if len(holders) == Copies && len(failed) == 0 && !isAuditor(d, k.env.Self) {
			k.drop(slices.DeleteFunc(copies, func(e feed.Entry) bool { return unsent[e.Key] }))
		}
		leave()
	}
	return failed
}

// offer leaves unsent the copies whose keys have left the directory.
func (k *Keeper) offer(ctx context.Context, to string, copies []feed.Entry, unsent map[feed.Key]bool) error {
	names := make([]name, len(copies))
	for i, e := range copies {
		names[i] = nameOf(e)
	}
	wanted, err := k.lacking(ctx, to, names)
	if err != nil {
		return err
	}
	var lacking []feed.Entry
	for i, e := range copies {
		if !wanted[i] {
			continue
		}
		if _, _, err := entry.Open(k.env.Directory.Get().Logs(), e); err == nil {
			lacking = append(lacking, e)
		} else {
			unsent[e.Key] = true
		}
	}
	return k.send(ctx, to, lacking, mendLimit)
}
