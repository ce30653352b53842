package check

import (
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// checkFound asks more than promise 1: once any auditor has shown a head, each one that the last
// sweep asks must show it, though only its homes keep it and two of those may be gone.
func (f *facts) checkFound() Verdict {
	v := newVerdict("an acknowledged head is found through any auditor")
	for _, l := range f.Lookups {
		switch h := f.open(l.Head).head; {
		case h == nil:
		case l.Found:
			v.pass()
		case len(h.held) == 0 || l.Asked.Sub(h.public) < passOnTime || h.log.hasLeft(f.End): // promise 1 judges these
		case f.mayBeFolded(h):
			v.Excused[folded]++
		case len(h.kept) == 0 && f.lostWithItsHomes(h):
			v.Excused["look-up of an "+homesLost]++
		case f.isCutOff(l.Node) || f.onlyBeyondACut(h):
			v.Excused["asked at, or shown only by, an auditor that is cut off from others"]++
		default:
			v.fail("%s does not find %v, which an auditor showed %v before", l.Node, h, l.Asked.Sub(h.public).Round(time.Second))
		}
	}
	return v
}

// isCutOff reports whether a node lacks some of its links at the end.
func (f *facts) isCutOff(node string) bool {
	return f.faults.of(node, f.End, f.End, record.Cut, record.Hindered).lasting()
}

func (f *facts) onlyBeyondACut(h *head) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(h.held)), func(auditor string) bool { return !f.isCutOff(auditor) })
}

// checkAskers judges who asked the logs for what. Stand-ins ask too, so an auditor's fault, or a
// log that fails its homes, lifts the bound on askers.
func (f *facts) checkAskers() (relays, ranges Verdict) {
	relays, ranges = newVerdict("no relay contacts a log"), newVerdict("only its three homes ask a log about an old range")
	disturbed := slices.ContainsFunc(f.faults, func(fault record.Fault) bool {
		return f.nodes[fault.Node].Role == record.Auditor || fault.Kind == record.Cut || fault.Kind == record.Hindered
	})
	for _, a := range f.Asked {
		for _, node := range slices.Sorted(maps.Keys(a.Requests)) {
			if f.nodes[node].Role == "" {
				relays.Excused["log that could not tell who asked"]++
			} else if f.honest(node) {
				relays.require(f.nodes[node].Role != record.Relay, "%s sent %q %d requests", node, a.Origin, a.Requests[node])
			}
		}
		all, crowded := 0, 0
		for askers, n := range a.RangesByAskers {
			if all += n; askers > homes {
				crowded += n
			}
		}
		switch l := f.logs[a.Origin]; {
		case all == 0 || l == nil:
		case disturbed || l.Withholds || l.split:
			ranges.Excused["log that stand-ins may have asked"]++
		default:
			// A slow home is passed by, and every auditor may look into a fork.
			ranges.require(crowded <= all/100+l.forks, "%d of %d old ranges of %q were asked for by more than %d nodes", crowded, all, a.Origin, homes)
		}
	}
	return relays, ranges
}

// checkLogsLearnNothing belongs to promise 4: only a head that has gone up makes a node ask about an old range.
func (f *facts) checkLogsLearnNothing(v *Verdict) {
	for _, a := range f.Asked {
		if !a.FirstOld.IsZero() && !f.Replays && f.crowds.liars < f.crowds.senders {
			v.require(!f.crowds.first.IsZero() && !f.crowds.first.After(a.FirstOld), "%q was asked about an old range before any relay had a crowd", a.Origin)
		}
	}
}
