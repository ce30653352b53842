package feed

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// An auditor that is missing is most often dead, and may stay so for days. A way to one that lives must
// pass a node that no other auditor hears. So after one whole lap, and until a missing auditor gives
// a sign of life, a tour has only those nodes.
const (
	unheardAfter = 3 * rollEvery
	// shortLapSteps is the most steps between two visits of such a tour.
	shortLapSteps = 5
)

// searching reports whether the trouble is new, or an auditor that some other misses is known to live.
func (f *Feed) searching() bool {
	now, self := clock.Now(), f.signer()
	f.mu.Lock()
	defer f.mu.Unlock()
	lives := func(s Signer) bool { return s == self || now.Sub(f.reports[s].arrived) < reportLife }
	for _, r := range f.reports {
		if r.troubled() && (now.Sub(f.troubleChanged) < lapTime || slices.ContainsFunc(r.missing, lives)) {
			return true
		}
	}
	return false
}

// unheard names, at an auditor, the nodes that neither it nor an auditor that it polls has heard lately.
func (f *Feed) unheard() (names []string) {
	for _, p := range f.Roll() {
		if clock.Now().Sub(p.LastHeard) >= unheardAfter {
			names = append(names, p.Name)
		}
	}
	return names
}

// shortLap names the nodes of a tour that need not have all, or else none. It has the missing auditors,
// and a relay's own, who get what it finds.
func (f *Feed) shortLap(auditors []string) (names []string) {
	if len(auditors) == 0 || f.searching() {
		return nil
	}
	if f.options.Auditor {
		names, auditors = f.unheard(), nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range auditors {
		l := f.links[name]
		if l == nil || time.Since(l.rolled) >= unheardAfter {
			return nil
		}
		names = append(append(names, name), l.unheard...)
	}
	missing := map[Signer]bool{}
	for _, r := range f.reports {
		for _, signer := range r.missing {
			missing[signer] = missing[signer] || r.troubled()
		}
	}
	for _, node := range f.env.Directory.Get().Auditors() {
		if missing[SignerOf(node.Key)] {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == f.env.Self })
}
