package api

import (
	"fmt"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/visitor"
)

// CheckPath is the route of a Check. A front proxy passes it on like a hand-in.
const CheckPath = "/v1/check"

// Check is a node's status, and how the request for it arrived.
type Check struct {
	Status  Status          `json:"status"`
	Arrival visitor.Arrival `json:"arrival"`
}

// silentAfter is twice the time in which the auditors hear of a living node.
const silentAfter = 30 * time.Second

// Unheard is the problem of a silent node.
const Unheard = "no auditor has heard it lately"

// Silent reports whether the node should have been heard since it last was.
func (n NodeStatus) Silent(now time.Time) bool { return now.Sub(n.LastHeard) > silentAfter }

// Heard counts the nodes of a role in the roll, and those of them that are not silent.
func (s Status) Heard(role string, now time.Time) (heard, all int) {
	for _, node := range s.Nodes {
		if node.Role == role {
			if all++; !node.Silent(now) {
				heard++
			}
		}
	}
	return heard, all
}

// Warning is a reason why a node that shows no fork is no all-clear.
type Warning struct {
	// Title is a sentence, and the same while the cause lasts.
	Title  string
	Detail string
}

// QuietWarning explains Status.Quiet.
func (s Status) QuietWarning() Warning {
	if s.Role == "relay" {
		return Warning{"There is too little traffic.", "Clients are too few for a crowd, so their heads are safe but wait, and a fork may " +
			"take over ten minutes to come out. Behind a proxy, check trusted_proxies."}
	}
	return Warning{"No gossip is arriving.", "No head from a client has reached this auditor for ten minutes. " +
		"The relays may have too few clients for a crowd, and then a fork waits unseen."}
}

// StuckWarning explains Status.Stuck.
func (s Status) StuckWarning() Warning {
	if s.Stuck == NoCrowd {
		return Warning{"This relay has had no crowd for minutes.", "Heads that are handed in here are safe, but wait until enough clients come."}
	}
	return Warning{"This relay's heads get no receipts.", "Heads that are handed in here are safe, but a fork may take over ten minutes to come out. " +
		"This relay, its link or the auditors may be overloaded."}
}

// Trouble is why the node cannot do its job or gets no heads out, as the auditors' rolls give it.
func (s Status) Trouble() string {
	switch {
	case s.Problem != "":
		return s.Problem
	case s.ShortOfCopies:
		return "too few other relays take its copies, so it acknowledges no new head"
	case s.Stuck == NoCrowd:
		return "it has had no crowd for minutes, so it lets no heads out"
	case s.Stuck == NoReceipts:
		return "for minutes, its road to the auditors has been closed or overloaded"
	default:
		return ""
	}
}

// HasPeer reports whether any peer answers.
func (s Status) HasPeer() bool {
	return slices.ContainsFunc(s.Peers, func(p PeerStatus) bool { return p.Connected && !p.CutOff })
}

// Warnings is the one judgement of a node's health, for its page, its log and the commands.
func (s Status) Warnings(now time.Time) (found []Warning) {
	add := func(when bool, title, detail string, args ...any) {
		if when {
			found = append(found, Warning{title, fmt.Sprintf(detail, args...)})
		}
	}
	add(s.Problem != "", "This node cannot do its job.", "The cause: %s.", s.Problem)
	add(s.Problem == "" && !s.Ready, "This node is catching up with its peers.", "Until it has, it may lack forks and heads.")
	add(s.ShortOfCopies, "Too few other relays take copies.", "Clients with new heads are told to retry.")
	if s.Quiet {
		found = append(found, s.QuietWarning())
	}
	if s.Stuck == NoReceipts || s.Stuck != "" && !s.Quiet {
		found = append(found, s.StuckWarning())
	}
	var foreign, failing []string
	for _, peer := range s.Peers {
		if peer.OtherProtocol {
			foreign = append(foreign, peer.Name)
		}
	}
	add(s.Ready && s.Role == "relay" && !s.HasPeer(), "No auditor answers.", "News of forks, and receipts, come late or not at all.")
	add(len(foreign) > 0, "Some peers speak another protocol.", "This node must be upgraded, or else %s.", listed(foreign))
	for _, role := range []string{"relay", "auditor"} {
		silent, troubled := s.unwell(role, now)
		_, all := s.Heard(role, now)
		// A large network always has a few nodes down, and others take their work.
		add(s.Ready && 10*len(silent) > all, "Some "+role+"s are silent.",
			"%d of %d have not been heard lately: %s. What they hold may be missing here.", len(silent), all, listed(silent))
		add(len(troubled) > 0, "Some "+role+"s have a problem.", "A fork may wait unseen at %s. The list of nodes says why.", listed(troubled))
	}
	shut := s.shut(now)
	_, relays := s.Heard("relay", now)
	add(10*len(shut) > relays, "Some relays take no hand-ins.", "%d of %d run, but their URLs take no canary: %s. The list of nodes says why.", len(shut), relays, listed(shut))
	for _, log := range s.Logs {
		if log.PollError != "" && !log.Retired && !log.Distrusted {
			failing = append(failing, log.Origin)
		}
	}
	add(len(failing) > 0, "Some logs cannot be polled.", "%d of %d do not give this node a head that it can follow, so their forks may stay unproven: %s.", len(failing), len(s.Logs), listed(failing))
	return found
}

// shut names the relays that are heard, and whose URLs refuse canaries.
func (s Status) shut(now time.Time) (names []string) {
	for _, node := range s.Nodes {
		if !node.Silent(now) && node.Exposure.IsRefusal() {
			names = append(names, node.Name)
		}
	}
	return names
}

// unwell names the nodes of a role that are silent, and those that are heard and have a problem.
func (s Status) unwell(role string, now time.Time) (silent, troubled []string) {
	for _, node := range s.Nodes {
		switch {
		case node.Role != role:
		case node.Silent(now) || node.Problem == Unheard:
			silent = append(silent, node.Name)
		case node.Problem != "":
			troubled = append(troubled, node.Name)
		}
	}
	return silent, troubled
}
