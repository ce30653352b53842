package report

import (
	"fmt"
	"slices"
	"strings"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/load"
)

// A network keeps up if promptShare of the heads that can be proven have their proof by the second collection.
const promptCollections, promptShare = 2, 90

// leastAcknowledged is the percentage of hand-ins that even an overloaded network acknowledges in the end.
const leastAcknowledged = 99

// Overload describes a run that failed for want of capacity alone: many proofs were late, nearly all
// hand-ins were acknowledged, nothing but limits on time was missed, and in the end every head was out and
// every node answered. It is nil if the run passed, or failed in any other way.
func (r *Report) Overload() error {
	var prompt int64
	for _, n := range r.Fates.LetGo[:1+promptCollections] {
		prompt += n
	}
	share := percent(prompt, r.Fates.Taken-r.Fates.Held-r.Fates.Conflicting)
	broken := slices.ContainsFunc(slices.Concat(r.Check.Promises[:], r.Check.Rules), func(v check.Verdict) bool {
		return v.State == check.Violated && v.Name != check.RecoveryRule || v.Awaited() != ""
	})
	stalled := r.Fates.Released() == 0 || percent(r.HandIns.Acknowledged, r.HandIns.Offered) < leastAcknowledged
	if r.Passed || broken || stalled || len(r.Missed) > r.missedTimes || share >= promptShare {
		return nil
	}
	return fmt.Errorf("only %.0f%% of proofs came within %v, and so: %s", share, load.CollectAt[promptCollections-1], strings.Join(r.failures(), "; "))
}
