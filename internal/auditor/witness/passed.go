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
// No other time will do: an earlier one would make the cosignatures on smaller heads since then false.

const (
	// pledgedSteps bounds the steps in one claim, and stepRoom is shared by all claims, which must fit in a message.
	pledgedSteps = 16
	stepRoom     = 4096
)

// climb has the times at which the auditor passed a log's sizes. Those between its steps are forgotten.
type climb struct {
	// floor is that of the next step.
	floor int64
	steps []step
}

// step is a cosignature that passed the sizes from floor up to its own.
type step struct {
	floor, size int64
	root        head.Hash
	at          time.Time
}

// to notes a cosignature.
func (c climb) to(tree head.Tree, at time.Time) climb {
	if tree.N < c.floor {
		return c
	}
	kept := c.steps[:min(len(c.steps), maxWaiting-1)] // The url will reach the oldest first.
	return climb{tree.N + 1, append(kept, step{c.floor, tree.N, tree.Hash, at})}
}

// from forgets the sizes below one.
func (c climb) from(size int64) climb {
	steps := slices.DeleteFunc(c.steps, func(s step) bool { return s.size < size })
	if len(steps) > 0 {
		steps[0].floor = max(steps[0].floor, size)
	}
	return climb{max(c.floor, size), steps}
}

// after takes in another life's claim.
func (c climb) after(claim pledge.Claim) climb {
	if c.floor > 0 {
		return c.from(claim.Tree.N)
	}
	for _, p := range claim.Passed {
		c = climb{p.Floor, c.steps}.to(p.Tree, time.Unix(p.At, 0))
	}
	return climb{max(c.floor, claim.Tree.N), c.steps}
}

// touchedClaims gives each with the first steps of its log's climb, and the one that a cosignature with the time now would add.
func (w *Witness) touchedClaims(now time.Time) (claims []pledge.Claim) {
	logs := max(len(w.chains), len(w.env.Directory.Get().Logs().All()))
	w.mu.Lock()
	defer w.mu.Unlock()
	for log := range w.touched {
		claims = append(claims, w.chains[log]...)
	}
	for i, claim := range claims {
		if len(w.chains[claim.Log]) != 1 {
			continue
		}
		c := w.climbs[claim.Log]
		c.steps = slices.Clone(c.steps[:min(len(c.steps), pledgedSteps, max(stepRoom/logs, 1))])
		claims[i].Passed = nil
		for _, s := range c.to(claim.Tree, now).steps {
			if s.floor < claim.Tree.N {
				claims[i].Passed = append(claims[i].Passed, pledge.Passed{Tree: head.Tree{N: s.size, Hash: s.root}, Floor: s.floor, At: s.at.Unix()})
			}
		}
	}
	return claims
}

func (c climb) passed(size int64) (at time.Time, known bool) {
	i := slices.IndexFunc(c.steps, func(s step) bool { return s.size >= size })
	if i < 0 || size < c.steps[i].floor {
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
