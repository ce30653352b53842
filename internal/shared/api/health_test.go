package api

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestEachTroubleHasItsWarning(t *testing.T) {
	now := time.Now()
	for want, spoil := range map[string]func(*Status){
		"":                      func(*Status) {},
		"cannot do its job":     func(s *Status) { s.Ready, s.Problem = false, "removed" },
		"catching up":           func(s *Status) { s.Ready = false },
		"take copies":           func(s *Status) { s.ShortOfCopies = true },
		"too little traffic":    func(s *Status) { s.Quiet = true },
		"no crowd":              func(s *Status) { s.Stuck = NoCrowd },
		"no receipts":           func(s *Status) { s.Stuck = NoReceipts },
		"relays have a problem": func(s *Status) { s.Nodes[0].Problem = "stuck" },
		"No gossip":             func(s *Status) { s.Role, s.Quiet = "auditor", true },
		"No auditor answers":    func(s *Status) { s.Peers[0].Connected = false },
		"another protocol":      func(s *Status) { s.Peers = append(s.Peers, PeerStatus{OtherProtocol: true}) },
		"relays are silent":     func(s *Status) { s.Nodes[0].LastHeard = now.Add(-time.Minute) },
		"cannot be polled":      func(s *Status) { s.Logs[0].Retired = false },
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

func TestWarningsNameWhomTheyMean(t *testing.T) {
	now := time.Now()
	s := Status{
		Ready: true, Peers: []PeerStatus{{Name: "old", OtherProtocol: true}}, Logs: []LogStatus{{Origin: "dark", PollError: "404"}},
		Nodes: []NodeStatus{{Name: "dead", Role: "relay"}, {Name: "stuck", Role: "relay", LastHeard: now, Problem: "?"}},
	}
	names := []string{"old", "dead", "stuck", "dark"}
	if got := s.Warnings(now); !slices.EqualFunc(got, names, func(w Warning, name string) bool { return strings.Contains(w.Detail, " "+name+".") }) {
		t.Errorf("%v do not name %q", got, names)
	}
}

func TestNamesSortAsPeopleCount(t *testing.T) {
	names := []string{"r", "r-1", "r-1-2", "r-1-10", "r-1a", "r-2", "r-10", "r-11", "r-100", "r-a", "s-1"}
	for i, a := range names {
		for j, b := range names {
			if cmp.Compare(CompareNames(a, b), 0) != cmp.Compare(i, j) {
				t.Errorf("%s and %s are out of order", a, b)
			}
		}
	}
}
