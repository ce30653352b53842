package custody

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

// A relay that lacks a parcel may not know it, but one that has it does. So each relay answers for what it
// has: here as an owner, in misplaced.go as a custodian, and in crowded.go as an heir that cannot adopt.

// Problem says why it is not yet safe to take a relay away, and whom this one waits for. It is empty if it is safe.
func (c *Custody) Problem() string {
	if c.owner.isRecovering() {
		return "the relay is getting its parcels back from its custodians"
	}
	for _, check := range []func() string{c.owner.reportProblem, c.owner.moveProblem, c.owner.copyProblem, c.vault.estateProblem, c.vault.greetingProblem} {
		if problem := check(); problem != "" {
			return problem
		}
	}
	return ""
}

// mostNamed keeps a problem to one line.
const mostNamed = 6

func inWords(names []string) string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) > mostNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:mostNamed], ", "), len(names)-mostNamed)
	}
	return strings.Join(names, ", ")
}

// isRecovering reports whether parcels of an earlier life are yet to be fetched or sealed again.
func (o *owner) isRecovering() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.caughtUp {
		return false
	}
	lacking := 0
	for _, l := range o.links {
		if o.awaitsParcels(l) {
			lacking++
		}
	}
	for _, r := range o.records {
		if r.reclaimed {
			return true
		}
	}
	if lacking > o.sizes().LyingCustodians() {
		return true
	}
	select {
	case <-o.ready:
		o.caughtUp = true
	default:
	}
	return false
}

// awaitsParcels reports whether a custodian that is in touch has parcels that this relay lacks. It needs o.mu.
func (o *owner) awaitsParcels(l *link) bool {
	return len(o.stillLacked(l)) > 0 && (!l.isDown() || time.Since(l.downSince) < paceOf(o.env).lease)
}

// reportProblem lasts while more custodians than may lie have yet to say what they hold, and are not plainly dead.
func (o *owner) reportProblem() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	unheard := slices.DeleteFunc(namesOf(Custodians(o.env.Directory.Get(), o.env.Self)), func(name string) bool {
		l := o.links[name]
		return l == nil || !l.reportAt.IsZero() || l.isDown() && l.storedAt.IsZero()
	})
	if len(unheard) <= o.sizes().LyingCustodians() {
		return ""
	}
	return "the relay waits for " + inWords(unheard) + " to list the parcels that they hold for it"
}

// moveProblem lasts until an epoch has made its copies under the present layout, and every parcel is where that says.
func (o *owner) moveProblem() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	d := o.env.Directory.Get()
	moving := o.placedUnder != o.layouts.of(d)
	for _, r := range o.records {
		// A liar can return old parcels one by one, so those count only once an epoch has failed to replace them.
		moving = moving || !r.reclaimed && o.isOutdated(d, r) || r.owed && o.isAstray(r, sizesOf(d).LyingCustodians(), sizesOf(d).LyingHolders(), o.takesCopies)
	}
	if !moving {
		return ""
	}
	_, holders := d.CustodyHolders(o.env.Self)
	if absent := slices.DeleteFunc(slices.Clone(holders), o.takesCopies); len(absent) > 0 {
		holders = absent
	}
	return "the relay is moving its parcels to the relays that the directory names, and waits for " + inWords(holders)
}

// isOutdated reports whether a parcel may have been sealed for other relays than d has. An earlier release's has
// no mark, only its edition. The vault answers for an inherited one. It needs o.mu.
func (o *owner) isOutdated(d *directory.Directory, r *record) bool {
	if r.key == nil {
		return !r.inherited && r.mark != o.layouts.of(d).mark() && r.serial != d.Serial()
	}
	return r.key.layout != o.layouts.of(d)
}

// isAstray reports whether a parcel or its key counts on relays that stood in for
// the usual ones, though more than so many of those could take it now. It needs o.mu.
func (o *owner) isAstray(r *record, custodians, keyHolders int, isBack func(name string) bool) bool {
	strays := func(p *placed, usual []string, borne int) bool {
		holding, back := 0, 0
		for _, name := range usual {
			if slices.ContainsFunc(p.holders, func(h holder) bool { return h.name == name }) {
				holding++
			} else if isBack(name) {
				back++
			}
		}
		return holding < p.quorum.Total && back > borne && o.stands(p)
	}
	return r.key != nil && (strays(&r.placed, r.key.usualCustodians, custodians) || strays(&r.key.placed, r.key.usualHolders, keyHolders))
}

// takesCopies needs o.mu.
func (o *owner) takesCopies(name string) bool {
	l := o.links[name]
	return l != nil && l.answers() && !l.isPassedOver()
}

// isSteady is false for a relay that has lately been slow. Were a backlog moved back to it at once, it would move again
// whenever another was slow in its turn. It needs o.mu.
func (o *owner) isSteady(name string) bool {
	return o.takesCopies(name) && time.Since(o.links[name].lateAt) >= paceOf(o.env).lease
}

func (l *link) answers() bool { return !l.isDown() && (!l.reportAt.IsZero() || !l.storedAt.IsZero()) }

// copyProblem lasts while a parcel has too few copies, and a relay that answers could add one. Dead relays
// are not waited for, as long as one other has it all: the disks of the rest may still need replacing.
func (o *owner) copyProblem() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	d := o.env.Directory.Get()
	var thin []*record
	for _, r := range o.records {
		if r.owed && !r.passedOn && o.isThin(r, sizesOf(d)) {
			thin = append(thin, r)
		}
	}
	if len(thin) == 0 && !o.short {
		return ""
	}
	var having, lacking []string
	near := o.nearby(sizesOf(d).Holders)
	for _, node := range near {
		l := o.links[node.Name]
		if l == nil || !l.answers() {
			continue
		}
		held, isCustodian := setOf(l.holds), o.isAmong(sizesOf(d).Custodians, l)
		if slices.ContainsFunc(thin, func(r *record) bool { return o.couldAddTo(d, r, held, isCustodian) }) {
			lacking = append(lacking, l.name)
		} else {
			having = append(having, l.name)
		}
	}
	isLast := len(near) >= len(d.Holding())-1 // It says the same with empty parcels, so as not to show whether a head waits.
	if len(having)+len(lacking) == 0 && (len(thin) > 0 || isLast) {
		lacking = namesOf(Custodians(d, o.env.Self))
	}
	if liars := sizesOf(d).LyingCustodians(); len(lacking) == 0 || len(lacking) <= liars && len(having) > liars {
		return ""
	}
	return "the relay's parcels are short of copies, and it waits for " + inWords(lacking) + " to take them"
}

// isThin reports whether a parcel has lost more copies or shares than liars can deny. Those
// of one that this process did not seal are unknown, which matters once an epoch has failed. It needs o.mu.
func (o *owner) isThin(r *record, sizes Sizes) bool {
	if r.key == nil {
		return o.short
	}
	return len(o.liveHolders(&r.placed)) < sizes.Copies-sizes.LyingCustodians() || len(o.liveHolders(&r.key.placed)) < sizes.Shares-sizes.LyingHolders()
}
