// Package visitor says which addresses are one client. Crowds, fair shares and
// throttles all count by it, so that choosing among one's own addresses gains nothing.
package visitor

import "net/netip"

// siteBits is how much of an IPv6 address names one client: a site is given a
// /48, and chooses the rest.
const siteBits = 48

// ID is an IPv4 address or an IPv6 /48. It must never leave the node's memory.
type ID [16]byte

// Of returns the client behind an address.
func Of(addr netip.Addr) ID {
	id := ID(addr.As16())
	if addr.Unmap().Is6() {
		clear(id[siteBits/8:])
	}
	return id
}
