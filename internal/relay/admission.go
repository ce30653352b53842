package relay

import "net/netip"

// Takes implements intake.Backend.
func (r *Relay) Takes(netip.Addr) bool { return true }
