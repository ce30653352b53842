package custody

import "slices"

// noteStandIns follows the heads of the parcels that an epoch failed to replace. A crowded custodian may
// never take a whole new set of stand-ins, so the old ones count for as long as they are kept. It needs o.mu.
func (o *owner) noteStandIns(plan epochPlan, outcomes []outcome) {
	successors, standIns := map[Name][]Name{}, map[Name][]Name{}
	for _, old := range plan.replaced {
		for _, i := range old.movedTo {
			successors[old.name] = append(successors[old.name], plan.loads[i].sealedAs)
		}
	}
	for _, old := range plan.replaced {
		if len(old.standIns) == 0 || old.hasMoved(outcomes, copied) {
			standIns[old.name] = successors[old.name]
			continue
		}
		for _, name := range old.standIns {
			current := []Name{name}
			if o.records[name] == nil {
				current = successors[name]
			}
			for _, name := range current {
				if !slices.Contains(standIns[old.name], name) {
					standIns[old.name] = append(standIns[old.name], name)
				}
			}
		}
	}
	for name, r := range o.records {
		r.standIns = standIns[name]
	}
}
