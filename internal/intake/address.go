package intake

import (
	"bytes"
	"net/netip"
	"slices"
	"unsafe"

	"keelstone.example/treepollen/internal/visitor"
)

// proxies are the front proxies whose X-Forwarded-For is believed.
type proxies []netip.Prefix

func (p proxies) trust(addr netip.Addr) bool {
	return slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(addr) })
}

// client returns who is behind a request from the socket address peer. Each
// proxy appends the address that it saw to X-Forwarded-For, so the rightmost
// hop that is no trusted proxy is the last one that the client could not choose.
// A proxy that names nobody, or nonsense, is itself the client.
func (p proxies) client(peer netip.Addr, forwardedFor [][]byte) netip.Addr {
	client := peer
	for _, line := range slices.Backward(forwardedFor) {
		for end := len(line); end >= 0; {
			if !p.trust(client) {
				return client
			}
			comma := bytes.LastIndexByte(line[:end], ',')
			hop, ok := parseHop(line[comma+1 : end])
			if !ok {
				return client
			}
			client, end = hop, comma
		}
	}
	return client
}

// parseHop reads one address, with or without a port.
func parseHop(text []byte) (netip.Addr, bool) {
	text = bytes.TrimSpace(text)
	hop := unsafe.String(unsafe.SliceData(text), len(text)) // not kept; a copy would be the fast path's only allocation
	if addr, err := netip.ParseAddr(hop); err == nil {
		return plain(addr), true
	}
	withPort, err := netip.ParseAddrPort(hop)
	return plain(withPort.Addr()), err == nil
}

// plain leaves one spelling of each address.
func plain(addr netip.Addr) netip.Addr { return addr.Unmap().WithZone("") }

// A source is the unit that resources are shared between: all the addresses
// that one client can choose from.
type source = visitor.ID
