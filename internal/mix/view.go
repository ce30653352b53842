package mix

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/directory"
)

const (
	maxRoundTicks = 60
	// minRelaysToHold: smaller networks, which are mostly trials, get speed in
	// place of the hold's protection.
	minRelaysToHold = 40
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
	// MaxRound caps the round, and so the hold after a crowd, in steps.
	MaxRound int64
	// OldPerHour is how many old heads a relay takes from its clients.
	OldPerHour int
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
	view := View{
		Others:     others,
		Carriers:   min(sizing.Carriers, len(others)),
		Senders:    sizing.Senders,
		OldPerHour: budget.OldPerHour(dir),
		Open:       dir.Logs().Open,
	}
	if len(dir.Relays()) >= minRelaysToHold {
		view.MaxRound = maxRoundTicks * StepsPerTick
	}
	return view
}

func (v View) carriers() []string { return v.Others[:v.Carriers] }
func (v View) senders() []string  { return v.Others[len(v.Others)-v.Carriers:] }
