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
const askBacking peer.Method[backingRequest, backing] = "judge.backing"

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
		j.noteMajority(&b, h)
	}
	if b.Len() > 0 {
		j.env.Store.WriteSync(&b)
	}
}

func (j *Judge) serveBacking(_ context.Context, _ string, asked backingRequest) (backing, error) {
	m := j.Mirrors.Of(asked.Log)
	if m == nil || len(asked.Trees) > offeredAtOnce {
		return backing{}, errors.New("backing is only for a few trees of a listed log")
	}
	if j.Mirrors.IsOffPledge(asked.Log) {
		return backing{}, nil
	}
	reached, _ := m.Served(0)
	stored, _ := j.env.Store.Get(offeredKey(asked.Log))
	if tree, err := peer.Decode[head.Tree](stored); err == nil && j.vouches(asked.Log, tree) {
		reached = max(reached, tree.N)
	}
	if !m.IsUnbound() {
		j.with(asked.Log, func(d *docket) { reached = max(reached, d.offered) })
	}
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
		if backs && asked.ToCosign {
			return j.backingToCosign(asked.Log, tree.N), nil
		} else if backs {
			return backing{Size: tree.N}, nil
		}
	}
	return backing{}, nil
}

// backedByMost returns the largest size that a majority of the auditors backs, or 0.
func (j *Judge) backedByMost(ctx context.Context, asked backingRequest) (size int64) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	d := j.env.Directory.Get()
	auditors, majority := d.Auditors(), len(d.Auditors())/2+1
	if asked.ToCosign {
		auditors, majority = d.Authors(), cosigningMajority(d)
	}
	ask := func(ctx context.Context, name string) (backing, error) {
		if name == j.env.Self {
			return j.serveBacking(ctx, name, asked)
		}
		return askBacking.Call(ctx, j.env.Net, name, asked)
	}
	var heard []backing
	largest := asked.Trees[len(asked.Trees)-1].N
	for _, backed := range peer.Gather(ctx, directory.NamesOf(auditors), ask) {
		heard = append(heard, backed)
		if size = min(mostBacked(heard, majority), largest); size == largest {
			break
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
				j.takeBackedOffer(ctx, log.ID())
				j.seekLeaversPollen(ctx, log)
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
