package peer

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestConnectionsOutliveTheStartOfAnOverlapAndEndOneByOneAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyOf := func(i int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i)) }
		edition := func(serial uint64, key int, overlaps bool) *directory.Directory {
			spec := directory.Spec{Serial: serial}
			for i := range 64 {
				node := directory.Node{Name: fmt.Sprint(i), Role: directory.Relay, Addr: fmt.Sprint("a:", i+1), Key: ed25519.PublicKey(keyOf(key + i)[ed25519.SeedSize:])}
				if overlaps {
					node.OldKey = ed25519.PublicKey(keyOf(i)[ed25519.SeedSize:])
				}
				spec.Nodes = append(spec.Nodes, node)
			}
			return must.Get(directory.Sign(spec, keyOf(-1)))
		}
		before, during := edition(1, 0, false), edition(2, 100, true)
		network := must.Get(NewTLS(TLSConfig{Self: "0", Key: keyOf(0), Directory: directory.NewLive(during, nil), Bans: &Bans{}}))
		welcome := func(connectedUnder *directory.Directory) (count int) {
			for _, node := range connectedUnder.Relays() {
				if network.stillWelcome(node) == nil {
					count++
				}
			}
			return count
		}
		if got := welcome(before); got != 64 {
			t.Errorf("as the overlap begins, %d of 64 connections go on", got)
		}
		must.Do(network.config.Directory.Offer(edition(3, 100, false).Bytes()))
		welcome(during)
		time.Sleep(oldKeyGrace / 2)
		halfway := welcome(during)
		if time.Sleep(oldKeyGrace / 2); halfway == 0 || halfway == 64 || welcome(during) > 0 {
			t.Errorf("of 64 connections, %d go on halfway through the grace, and %d after it", halfway, welcome(during))
		}
	})
}
