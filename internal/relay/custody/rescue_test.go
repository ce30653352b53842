package custody

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

func TestOnlyTheHeirsOfARelayThatIsWalledInGetItsKeys(t *testing.T) {
	simulate(t, 9, func(w *world) {
		ring := w.ring(first)
		heir, stranger := ring[0], ring[len(ring)-1]
		gets := func(asker string) bool {
			return len(must.Get(Rescue.Call(w.t.Context(), w.Endpoint(asker), first, Names{})).Bequests) > 0
		}
		w.acknowledged(first, 1)
		for _, name := range append(ring, first) {
			w.noWayOut.Store(name, true)
		}
		if time.Sleep(2 * chokeLimit); gets(heir) {
			w.t.Error("an outage of the auditors gave the keys away")
		}
		for _, name := range ring {
			w.noWayOut.Delete(name)
		}
		if time.Sleep(chokeLimit / 2); gets(heir) {
			w.t.Error("the keys went before the lease")
		}
		if time.Sleep(chokeLimit); !gets(heir) || gets(stranger) {
			w.t.Errorf("an heir gets the keys: %v; another relay: %v", gets(heir), gets(stranger))
		}
		if w.noWayOut.Delete(first); gets(heir) {
			w.t.Error("a relay that has its way out back gives its keys away")
		}
	})
}

func TestAnHeirRescuesABacklogOfManyMessages(t *testing.T) {
	simulateLease(t, 6, 12*time.Second, func(w *world) {
		site := slices.Concat(w.ring(first)[:2], []string{first})
		w.configure = func(env *host.Env) { env.Net = walledIn{env.Net, site, &w.noWayOut} }
		w.start(site...)
		time.Sleep(time.Minute)
		for _, name := range site {
			w.noWayOut.Store(name, true)
		}
		var heads []head.Head
		for range 24 {
			heads = append(heads, w.acknowledged(first, 8, strings.Repeat("x", 8<<10))...)
		}
		time.Sleep(chokeLimit + time.Minute)
		for _, h := range heads {
			if !slices.ContainsFunc(w.pendingAt(h), func(name string) bool { return !slices.Contains(site, name) }) {
				w.t.Fatalf("head %d is pending only at %v", h.Size(), w.pendingAt(h))
			}
		}
	})
}

// walledIn can call only a site while that has no way out.
type walledIn struct {
	peer.Network
	site     []string
	noWayOut *sync.Map
}

func (n walledIn) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if _, isWalled := n.noWayOut.Load(n.site[0]); isWalled && !slices.Contains(n.site, to) {
		return nil, errors.New("no route")
	}
	return n.Network.Call(ctx, to, method, request)
}
