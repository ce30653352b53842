package daemon

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/clock"
)

// rekeySpread is the time within which nodes switch, so that few of them start anew at once.
const rekeySpread = 15 * time.Second

// errRekeyed ends a life whose key the directory has replaced.
var errRekeyed = errors.New("the directory lists this node's new key")

// awaitNewKey ends this life once the directory names another key that the folder has.
func (n *node) awaitNewKey(ctx context.Context) error {
	for warned := false; ; {
		changed := n.live.Changed()
		if self, listed := n.live.Get().Node(n.self.Name); !listed || self.Key.Equal(n.self.Key) {
			select {
			case <-changed:
				continue
			case <-ctx.Done():
				return nil
			}
		}
		if !clock.Sleep(ctx, watchInterval+rand.N(rekeySpread-watchInterval)) {
			return nil
		}
		folder, err := nodedir.Load(n.folder.Dir)
		if err == nil {
			_, err = folder.Self(n.live.Get())
		}
		if err == nil {
			n.log.Info("starting anew under the new key")
			return errRekeyed
		}
		if !warned {
			warned = true
			n.log.Warn("cannot switch to the key that the directory lists", "err", err)
		}
	}
}
