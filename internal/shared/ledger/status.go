package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Status describes what both roles know. The node is ready or not by its role's measure.
func (l *Ledger) Status(ready bool) api.Status {
	d, problem := l.env.Directory.Get(), l.hindrance()
	role := directory.Relay // The directory does not list a node that is removed.
	if l.judged {
		role = directory.Auditor
	}
	status := api.Status{
		Name: l.env.Self, Version: l.env.Version, Role: string(role), Ready: ready && problem == "" && !l.Feed.Lags(), Problem: problem, Directory: d.Serial(),
		Logs: []api.LogStatus{}, Peers: []api.PeerStatus{}, Forgers: append([]string{}, l.env.Bans.Forgers()...),
	}
	self, _ := d.Node(l.env.Self)
	status.OnOldKey = self.OldKey != nil && self.OldKey.Equal(l.env.Key.Public())
	if lag := clock.Lag().Abs(); lag > clock.MaxLag {
		status.AddProblems("the machine's clock has stepped, which the node follows within half an hour if other machines agree: the two differ by " + lag.Round(time.Minute).String())
	}
	if l.env.Directory.IsSplit() {
		status.AddProblems("two editions of the directory have one number, so the keeper must compare them and sign the next")
	}
	for _, log := range d.Logs().All() {
		s := api.LogStatus{Origin: log.Origin, HeadsPerHour: log.HeadsPerHour, Retired: log.Retired, Distrusted: log.Distrusted}
		s.Rate, s.RateDetail = l.reportedRate(log.ID())
		s.OverBudget = s.Rate == api.RateProven || s.Rate == api.RateSuspected
		if former := l.reportedBudget(log.ID()); s.OverBudget && former != 0 && former != log.HeadsPerHour {
			s.RateDetail = fmt.Sprintf("it was reported under its former budget of %d, and %s", former, s.RateDetail)
		}
		s.Forks, s.FirstFork = l.ForkCount(log.ID())
		if m := l.Mirrors.Of(log.ID()); m != nil {
			tip, _ := m.Tip()
			health := m.Health()
			s.Size, s.LastPoll, s.PollError = tip.Size(), health.LastPoll, health.Err
		}
		status.Logs = append(status.Logs, s)
	}
	slices.SortFunc(status.Forgers, api.CompareNames)
	health := l.Feed.Health()
	for _, name := range slices.SortedFunc(maps.Keys(health), api.CompareNames) {
		node, _ := d.Node(name)
		status.Peers = append(status.Peers, api.PeerStatus{
			Name: name, Role: string(node.Role), CutOff: l.env.Bans.Banned(name),
			Connected: health[name].Connected, LastHeard: health[name].LastHeard, OtherProtocol: health[name].OtherProtocol,
		})
	}
	return status
}

// hindrance says what keeps a node of either role from being ready until an operator acts.
func (l *Ledger) hindrance() string {
	if l.env.KeyProblem == nil {
		return l.Feed.Problem()
	}
	return cmp.Or(l.env.KeyProblem(), l.Feed.Problem())
}

// reportedBudget is that of the report which stands, or zero if it names none.
func (l *Ledger) reportedBudget(log head.LogID) (budget int) {
	finding, _ := l.Finding(log)
	l.with(log, func(p *page) { budget = p.shown[finding].budget })
	return budget
}

// reportedRate goes by the reports alone. That none stands says nothing until an auditor has counted.
func (l *Ledger) reportedRate(log head.LogID) (rate api.Rate, detail string) {
	switch finding, stands := l.Finding(log); {
	case !stands:
		return api.RateUnknown, ""
	case finding == Proven:
		return api.RateProven, "the times that it signed prove the excess"
	case finding == Suspected:
		return api.RateSuspected, "only polls suggest the excess, and a stale cache in front of the log would look the same"
	default:
		return api.RateUnknown, "more old heads than its budget have come in an hour, and nothing shows when it really signed them"
	}
}
