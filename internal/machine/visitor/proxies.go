package visitor

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
)

// Proxies are the front proxies whose X-Forwarded-For is believed.
type Proxies []netip.Prefix

// Trust reports whether addr is one of them.
func (p Proxies) Trust(addr netip.Addr) bool {
	return slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(addr) })
}

// Client returns who is behind a request from the socket address peer. Each
// proxy appends the address that it saw to X-Forwarded-For, so the rightmost
// hop that is no trusted proxy is the last one that the client could not choose.
// A proxy that names nobody, or nonsense, is itself the client.
func (p Proxies) Client(peer netip.Addr, forwardedFor [][]byte) netip.Addr {
	client := peer
	for _, line := range slices.Backward(forwardedFor) {
		for end := len(line); end >= 0; {
			if !p.Trust(client) {
				return client
			}
			comma := bytes.LastIndexByte(line[:end], ',')
			hop, ok := parseHop(string(bytes.TrimSpace(line[comma+1 : end])))
			if !ok {
				return client
			}
			client, end = hop, comma
		}
	}
	return client
}

// parseHop reads one address, with or without a port.
func parseHop(hop string) (netip.Addr, bool) {
	if addr, err := netip.ParseAddr(hop); err == nil {
		return Plain(addr), true
	}
	withPort, err := netip.ParseAddrPort(hop)
	return Plain(withPort.Addr()), err == nil
}

// Plain leaves one spelling of each address.
func Plain(addr netip.Addr) netip.Addr { return addr.Unmap().WithZone("") }

// Arrival is how a request came, without any address. It lets "treepollen check" test the proxies.
type Arrival struct {
	// Forwarded is set if the request had an X-Forwarded-For.
	Forwarded bool `json:"forwarded"`
	// Trusted is set if it came from a trusted proxy.
	Trusted bool `json:"trusted"`
	// Private is set if it counts under a loopback or private address.
	Private bool `json:"private"`
	// Claimed is set if it counts under Probe.
	Claimed bool `json:"claimed"`
}

// Probe is an address that no client has, and that a check claims to have.
var Probe = netip.MustParseAddr("192.0.2.255")

type arrivalKey struct{}

// Note puts a request's Arrival in its context.
func (p Proxies) Note(ctx context.Context, peer netip.Addr, forwardedFor [][]byte) context.Context {
	client := p.Client(peer, forwardedFor)
	return context.WithValue(ctx, arrivalKey{}, Arrival{
		Forwarded: len(forwardedFor) > 0, Trusted: p.Trust(peer), Private: client.IsLoopback() || client.IsPrivate(), Claimed: client == Probe,
	})
}

// ArrivalOf returns what Note put in ctx.
func ArrivalOf(ctx context.Context) Arrival {
	arrival, _ := ctx.Value(arrivalKey{}).(Arrival)
	return arrival
}
