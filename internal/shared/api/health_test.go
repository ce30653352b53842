package api

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestEachTroubleHasItsWarning(t *testing.T) {
	now := time.Now()
	for want, spoil := range map[string]func(*Status){
		"":                   func(*Status) {},
		"cannot do its job":  func(s *Status) { s.Ready, s.Problem = false, "removed" },
		"catching up":        func(s *Status) { s.Ready = false },
		"take copies":        func(s *Status) { s.ShortOfCopies = true },
		"too little traffic": func(s *Status) { s.Quiet = true },
		"No gossip":          func(s *Status) { s.Role, s.Quiet = "auditor", true },
		"No auditor answers": func(s *Status) { s.Peers[0].Connected = false },
		"another protocol":   func(s *Status) { s.Peers = append(s.Peers, PeerStatus{OtherProtocol: true}) },
		"relays are silent":  func(s *Status) { s.Nodes[0].LastHeard = now.Add(-time.Minute) },
		"cannot be polled":   func(s *Status) { s.Logs[0].Retired = false },
	} {
		s := Status{
			Role: "relay", Ready: true, Peers: []PeerStatus{{Connected: true}}, Logs: []LogStatus{{PollError: "404", Retired: true}},
			Nodes: slices.Repeat([]NodeStatus{{Role: "relay", LastHeard: now}}, 7),
		}
		spoil(&s)
		if got := s.Warnings(now); len(got) != min(len(want), 1) || want != "" && !strings.Contains(got[0].Title, want) {
			t.Errorf("got %v, want %q", got, want)
		}
	}
}
