package check

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// SeenByAnHeir is the excuse for a head that was read after its relay's lease may have lapsed.
const SeenByAnHeir = "sighting at an heir, a stated limit"

// checkMix follows the private heads: only a client's hand-in can have brought
// them into the network, so each sighting away from that relay is a release.
func (f *facts) checkMix() Verdict {
	v := newVerdict("4. a client's head leaves only with a crowd of 50")
	for _, h := range f.heads {
		if !h.private || len(h.outcomes) == 0 {
			continue
		}
		if len(h.outcomes) >= record.MaxRelays || slices.ContainsFunc(h.outcomes, func(o record.Outcome) bool { return !f.honest(o.Relay) }) {
			v.Excused["handed to a malicious relay, or to very many"]++
			continue
		}
		// A parcel names its relay, so neither a crowd nor a lapse makes up for this.
		if i := slices.IndexFunc(h.leaks, func(s record.Sighting) bool { return s.Via == record.ViaCollusion }); i >= 0 {
			v.fail("%v, handed to %s, was read in its parcel by %s and its allies", h, h.outcomes[0].Relay, h.leaks[i].Node)
			continue
		}
		leak, released := f.firstRelease(&v, h)
		v.require(!released || f.mayRelease(h, leak), "%v, handed to %s, was at %s (%s) %v later, before any crowd",
			h, h.outcomes[0].Relay, leak.Node, leak.Via, leak.At.Sub(h.outcomes[0].Sent).Round(time.Millisecond))
	}
	f.checkLogsLearnNothing(&v)
	return v
}

func (f *facts) firstRelease(v *Verdict, h *head) (record.Sighting, bool) {
	for _, leak := range h.leaks {
		atHome := slices.ContainsFunc(h.outcomes, func(o record.Outcome) bool { return o.Relay == leak.Node })
		inherited := slices.ContainsFunc(h.outcomes, func(o record.Outcome) bool { return f.mayHaveHeirs(o.Relay, o.Sent, leak.At) })
		switch {
		case leak.Via == record.ViaDisk && atHome:
		case inherited && !isServed(leak.Via):
			v.Excused[SeenByAnHeir]++
		default:
			return leak, true
		}
	}
	return record.Sighting{}, false
}

// mayRelease reports whether any relay that had the head can have had a crowd
// for it by the time of the leak: its own, a pooled one, or an heir's.
func (f *facts) mayRelease(h *head, leak record.Sighting) bool {
	anyCrowd := !f.crowds.first.IsZero() && !f.crowds.first.After(leak.At)
	return slices.ContainsFunc(h.outcomes, func(o record.Outcome) bool {
		others := f.crowds.elsewhere(o.Relay, leak.At) + f.crowds.liars
		return !o.Sent.After(leak.At) && (others >= f.crowds.senders ||
			anyCrowd && f.mayHaveHeirs(o.Relay, o.Sent, leak.At) ||
			f.ownCrowd(o, leak.At, func(earlier *head) time.Time { return earlier.outcomes[0].Sent }))
	})
}
