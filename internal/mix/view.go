package mix

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/directory"
)

// A hold hides a head among the crowds of other relays, so a small network gains
// little from it. It reaches its longest at fullHoldRelays.
const (
	maxHoldSteps   = 20 * StepsPerTick
	fullHoldRelays = 400
)

// View is what a core needs to know of the directory.
type View struct {
	// Others are the other relays, in ring order from this one.
	Others []string
	// Carriers is the number of carriers, which are the first of Others, and of
	// senders, which are the last.
	Carriers int
	// Senders is how many of the senders make a pooled crowd.
	Senders int
	// MaxHold is the longest that a head is held after its crowd, in steps.
	MaxHold int64
	// Open verifies a head.
	Open func(raw []byte) (head.Head, error)
}

// ViewOf returns the view of the relay called self.
func ViewOf(dir *directory.Directory, self string) View {
	var others []string
	for _, node := range dir.After(self, directory.Relay) {
		others = append(others, node.Name)
	}
	sizing := dir.Sizing()
	return View{
		Others:   others,
		Carriers: min(sizing.Carriers, len(others)),
		Senders:  sizing.Senders,
		MaxHold:  int64(min(len(others)+1, fullHoldRelays)) * maxHoldSteps / fullHoldRelays,
		Open:     dir.Logs().Open,
	}
}

func (v View) carriers() []string { return v.Others[:v.Carriers] }
func (v View) senders() []string  { return v.Others[len(v.Others)-v.Carriers:] }
