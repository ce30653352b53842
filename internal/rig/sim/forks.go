package sim

import (
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

// Forks returns all that an auditor reports. The test fails if any is no proof.
func (n *Network) Forks(name string) (forks []evidence.Evidence) {
	n.t.Helper()
	for after := ""; ; {
		var page api.Forks
		n.Get(name, "/v1/forks?after="+after, &page)
		for _, reported := range page.Forks {
			e, err := evidence.Parse(n.Directory().Logs(), reported)
			if err != nil {
				n.t.Fatalf("%s reports a fork that does not verify: %v", name, err)
			}
			forks = append(forks, e)
		}
		if after = page.Next; after == "" {
			return forks
		}
	}
}

// Proves reports whether an auditor has evidence with h in it.
func (n *Network) Proves(name string, h head.Head) bool {
	n.t.Helper()
	return slices.ContainsFunc(n.Forks(name), func(e evidence.Evidence) bool {
		return e.Heads()[0].ID() == h.ID() || e.Heads()[1].ID() == h.ID()
	})
}
