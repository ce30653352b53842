package plan

import (
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/scenario"
)

func planFile(t *testing.T, name, list string, seed uint64) *Plan {
	t.Helper()
	s, err := scenario.Read(filepath.Join("../../../scenarios", name))
	if err != nil {
		t.Fatal(err)
	}
	s.Seed = seed
	machines, err := ParseMachines(list)
	if err != nil {
		t.Fatal(err)
	}
	p, err := New(s, machines)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

const manyMachines = "driver=load[0-7],small[0-479]"

func TestEveryScenarioCanBePlanned(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	small, _ := filepath.Glob("../../../scenarios/*/*.toml")
	if err != nil || len(paths) == 0 || len(small) == 0 {
		t.Fatalf("found no scenarios: %v", err)
	}
	for _, path := range small {
		name := strings.TrimPrefix(path, "../../../scenarios/")
		t.Run(name, func(t *testing.T) { planFile(t, name, "driver+relay+auditor=here", 1) })
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { planFile(t, filepath.Base(path), manyMachines, 1) })
	}
}

func TestTheSeedDecidesEverything(t *testing.T) {
	plan := func(seed uint64) []any {
		p := planFile(t, "random-faults.toml", manyMachines, seed)
		return []any{p.Nodes, p.Forks, p.Faults, p.Editions[0].Directory.Bytes()}
	}
	first, again, other := plan(1), plan(1), plan(2)
	for i := range first {
		if !reflect.DeepEqual(first[i], again[i]) || reflect.DeepEqual(first[i], other[i]) {
			t.Errorf("the %T do not follow from the seed alone", first[i])
		}
	}
}

func TestFullScaleGivesEachNodeAMachine(t *testing.T) {
	p := planFile(t, "full-hourly.toml", manyMachines, 1)
	taken := map[int]bool{}
	for _, n := range p.Nodes {
		host, port, _ := strings.Cut(n.BehindGate, ":")
		if number, _ := strconv.Atoi(port); number >= 16384 || host != "127.0.0.1" || !strings.HasPrefix(n.Listen, "0.0.0.0:") {
			t.Errorf("%s listens at %s and %s", n.Name, n.Listen, n.BehindGate)
		}
		if taken[n.Machine] || slices.Contains(p.Drivers, n.Machine) {
			t.Errorf("%s shares machine %d", n.Name, n.Machine)
		}
		taken[n.Machine] = true
	}
	victims := map[string]bool{}
	for _, f := range p.Forks {
		victims[f.Relay.Name] = true
		if f.Relay.Malicious != nil {
			t.Errorf("%s goes to a malicious relay", f.Name)
		}
	}
	if len(p.Forks) < 100 || !victims["relay-1"] || !victims["relay-400"] {
		t.Errorf("%d forks at %v: want 100, from the busiest relay to the quietest", len(p.Forks), victims)
	}
}

func TestRandomFaultsStayWithinThePromise(t *testing.T) {
	for seed := range uint64(20) {
		p, repaired := planFile(t, "random-faults.toml", manyMachines, seed), Always
		for _, f := range p.Faults {
			if f.At+f.For > p.Scenario.Duration.Duration {
				t.Errorf("seed %d: %v outlasts the run", seed, f)
			}
			if LosesData(f.Kind) {
				if len(f.Nodes) > 2 || f.At < repaired {
					t.Errorf("seed %d: %v loses a third disk", seed, f)
				}
				repaired = f.At + f.For + repairTime
			}
		}
	}
}

func TestPlacesFollowTheirRelayUnderEverySeed(t *testing.T) {
	for seed := range uint64(5) {
		p := planFile(t, "colluders-lose.toml", manyMachines, seed)
		fork := p.Forks[0]
		custodians := p.Custodians(fork.Relay)
		liars := filter(p.Nodes, func(n *Node) bool { return n.Malicious != nil })
		if len(liars) != 3 || len(without(liars, custodians[:3])) > 0 {
			t.Errorf("seed %d: %v lie, want the first three of %v", seed, Names(liars), Names(custodians))
		}
		if killed := fork.OnAck[0].Nodes; len(killed) != 2 || len(without(killed, []*Node{fork.Relay, custodians[3]})) > 0 {
			t.Errorf("seed %d: %v die, want %s and the fourth of %v", seed, Names(killed), fork.Relay.Name, Names(custodians))
		}
	}
}

func TestAFaultCanStrikeAZone(t *testing.T) {
	const file = "version = 1\nduration = '9s'\n[network]\nrelays = 7\nauditors = 3\nzones = 3\n[[fault]]\nkind = 'kill'\nnodes = ['zone-2']"
	p := must.Get(New(must.Get(scenario.Parse("s.toml", []byte(file))), ThisMachine()))
	if got, want := Names(p.Faults[0].Nodes), []string{"relay-2", "relay-5", "auditor-2"}; !slices.Equal(got, want) {
		t.Errorf("it strikes %v, want %v", got, want)
	}
	if listed, _ := p.DirectoryAt(0).Node("relay-5"); listed.Zone != "zone-2" {
		t.Errorf("the directory has relay-5 in %q", listed.Zone)
	}
}

func TestOneWayBlocksOneWay(t *testing.T) {
	a, b := &Node{Machine: 1}, &Node{Machine: 2}
	for kind, blockedAtA := range map[string]int{scenario.OneWay: 0, scenario.Partition: 1} {
		f := Fault{Kind: kind, Nodes: []*Node{a}, From: []*Node{b}}
		if !slices.Equal(f.Blocks(b), []*Node{a}) || len(f.Blocks(a)) != blockedAtA {
			t.Errorf("%s blocks %v at b and %v at a", kind, f.Blocks(b), f.Blocks(a))
		}
	}
}

func TestUnknownNamesAreRefused(t *testing.T) {
	const base = "version = 1\nduration = '9s'\n[network]\nrelays = 5\nauditors = 2\n"
	for addition, want := range map[string]string{
		"[[fault]]\nkind = 'kill'\nnodes = ['relay-[4-6]']":                          `no node "relay-6"`,
		"[[fault]]\nkind = 'kill'\nnodes = ['custodians']":                           `no node "custodians"`,
		"[[fault]]\nkind = 'kill'\nnodes = ['relay']\nof = 'auditor-1'":              `no relay "auditor-1"`,
		"[[malicious]]\nbehave = ['drop']\nnodes = ['key-holder-5']\nof = 'relay-1'": `no node "key-holder-5"`,
		"[[malicious]]\nbehave = ['drop']\nnodes = ['auditor-1']":                    "not a relay",
		"[[fault]]\nkind = 'kill'\nnodes = ['zone-1']":                               `no node "zone-1"`,
		"[[fork]]\nshapes = ['dark']":                                                "a log of its own",
		"[[fork]]\nshapes = ['old']\nrelay = 'auditor-1'":                            "not a relay",
		"[[change]]\nremove = ['relay-[1-3]']":                                       "directory 2",
		"[expect]\nover_budget = ['nobody']":                                         `no log "nobody"`,
	} {
		s, err := scenario.Parse("s.toml", []byte(base+addition))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := New(s, ThisMachine()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %q: got %v, want %q", addition, err, want)
		}
	}
}

func FuzzParseMachines(f *testing.F) {
	for _, list := range []string{manyMachines, "auditor+driver=10.0.0.[1-9]", "x[9-1]", "boss=x", ""} {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, list string) {
		machines, err := ParseMachines(list)
		if err == nil && (len(machines) == 0 || len(machines) > maxMachines) {
			t.Errorf("accepted %d machines", len(machines))
		}
	})
}
