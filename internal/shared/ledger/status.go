package ledger

import (
	"maps"
	"slices"

	"keelstone.example/treepollen/internal/shared/api"
)

// Status describes what both roles know. The node is ready or not by its role's measure.
func (l *Ledger) Status(ready bool) api.Status {
	d, problem := l.env.Directory.Get(), l.Feed.Problem()
	self, _ := d.Node(l.env.Self)
	status := api.Status{
		Name: l.env.Self, Version: l.env.Version, Role: string(self.Role), Ready: ready && problem == "" && !l.Feed.Lags(), Problem: problem, Directory: d.Serial(),
		Logs: []api.LogStatus{}, Peers: []api.PeerStatus{}, Forgers: append([]string{}, l.env.Bans.Forgers()...),
	}
	for _, log := range d.Logs().All() {
		s := api.LogStatus{Origin: log.Origin, OverBudget: l.OverBudget(log.ID()), HeadsPerHour: log.HeadsPerHour, Retired: log.Retired}
		s.Forks, s.FirstFork = l.ForkCount(log.ID())
		if m := l.Mirrors.Of(log.ID()); m != nil {
			tip, _ := m.Tip()
			health := m.Health()
			s.Size, s.LastPoll, s.PollError = tip.Size(), health.LastPoll, health.Err
		}
		status.Logs = append(status.Logs, s)
	}
	health := l.Feed.Health()
	for _, name := range slices.Sorted(maps.Keys(health)) {
		node, _ := d.Node(name)
		status.Peers = append(status.Peers, api.PeerStatus{
			Name: name, Role: string(node.Role), CutOff: l.env.Bans.Banned(name),
			Connected: health[name].Connected, LastHeard: health[name].LastHeard, OtherProtocol: health[name].OtherProtocol,
		})
	}
	return status
}
