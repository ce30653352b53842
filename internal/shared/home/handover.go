package home

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// After a change of auditors, one that was silent may have the only hashes of some folded heads.
// The others cannot wait for it, since it may be dead. They take its hashes when it answers again,
// and it is not ready until they have.

// taken asks whether an auditor has the caller's hashes, under a roster.
const taken peer.Method[uint64, taking] = "home.taken"

// untakenKey names the auditors whose hashes this disk has not taken since the roster changed.
var untakenKey = kv.Key(kv.SpaceHome, []byte("untaken"))

type taking struct {
	// Unable means that the auditor has another roster, or gets no answer from the caller.
	Done, Unable bool
}

// handover is how far the hashes have got, in both directions.
type handover struct {
	mu sync.Mutex
	// untaken is as under untakenKey, for roster. Those that are silent cannot be taken from now.
	roster  uint64
	untaken []string
	silent  map[string]bool
	// takers are those that this auditor waits for, under the roster asked.
	asked  uint64
	takers map[string]bool
}

// HandedOver reports whether the auditors that answer have this one's hashes of folded heads.
func (k *Keeper) HandedOver() bool {
	if _, folded := k.env.Store.Get(foldedKey); !folded {
		return true
	}
	h := &k.handover
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.asked == rosterOf(k.env.Directory.Get()) && len(h.takers) == 0
}

// listUntaken begins a restoring. Its write is synced with the mark, without which the next start repeats it.
func (k *Keeper) listUntaken(d *directory.Directory, last mark) {
	h := &k.handover
	h.mu.Lock()
	defer h.mu.Unlock()
	stored, _ := k.env.Store.Get(untakenKey)
	h.untaken, _ = peer.Decode[[]string](stored) // Having none is normal.
	h.roster, h.silent = rosterOf(d), map[string]bool{}
	if last.Roster != h.roster && isAuditor(d, k.env.Self) {
		h.untaken = k.otherAuditors(d)
		k.env.Store.Write(storingUntaken(h.untaken))
	}
}

func storingUntaken(names []string) *kv.Batch {
	var b kv.Batch
	b.Set(untakenKey, peer.Encode(names))
	return &b
}

func (k *Keeper) otherAuditors(d *directory.Directory) []string {
	return auditorsFrom(d, 0, len(d.Auditors()), func(name string) bool { return name != k.env.Self })
}

func (k *Keeper) isUntaken(name string) bool {
	k.handover.mu.Lock()
	defer k.handover.mu.Unlock()
	return slices.Contains(k.handover.untaken, name)
}

// noteTaking records a giver's progress under d.
func (k *Keeper) noteTaking(d *directory.Directory, name string, p progress) {
	h := &k.handover
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.Index(h.untaken, name); i >= 0 && h.roster == rosterOf(d) {
		if h.silent[name] = p == passedBy; p >= gaveLittle {
			h.untaken = slices.Delete(h.untaken, i, i+1)
			k.env.Store.WriteSync(storingUntaken(h.untaken)) // The hashes too, before the giver hears of it.
		}
	}
}

func (k *Keeper) serveTaken(_ context.Context, from string, roster uint64) (taking, error) {
	h := &k.handover
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.roster != roster {
		return taking{Unable: true}, nil
	}
	return taking{Done: !slices.Contains(h.untaken, from), Unable: h.silent[from]}, nil
}

// handOver takes from and waits for each other auditor, anew under each roster.
func (k *Keeper) handOver(ctx context.Context) {
	for h := &k.handover; ctx.Err() == nil; {
		changed, d := k.env.Directory.Changed(), k.env.Directory.Get()
		var others []string
		if isAuditor(d, k.env.Self) {
			others = k.otherAuditors(d)
		}
		h.mu.Lock()
		h.asked, h.takers = rosterOf(d), map[string]bool{}
		for _, name := range others {
			h.takers[name] = true
		}
		h.mu.Unlock()
		under, stop := context.WithCancel(peer.Brief(ctx))
		var working sync.WaitGroup
		for _, name := range others {
			working.Go(func() { k.takeLate(under, d, name) })
			working.Go(func() { k.awaitTaker(under, d, name) })
		}
		for ctx.Err() == nil && rosterOf(k.env.Directory.Get()) == rosterOf(d) {
			clock.SleepOrWake(ctx, reviewPause, changed)
			changed = k.env.Directory.Changed()
		}
		stop()
		working.Wait()
	}
}

// takeLate goes on with an auditor that the restoring has passed by.
func (k *Keeper) takeLate(ctx context.Context, d *directory.Directory, name string) {
	for k.sure.Load() != k.dutyOf(d) {
		if !clock.Sleep(ctx, probePause) {
			return
		}
	}
	if !k.isUntaken(name) {
		return
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	k.awaitGiver(ctx, d, name, true, func(_ string, folded bool) bool { return folded }, func(p progress) {
		if p >= gaveLittle {
			stop()
		}
	})
}

// awaitTaker asks an auditor until it has this one's hashes. One that is silent or unable counts only once it gets on again.
func (k *Keeper) awaitTaker(ctx context.Context, d *directory.Directory, name string) {
	for h, worked := &k.handover, time.Now(); ; {
		call, cancel := context.WithTimeout(ctx, callLimit)
		answer, err := taken.Call(call, k.env.Net, name, rosterOf(d))
		cancel()
		patience := lostAfter
		if err != nil {
			patience = callLimit
		} else if !answer.Unable {
			worked = time.Now()
		}
		waits, pause := !answer.Done && time.Since(worked) < patience, 200*time.Millisecond
		h.mu.Lock()
		if h.takers[name] = true; !waits {
			delete(h.takers, name)
			pause = probePause
		}
		h.mu.Unlock()
		if answer.Done || !clock.Sleep(ctx, pause) {
			return
		}
	}
}
