package ledger

import (
	"maps"
	"slices"

	"keelstone.example/treepollen/internal/api"
)

// CaughtUp reports whether the feed has fetched what the node must know to answer.
func (l *Ledger) CaughtUp() bool {
	select {
	case <-l.Feed.Ready():
		return true
	default:
		return false
	}
}

// Status describes the node, which is ready or not by its role's measure.
func (l *Ledger) Status(ready bool) api.Status {
	d := l.env.Directory.Get()
	status := api.Status{
		Name: l.env.Self, Role: string(l.role), Ready: ready, Directory: d.Serial(),
		Logs: []api.LogStatus{}, Peers: []api.PeerStatus{}, Forgers: append([]string{}, l.env.Bans.Forgers()...),
	}
	for _, log := range d.Logs().All() {
		rate := l.Budget.State(log)
		s := api.LogStatus{
			Origin: log.Origin, OverBudget: rate.Over, HeadsLastHour: rate.LastHour, HeadsPerHour: log.HeadsPerHour,
			Withholding: l.Judge.Withholding(log.ID()),
		}
		s.Forks, s.Unresolved = l.Judge.Counts(log.ID())
		if m := l.Mirrors.Of(log.ID()); m != nil {
			if tip, ok := m.Tip(); ok {
				s.Size = tip.Size()
			}
			health := m.Health()
			s.LastPoll, s.PollError = health.LastPoll, health.Err
		}
		status.Logs = append(status.Logs, s)
	}
	health := l.Feed.Health()
	for _, name := range slices.Sorted(maps.Keys(health)) {
		node, _ := d.Node(name)
		status.Peers = append(status.Peers, api.PeerStatus{
			Name: name, Role: string(node.Role), CutOff: l.env.Bans.Banned(name),
			Connected: health[name].Connected, LastHeard: health[name].LastHeard,
		})
	}
	return status
}
