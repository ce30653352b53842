package daemon

import (
	"net"
	"net/http"
	"net/netip"
	"time"
)

// newLogClient makes the one client through which a node reaches all logs.
// Package source adds its rule for redirects.
func newLogClient(dialFrom netip.Addr) *http.Client {
	dialer := &net.Dialer{Timeout: 10 * time.Second}
	if dialFrom.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(dialFrom, 0))
	}
	return &http.Client{
		Timeout: time.Minute,
		Transport: &http.Transport{
			Proxy:             http.ProxyFromEnvironment,
			DialContext:       dialer.DialContext,
			ForceAttemptHTTP2: true,
			// All logs are polled at the same instant, and many may share a host.
			MaxIdleConnsPerHost:    64,
			MaxIdleConns:           64,
			IdleConnTimeout:        time.Minute,
			TLSHandshakeTimeout:    10 * time.Second,
			ResponseHeaderTimeout:  30 * time.Second,
			MaxResponseHeaderBytes: 32 << 10,
			HTTP2:                  &http.HTTP2Config{SendPingTimeout: 15 * time.Second},
		},
	}
}
