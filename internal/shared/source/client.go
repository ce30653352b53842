package source

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"time"
)

// Many logs may share a host, and an auditor has dozens of questions open with
// one. Each request that finds no idle connection costs the log a handshake.
const maxIdlePerHost = 512

// ClientOptions says how a node appears to logs.
type ClientOptions struct {
	// UserAgent, if set, names the node. Without it a log sees only Go's own name,
	// which it cannot tell from the go command's.
	UserAgent func() string
	// DialFrom, if valid, is the local address.
	DialFrom netip.Addr
}

// NewClient makes a client through which to reach any number of logs.
func NewClient(options ClientOptions) *http.Client {
	dialer := &net.Dialer{Timeout: 10 * time.Second}
	if options.DialFrom.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(options.DialFrom, 0))
	}
	n := network{dial: dialer.DialContext, lookUp: net.DefaultResolver.LookupNetIP, proxy: http.ProxyFromEnvironment}
	return &http.Client{Transport: newTransport(n, options.UserAgent)}
}

var anonymousClient = sync.OnceValue(func() *http.Client { return NewClient(ClientOptions{}) })

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// network is all that a transport uses of the outside.
type network struct {
	dial   dialFunc
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	proxy  func(*http.Request) (*url.URL, error)
}

// transport keeps the connections that redirects may use apart from those to the
// logs' own URLs. A pooled connection is not dialled, and so not checked, again.
type transport struct {
	network
	userAgent  func() string
	direct     *http.Transport
	redirected map[reach]*http.Transport
}

func newTransport(n network, userAgent func() string) *transport {
	t := &transport{network: n, userAgent: userAgent, direct: newPool(n.dial), redirected: map[reach]*http.Transport{}}
	t.direct.Proxy = n.proxy
	for _, r := range []reach{publicOnly, localToo} {
		t.redirected[r] = newPool(n.dialWithin(r))
	}
	return t
}

func newPool(dial dialFunc) *http.Transport {
	return &http.Transport{
		DialContext:            dial,
		ForceAttemptHTTP2:      true,
		MaxIdleConnsPerHost:    maxIdlePerHost,
		MaxIdleConns:           2 * maxIdlePerHost,
		IdleConnTimeout:        90 * time.Second,
		TLSHandshakeTimeout:    10 * time.Second,
		MaxResponseHeaderBytes: 32 << 10,
		HTTP2:                  &http.HTTP2Config{SendPingTimeout: requestTimeout},
	}
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if t.userAgent != nil {
		r = r.Clone(r.Context())
		r.Header.Set("User-Agent", t.userAgent())
	}
	allowed, left := reachOf(r)
	if !left {
		return t.direct.RoundTrip(r)
	}
	if proxy, err := t.proxy(r); err == nil && proxy == nil {
		return t.redirected[allowed].RoundTrip(r)
	}
	// A proxy looks the name up for itself, so this check is the best that can be done.
	if _, err := t.resolveWithin(r.Context(), allowed, r.URL.Hostname()); err != nil {
		return nil, err
	}
	return t.direct.RoundTrip(r)
}

func (t *transport) CloseIdleConnections() {
	t.direct.CloseIdleConnections()
	for _, pool := range t.redirected {
		pool.CloseIdleConnections()
	}
}
