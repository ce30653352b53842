package visitor

import (
	"net/netip"
	"testing"
)

func TestWhoIsOneClient(t *testing.T) {
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"192.0.2.1", "::ffff:192.0.2.1", true},
		{"::ffff:192.0.2.1", "::ffff:192.0.2.2", false},
		{"2001:db8:1:2::1", "2001:db8:1:ffff::9", true},
		{"2001:db8:1::1", "2001:db8:2::1", false},
		{"fe80::1%a", "fe80::1%b", true},
		{"32.1.13.184", "2001:db8::", false},
	} {
		if same := Of(netip.MustParseAddr(c.a)) == Of(netip.MustParseAddr(c.b)); same != c.same {
			t.Errorf("%s and %s are one client: got %t, want %t", c.a, c.b, same, c.same)
		}
	}
}
