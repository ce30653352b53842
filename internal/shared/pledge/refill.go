package pledge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// A starting keeper asks each auditor so often, and then its other keepers.
	refillTries = 3
	refillPause = 100 * time.Millisecond
	copyPause   = 2 * time.Second
)

// beganEmptyKey marks a disk that was empty under a release that copies pledges.
var beganEmptyKey = kv.Key(kv.SpaceWitness, []byte("began empty"))

func (k *Keeper) noteEmptyDisk() {
	var b kv.Batch
	b.Set(beganEmptyKey, nil)
	k.env.Store.WriteSync(&b)
}

func (k *Keeper) predatesCopies() bool {
	_, marked := k.env.Store.Get(beganEmptyKey)
	return !marked
}

// Run fetches the pledges that an old or empty disk lacks, and returns.
func (k *Keeper) Run(ctx context.Context) {
	var asking, awaited sync.WaitGroup
	defer asking.Wait()
	d := k.env.Directory.Get()
	for _, auditor := range d.Auditors() {
		if slices.Contains(keepersOf(d, auditor.Name), k.env.Self) {
			awaited.Add(1)
			asking.Go(func() {
				release := sync.OnceFunc(awaited.Done)
				defer release()
				if !k.refill(ctx, auditor.Name) {
					k.copyFromKeepers(ctx, auditor, release)
				}
			})
		}
	}
	awaited.Wait()
	k.restored.Store(true)
}

// Restored reports whether Run has made up for what this disk may have lost, so that the next keeper may lose its disk.
func (k *Keeper) Restored() bool { return k.restored.Load() }

// refill reports whether the auditor gave its pledge. One that has just started has none to give.
func (k *Keeper) refill(ctx context.Context, auditor string) bool {
	for range refillTries {
		call, cancel := context.WithTimeout(peer.Brief(ctx), callLimit)
		p, err := getLast.Call(call, k.env.Net, auditor, struct{}{})
		if cancel(); err == nil && p.Mark.Number > 0 {
			_, err = k.put(ctx, auditor, p) // It is a Put that comes late, and may be refused like one.
			return err == nil
		}
		if err == nil || !clock.Sleep(ctx, refillPause) {
			break
		}
	}
	return false
}

// copyFromKeepers takes the newest pledge that the other keepers have. A recall counts on whoever holds
// one, so an empty disk waits until no silent keeper can have the only copy of a later pledge.
// A disk that was merely upgraded has lost nothing. It calls release, so that the upgrade can go on.
func (k *Keeper) copyFromKeepers(ctx context.Context, auditor directory.Node, release func()) {
	s, warned := search{heard: map[string]Pledge{k.env.Self: {}}}, false
	for asked := keepersOf(k.env.Directory.Get(), auditor.Name); ; {
		older := k.askForCopies(ctx, auditor, &s, asked)
		d := k.env.Directory.Get()
		if listed, _ := d.Node(auditor.Name); !listed.Key.Equal(auditor.Key) {
			return
		}
		if asked = s.decisive(s.pledgedTo(d)); len(asked) == 0 || load(k.env.Store, auditor.Key).Mark.Number > 0 {
			break
		}
		if older && k.predatesCopies() {
			release()
			warned = true // It is ready, whoever falls silent later.
		} else if !warned {
			warned = true
			k.env.Log.Warn("not ready until an auditor or these keepers of its pledge answer or leave the directory", "auditor", auditor.Name, "nodes", asked)
		}
		if !clock.Sleep(ctx, copyPause) {
			return
		}
	}
	for _, p := range s.newest() {
		k.store(auditor.Key, p)
	}
}

// askForCopies reports whether some keeper is of a release that gives none.
func (k *Keeper) askForCopies(ctx context.Context, auditor directory.Node, s *search, keepers []string) (older bool) {
	unheard := s.unheard(keepers)
	answers := callAll(peer.Brief(ctx), k.env.Net, ctx.Done(), unheard, getCopy, auditor.Name)
	for range unheard {
		if a := <-answers; a.err == nil {
			s.heard[a.from] = genuine(auditor.Key, a.reply)
		} else if errors.Is(a.err, peer.ErrUnknownMethod) {
			older = true
		}
	}
	return older
}
