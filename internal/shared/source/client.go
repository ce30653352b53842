package source

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"time"
)

const (
	// Many logs may share a host, and an auditor has dozens of questions open with
	// one. Each request that finds no idle connection costs the log a handshake.
	maxIdlePerHost = 512
	// A balancer ties a connection to one back end, which may go stale. So a host's
	// connections are all replaced after poolLife, or sooner if a request fails.
	poolLife, failedPoolLife = 5 * time.Minute, 5 * time.Second
)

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

// transport has a pool of connections for each host. It keeps those that redirects may use apart from
// those to the logs' own URLs: a pooled connection is not dialled, and so not checked, again.
type transport struct {
	network
	userAgent func() string

	mu    sync.Mutex
	pools map[poolKey]*pool
}

type poolKey struct {
	host string
	// isChecked is set if the connections may lead only within allowed.
	isChecked bool
	allowed   reach
}

type pool struct {
	*http.Transport
	made time.Time
}

func newTransport(n network, userAgent func() string) *transport {
	return &transport{network: n, userAgent: userAgent, pools: map[poolKey]*pool{}}
}

func (t *transport) poolFor(key poolKey) *pool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.pools[key]; p != nil {
		return p
	}
	p := &pool{made: time.Now(), Transport: &http.Transport{
		DialContext:            t.dial,
		Proxy:                  t.proxy,
		ForceAttemptHTTP2:      true,
		MaxIdleConnsPerHost:    maxIdlePerHost,
		IdleConnTimeout:        90 * time.Second,
		TLSHandshakeTimeout:    10 * time.Second,
		MaxResponseHeaderBytes: 32 << 10,
		ReadBufferSize:         TileBytes + 1<<10, // A tile and its header take one read.
		HTTP2:                  &http.HTTP2Config{SendPingTimeout: requestTimeout},
	}}
	if key.isChecked {
		p.DialContext, p.Proxy = t.dialWithin(key.allowed), nil
	}
	t.pools[key] = p
	time.AfterFunc(poolLife, func() { t.retire(key, p) })
	return p
}

// retire lets the requests that are under way finish.
func (t *transport) retire(key poolKey, p *pool) {
	t.mu.Lock()
	if t.pools[key] == p {
		delete(t.pools, key)
	}
	t.mu.Unlock()
	p.CloseIdleConnections()
}

func (t *transport) send(key poolKey, r *http.Request) (*http.Response, error) {
	p := t.poolFor(key)
	response, err := p.RoundTrip(r)
	hasFailed := err != nil && errors.Is(context.Cause(r.Context()), errSilent) ||
		err == nil && response.StatusCode >= http.StatusBadRequest && response.StatusCode != http.StatusTooManyRequests
	if hasFailed && time.Since(p.made) >= failedPoolLife {
		t.retire(key, p)
	}
	return response, err
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if t.userAgent != nil {
		r = r.Clone(r.Context())
		r.Header.Set("User-Agent", t.userAgent())
	}
	allowed, left := reachOf(r)
	if !left {
		return t.send(poolKey{host: r.URL.Host}, r)
	}
	if proxy, err := t.proxy(r); err == nil && proxy == nil {
		return t.send(poolKey{r.URL.Host, true, allowed}, r)
	}
	// A proxy looks the name up for itself, so this check is the best that can be done.
	if _, err := t.resolveWithin(r.Context(), allowed, r.URL.Hostname()); err != nil {
		return nil, err
	}
	return t.send(poolKey{host: r.URL.Host}, r)
}

func (t *transport) CloseIdleConnections() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.pools {
		p.CloseIdleConnections()
	}
}
