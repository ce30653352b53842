package witness

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// Pollen must be a polled head, and witness calls may pass each one before the log's url serves it.
// A cosignature says that nothing larger was cosigned before its time. So such a head gets the time
// at which the auditor passed it, as if it had come with that call.

// climb has the times at which this life first cosigned each size of a log, from floor on.
type climb struct {
	floor int64
	steps []step
}

type step struct {
	size int64
	root head.Hash
	at   time.Time
}

// to notes a cosignature.
func (c climb) to(tree head.Tree, at time.Time) climb {
	if _, known := c.passed(tree.N); known || tree.N < c.floor {
		return c
	}
	if len(c.steps) == maxWaiting { // Two steps become one. An earlier time claims less.
		c.steps[1].at, c.steps = c.steps[0].at, c.steps[1:]
	}
	c.steps = append(c.steps, step{tree.N, tree.Hash, at})
	return c
}

// from forgets the sizes below one.
func (c climb) from(size int64) climb {
	return climb{max(c.floor, size), slices.DeleteFunc(c.steps, func(s step) bool { return s.size < size })}
}

// after takes in another life's claim. Its one time stands for all that life's steps, since an earlier time claims less.
func (c climb) after(claim pledge.Claim) climb {
	p := claim.Passed
	if p == nil || c.floor > 0 || len(c.steps) > 0 {
		return c.from(claim.Tree.N)
	}
	return climb{floor: p.Floor}.to(p.Tree, time.Unix(p.At, 0)).to(claim.Tree, time.Unix(p.At, 0))
}

// withTimes adds to each claim the first step of its log's climb.
func (w *Witness) withTimes(claims []pledge.Claim) []pledge.Claim {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, claim := range claims {
		if c := w.climbs[claim.Log]; len(c.steps) > 0 && c.floor < claim.Tree.N && len(w.chains[claim.Log]) == 1 {
			first := c.steps[0]
			claims[i].Passed = &pledge.Passed{Tree: head.Tree{N: first.size, Hash: first.root}, Floor: c.floor, At: first.at.Unix()}
		}
	}
	return claims
}

func (c climb) passed(size int64) (at time.Time, known bool) {
	i := slices.IndexFunc(c.steps, func(s step) bool { return s.size >= size })
	if i < 0 || size < c.floor {
		return time.Time{}, false
	}
	return c.steps[i].at, true
}

// lastStepOn is the largest size that this life has cosigned on a branch, or 0. Up to there, the branch is a prefix of the latest tree.
func (w *Witness) lastStepOn(log head.LogID, onBranch func(head.Tree) bool) int64 {
	w.mu.Lock()
	steps := slices.Clone(w.climbs[log].steps)
	w.mu.Unlock()
	for _, s := range slices.Backward(steps) {
		if onBranch(head.Tree{N: s.size, Hash: s.root}) {
			return s.size
		}
	}
	return 0
}

// cosignPassed offers relays a cosignature on a prefix of the log's latest tree, whose pledge covers it.
func (w *Witness) cosignPassed(h head.Head) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if at, known := w.climbs[h.LogID()].passed(h.Size()); known {
		w.offer(cosigned{key: entry.HeadKey(h), line: w.cosigner.Cosign(h, at)})
	}
}
