package daemon

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"time"
)

const maxRedirects = 5

// newLogClient makes the one client through which a node reaches all logs.
func newLogClient(dialFrom netip.Addr) *http.Client {
	dialer := &net.Dialer{Timeout: 10 * time.Second}
	if dialFrom.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(dialFrom, 0))
	}
	return &http.Client{
		Timeout:       time.Minute,
		CheckRedirect: checkRedirect,
		Transport: &http.Transport{
			Proxy:             http.ProxyFromEnvironment,
			DialContext:       dialer.DialContext,
			ForceAttemptHTTP2: true,
			// All logs are polled at the same instant, and many may share a host.
			MaxIdleConnsPerHost:    16,
			MaxIdleConns:           64,
			IdleConnTimeout:        time.Minute,
			TLSHandshakeTimeout:    10 * time.Second,
			ResponseHeaderTimeout:  30 * time.Second,
			MaxResponseHeaderBytes: 32 << 10,
			HTTP2:                  &http.HTTP2Config{SendPingTimeout: 15 * time.Second},
		},
	}
}

// checkRedirect keeps a log from steering a node at the plain-HTTP services
// that only the node can reach.
func checkRedirect(next *http.Request, earlier []*http.Request) error {
	first := earlier[0].URL
	switch {
	case len(earlier) > maxRedirects:
		return errors.New("too many redirects")
	case next.URL.Scheme == "https", next.URL.Scheme == first.Scheme && next.URL.Host == first.Host:
		return nil
	default:
		return errors.New("a log may redirect only within its own host, or to HTTPS")
	}
}
