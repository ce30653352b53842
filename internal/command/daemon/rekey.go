package daemon

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/clock"
)

// Nodes switch at random moments, about one of each role in rekeyGap, so that few start anew at once.
const rekeyGap, leastRekeySpread = 400 * time.Millisecond, 15 * time.Second

// ErrRekeyed ends a life whose key the directory has replaced.
var ErrRekeyed = errors.New("the directory lists this node's new key")

func (n *node) rekeySpread() time.Duration {
	return max(leastRekeySpread, rekeyGap*time.Duration(len(n.live.Get().After(n.self.Name, n.self.Role))))
}

// awaitTurn waits only while the old key counts. Afterwards no peer would hear this node.
func (n *node) awaitTurn(ctx context.Context, wait time.Duration) bool {
	for turn := time.After(wait); ; {
		changed := n.live.Changed()
		if self, _ := n.live.Get().Node(n.self.Name); !self.OldKey.Equal(n.self.Key) {
			return true
		}
		select {
		case <-changed:
		case <-turn:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// keyProblem is public, so only the log has the error with its path.
func (n *node) keyProblem() string {
	if !n.cannotSwitch.Load() {
		return ""
	}
	return "it cannot switch to the key that the directory lists: put that key in node.key, and let the node's user read its folder's files"
}

// awaitNewKey ends this life once the directory names another key that the folder has.
func (n *node) awaitNewKey(ctx context.Context) error {
	for {
		changed := n.live.Changed()
		if self, listed := n.live.Get().Node(n.self.Name); !listed || self.Key.Equal(n.self.Key) {
			n.cannotSwitch.Store(false)
			select {
			case <-changed:
				continue
			case <-ctx.Done():
				return nil
			}
		}
		if !clock.Sleep(ctx, watchInterval) || !n.awaitTurn(ctx, rand.N(n.rekeySpread()-watchInterval)) {
			return nil
		}
		folder, err := nodedir.Load(n.folder.Dir)
		if err == nil {
			_, err = folder.Self(n.live.Get())
		}
		if err == nil {
			n.log.Info("starting anew under the new key")
			return ErrRekeyed
		}
		if !n.cannotSwitch.Load() {
			n.cannotSwitch.Store(true)
			n.log.Warn("cannot switch to the key that the directory lists", "err", err)
		}
	}
}
