package judge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// An auditor goes beyond its own polls only with a majority of the auditors: to give verdicts by its
// outlook, and to cosign a log that does not answer it.

// askBacking gives the largest size that an auditor backs, among some trees of one branch.
const askBacking peer.Method[backingRequest, int64] = "judge.backing"

const offeredAtOnce = 32

type backingRequest struct {
	Log head.LogID
	// Trees are in order of size.
	Trees []head.Tree
	// ToCosign counts only what the auditor's own polls or cosignatures have reached.
	ToCosign bool `cbor:",omitempty"`
}

func offeredKey(log head.LogID) []byte { return kv.Key(kv.SpaceJudge, []byte("vouched"), log[:]) }

// KeepOffered stores the trees that this auditor has cosigned for the pollen, so that it can back them under any later key.
func (j *Judge) KeepOffered(heads []head.Head) {
	var b kv.Batch
	for _, h := range heads {
		b.Set(offeredKey(h.LogID()), peer.Encode(h.Tree()))
	}
	if b.Len() > 0 {
		j.env.Store.WriteSync(&b)
	}
}

func (j *Judge) serveBacking(_ context.Context, _ string, asked backingRequest) (int64, error) {
	m := j.Mirrors.Of(asked.Log)
	if m == nil || len(asked.Trees) > offeredAtOnce {
		return 0, errors.New("backing is only for a few trees of a listed log")
	}
	if j.Mirrors.IsOffPledge(asked.Log) {
		return 0, nil
	}
	reached, _ := m.Served(0)
	stored, _ := j.env.Store.Get(offeredKey(asked.Log))
	if tree, err := peer.Decode[head.Tree](stored); err == nil && j.vouches(asked.Log, tree) {
		reached = max(reached, tree.N)
	}
	j.with(asked.Log, func(d *docket) { reached = max(reached, d.offered) })
	for _, tree := range slices.Backward(asked.Trees) {
		backs := j.vouches(asked.Log, tree)
		if asked.ToCosign {
			backs = backs && tree.N <= reached
		} else if !backs {
			j.withOutlook(asked.Log, func(o *outlook) {
				if backs = o.has(tree); backs {
					o.backedAt = time.Now()
				}
			})
		}
		if backs {
			return tree.N, nil
		}
	}
	return 0, nil
}

// backedByMost returns the largest size that a majority of the auditors backs, or 0.
func (j *Judge) backedByMost(ctx context.Context, asked backingRequest) (size int64) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	d := j.env.Directory.Get()
	auditors, seats := d.Auditors(), len(d.Auditors())
	if asked.ToCosign { // Leavers speak for their successors, whom a log that has ended will never answer.
		auditors, seats = d.Authors(), max(seats, len(d.Leavers(directory.Auditor)))
	}
	answers := make(chan int64, len(auditors))
	for _, auditor := range auditors {
		go func() {
			var backed int64 // One that fails backs nothing.
			if auditor.Name == j.env.Self {
				backed, _ = j.serveBacking(ctx, auditor.Name, asked)
			} else {
				backed, _ = askBacking.Call(ctx, j.env.Net, auditor.Name, asked)
			}
			answers <- backed
		}()
	}
	var sizes []int64
	largest, majority := asked.Trees[len(asked.Trees)-1].N, seats/2+1
	for len(sizes) < len(auditors) && size < largest {
		if sizes = append(sizes, min(<-answers, largest)); len(sizes) >= majority {
			slices.Sort(sizes)
			size = sizes[len(sizes)-majority]
		}
	}
	return size
}

// seekBacking runs apart from the reviews, which a slow log can hold up for longer than a backing lasts.
func (j *Judge) seekBacking(ctx context.Context) {
	var asking sync.WaitGroup
	defer must.Wait(&asking)
	for clock.Sleep(ctx, backingLife/4) {
		for _, log := range j.env.Directory.Get().Logs().All() {
			asking.Go(func() {
				j.agreeOnOutlook(ctx, log.ID())
				j.raiseCeiling(ctx, log)
			})
		}
	}
}

func (j *Judge) agreeOnOutlook(ctx context.Context, log head.LogID) {
	var trees []head.Tree
	anyOpen, began := false, time.Now()
	if j.with(log, func(d *docket) { anyOpen = d.unresolved > 0 }); anyOpen {
		j.withOutlook(log, func(o *outlook) { trees = o.offer() })
	}
	if len(trees) == 0 {
		return
	}
	size := j.backedByMost(ctx, backingRequest{Log: log, Trees: trees})
	j.withOutlook(log, func(o *outlook) {
		if slices.ContainsFunc(trees, func(tree head.Tree) bool { return tree.N == size && o.has(tree) }) && began.After(o.agreedAt) {
			o.agreed, o.agreedAt = size, began
		}
	})
}
