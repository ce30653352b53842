package source

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
)

const maxRedirects = 3

// Logs keep their tiles on other hosts, but must not steer a node's requests at
// servers that only the node can reach.

// redirectRule checks what a URL shows. Only a guarded client checks addresses,
// so any other stays on the log's host.
func redirectRule(guarded bool) func(*http.Request, []*http.Request) error {
	return func(next *http.Request, earlier []*http.Request) error {
		switch {
		case len(earlier) > maxRedirects:
			return errors.New("too many redirects")
		case !guarded && !sameHost(next.URL, earlier[0].URL):
			return errors.New("refused a redirect to another host")
		case next.URL.Scheme != "https" && earlier[len(earlier)-1].URL.Scheme == "https":
			return errors.New("refused a redirect away from https")
		case next.URL.User != nil:
			return errors.New("refused a redirect with a password")
		}
		return nil
	}
}

func sameHost(a, b *url.URL) bool { return a.Scheme == b.Scheme && a.Host == b.Host }

// reach is the set of addresses to which a redirect may lead.
type reach int

const (
	publicOnly reach = iota
	localToo         // loopback and private networks, but never link-local addresses
)

// reachOf reports whether redirects have led r away from the log's host, and how
// far it may go. A host counts as local only if its URL says so, since a log can
// make its name resolve to anything.
func reachOf(r *http.Request) (allowed reach, left bool) {
	allowed = localToo
	for hop := r; hop.Response != nil; hop = hop.Response.Request {
		from := hop.Response.Request.URL
		left = left || !sameHost(from, hop.URL)
		if addr, _ := netip.ParseAddr(from.Hostname()); from.Hostname() != "localhost" && !isLocal(addr) {
			allowed = publicOnly
		}
	}
	return allowed, left
}

func isLocal(addr netip.Addr) bool { return addr.IsLoopback() || addr.IsPrivate() }

// notPublic lists what netip counts as global, though it is not on the internet
// or may stand for any IPv4 address.
var notPublic = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("::/96"),
	netip.MustParsePrefix("64:ff9b:1::/48"),
	netip.MustParsePrefix("2001::/32"),
	netip.MustParsePrefix("2002::/16"),
	netip.MustParsePrefix("fec0::/10"),
}

var nat64 = netip.MustParsePrefix("64:ff9b::/96")

func (r reach) allows(addr netip.Addr) bool {
	if addr = addr.Unmap().WithZone(""); nat64.Contains(addr) {
		addr = netip.AddrFrom4([4]byte(addr.AsSlice()[12:]))
	}
	if isLocal(addr) {
		return r == localToo
	}
	return addr.IsGlobalUnicast() && !slices.ContainsFunc(notPublic, func(p netip.Prefix) bool { return p.Contains(addr) })
}

func (n network) resolveWithin(ctx context.Context, r reach, host string) ([]netip.Addr, error) {
	addrs, err := n.lookUp(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	if len(addrs) == 0 || slices.ContainsFunc(addrs, func(addr netip.Addr) bool { return !r.allows(addr) }) {
		return nil, fmt.Errorf("refused a redirect to %q, which is not a public address", host)
	}
	return addrs, nil
}

// dialWithin dials the very addresses that it has checked, so a name cannot change in between.
func (n network) dialWithin(r reach) dialFunc {
	return func(ctx context.Context, network, hostPort string) (conn net.Conn, err error) {
		host, port, err := net.SplitHostPort(hostPort)
		if err != nil {
			return nil, err
		}
		addrs, err := n.resolveWithin(ctx, r, host)
		for _, addr := range addrs {
			if conn, err = n.dial(ctx, network, net.JoinHostPort(addr.Unmap().String(), port)); err == nil {
				break
			}
		}
		return conn, err
	}
}
