package intake

import (
	"net/netip"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/shared/api"

	"keelstone.example/treepollen/internal/machine/visitor"
)

var testProxies = visitor.Proxies{netip.MustParsePrefix("10.0.0.0/8")}

func TestClientAddress(t *testing.T) {
	for _, c := range []struct {
		peer  string
		lines []string
		want  string
	}{
		{"192.0.2.1", []string{"192.0.2.2"}, "192.0.2.1"},
		{"10.0.0.1", nil, "10.0.0.1"},
		{"10.0.0.1", []string{""}, "10.0.0.1"},
		{"10.0.0.1", []string{"192.0.2.9, 192.0.2.2"}, "192.0.2.2"},
		{"10.0.0.1", []string{"192.0.2.9", "192.0.2.2,10.0.0.2", " 10.0.0.3 "}, "192.0.2.2"},
		{"10.0.0.1", []string{"192.0.2.9, unknown"}, "10.0.0.1"},
		{"10.0.0.1", []string{"192.0.2.9,, 10.0.0.2"}, "10.0.0.2"},
		{"10.0.0.1", []string{"10.0.0.3, 10.0.0.2"}, "10.0.0.3"},
		{"10.0.0.1", []string{"192.0.2.2:4711"}, "192.0.2.2"},
		{"10.0.0.1", []string{"::ffff:192.0.2.2"}, "192.0.2.2"},
		{"10.0.0.1", []string{"[2001:db8::1%eth0]:4711"}, "2001:db8::1"},
	} {
		var lines [][]byte
		for _, line := range c.lines {
			lines = append(lines, []byte(line))
		}
		if got := testProxies.Client(netip.MustParseAddr(c.peer), lines); got.String() != c.want {
			t.Errorf("from %s with %q: got %v, want %s", c.peer, c.lines, got, c.want)
		}
	}
}

func TestOnlyTrustedProxiesNameClients(t *testing.T) {
	for want, r := range map[string]*testRelay{
		"192.0.2.2": startRelay(t),
		"127.0.0.1": startRelay(t, func(c *Config) { c.TrustedProxies = nil }),
	} {
		r.do("POST", api.PollinatePath, chunked(note(1)), "X-Forwarded-For", "192.0.2.1", "x-forwarded-for", "192.0.2.2")
		if _, got := r.takeCalls(); !slices.Equal(got, []netip.Addr{netip.MustParseAddr(want)}) {
			t.Errorf("the client is %v, want %s", got, want)
		}
	}
}
