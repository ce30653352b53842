package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/timeline"
)

const (
	partVersion = 2
	partSuffix  = ".part.json"
)

// A Part is what one machine measured, beside its record. It names the run, so that the folders
// can be judged without the scenario's file.
type Part struct {
	Version  int                `json:"version"`
	Scenario *scenario.Scenario `json:"scenario"`
	Machines int                `json:"machines"`
	Drivers  []int              `json:"drivers"`
	Forks    int                `json:"forks"`   // planned
	Targets  []string           `json:"targets"` // of malicious relays

	FollowOneIn uint32              `json:"follow_one_in"`
	Fates       load.Fates          `json:"fates"`
	Epoch       time.Time           `json:"epoch"` // of the logs
	Until       time.Time           `json:"until"` // the end of the duration
	Machine     int                 `json:"machine"`
	Usage       []fleet.Usage       `json:"usage"`
	Census      *fleet.Census       `json:"census,omitempty"`
	Signatures  *fleet.Signatures   `json:"signatures,omitempty"`
	Spent       Spent               `json:"spent"`
	Limits      Limits              `json:"limits"`
	Hosts       []timeline.Machine  `json:"hosts"`
	Rig         []timeline.Process  `json:"rig"`
	Tallies     []load.Tally        `json:"tallies"`
	Seconds     []load.Second       `json:"seconds"`
	Forgers     map[string][]string `json:"forgers"` // whom each node's status named at the end
	Troubles    []string            `json:"troubles"`
}

// NewPart returns a part with nothing measured yet.
func NewPart(p *plan.Plan, machine int) Part {
	part := Part{
		Version: partVersion, Scenario: p.Scenario, Machines: len(p.Machines), Drivers: p.Drivers, Forks: len(p.Forks),
		FollowOneIn: p.FollowOneIn(), Machine: machine, Forgers: map[string][]string{}, Limits: Limits{Round: roundOf(p)},
	}
	for _, n := range p.Nodes {
		if n.Malicious != nil {
			part.Targets = append(part.Targets, n.Malicious.Targets...)
		}
	}
	part.Targets = sortedSet(part.Targets)
	return part
}

// Write saves the part in a folder.
func (p Part) Write(dir string) error {
	data, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, fmt.Sprintf("machine-%d%s", p.Machine, partSuffix)), data, 0o600)
}

// readParts returns the parts in and below some folders, by machine.
func readParts(dirs []string) (map[int]Part, error) {
	parts := map[int]Part{}
	visit := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, partSuffix) {
			return err
		}
		part, err := readPart(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if _, twice := parts[part.Machine]; twice {
			return fmt.Errorf("%s: machine %d is there twice; are these the folders of one run?", path, part.Machine)
		}
		parts[part.Machine] = part
		return nil
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, err
		}
	}
	if len(parts) == 0 {
		return nil, fmt.Errorf("no finished part of a run in %q", dirs)
	}
	return parts, nil
}

func readPart(path string) (part Part, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return part, err
	}
	if err := json.Unmarshal(data, &part); err != nil {
		return part, err
	}
	if part.Version != partVersion || part.Scenario == nil {
		return part, errors.New("not a part that this release can read")
	}
	return part, nil
}
