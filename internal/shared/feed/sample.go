package feed

import "keelstone.example/treepollen/internal/shared/directory"

// RelaySample names the relays that this node asks when auditors cannot tell.
func (f *Feed) RelaySample() []string {
	return names(first(f.env.Directory.Get().After(f.env.Self, directory.Relay), relaySample))
}
