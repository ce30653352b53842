package feed

import (
	"testing"
	"time"
)

// Among so many auditors, polls rest for as long as they ever do.
func TestAQuietNetworksBulletinsStayWellWithinTheirLife(t *testing.T) {
	simulate(t, 4, 2*pollsAtOnce+2, func(n *testNet) {
		n.boot()
		var oldest time.Duration
		for range 90 {
			for _, name := range n.relays {
				oldest = max(oldest, time.Since(n.feed(name).Bulletin().At))
			}
			time.Sleep(time.Second)
		}
		if t.Log(oldest); oldest > freshFor*3/4 {
			t.Errorf("a relay's newest bulletin was %v old", oldest)
		}
	})
}
