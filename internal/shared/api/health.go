package api

import (
	"fmt"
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
	var connected, foreign, failing int
	for _, peer := range s.Peers {
		connected += count(peer.Connected && !peer.CutOff)
		foreign += count(peer.OtherProtocol)
	}
	add(s.Ready && s.Role == "relay" && connected == 0, "No auditor answers.", "News of forks, and receipts, come late or not at all.")
	add(foreign > 0, "Some peers speak another protocol.", "%d of them must be upgraded, or this node must.", foreign)
	for _, role := range []string{"relay", "auditor"} {
		// A large network always has a few nodes down.
		heard, all := s.Heard(role, now)
		add(s.Ready && 10*heard < 9*all, "Some "+role+"s are silent.", "%d of %d have not been heard lately. What they hold may be missing here.", all-heard, all)
	}
	for _, log := range s.Logs {
		failing += count(log.PollError != "" && !log.Retired)
	}
	add(failing > 0, "Some logs cannot be polled.", "%d of %d do not answer this node, so their forks may stay unproven.", failing, len(s.Logs))
	return found
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
