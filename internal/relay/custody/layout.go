package custody

import (
	"fmt"
	"slices"
	"sync"

	"keelstone.example/treepollen/internal/shared/directory"
)

// A layout is the hash of all that an edition says about who keeps parcels. Copies
// count only under the layout that they were made for. The zero value is an unknown one.
type layout Name

// A layoutMark is a layout's short form in a lock. It tells an owner with a new disk what a parcel was sealed for.
type layoutMark [8]byte

func (l layout) mark() layoutMark { return layoutMark(l[:]) }

// layouts remembers the last layout, since it is asked for with every parcel.
type layouts struct {
	mu    sync.Mutex
	under *directory.Directory
	last  layout
}

func (l *layouts) of(d *directory.Directory) layout {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.under != d {
		var text []byte
		for _, n := range slices.Concat(d.Relays(), leaversOf(d)) {
			text = fmt.Appendf(text, "%q %x %x %q %q %t\n", n.Name, n.Key, n.OldKey, n.Zone, n.Operator, n.Leaving)
			if d.SiteRelays(n.Name) != nil {
				text = fmt.Appendln(text, d.Site(n.Name))
			}
		}
		l.under, l.last = d, layout(shortHash(text))
	}
	return l.last
}

func leaversOf(d *directory.Directory) []directory.Node {
	return slices.DeleteFunc(d.Spec().Nodes, func(n directory.Node) bool { return n.Role != directory.Relay || !n.Leaving })
}
