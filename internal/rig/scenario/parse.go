package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/tomlfile"
)

// Read reads and checks a scenario file.
func Read(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse checks the contents of a scenario file. The names of nodes and logs are checked when the
// scenario is planned.
func Parse(path string, data []byte) (*Scenario, error) {
	s := &Scenario{
		Name:         strings.TrimSuffix(filepath.Base(path), ".toml"),
		Seed:         1,
		Warmup:       Span{10 * time.Second},
		Settle:       Span{90 * time.Second},
		Network:      Network{StandardLogs: len(standardLogs)},
		Load:         Load{Clients: 40_000_000, NewConnections: 1, PrivateRate: 1, BadHeads: 0.001},
		RandomFaults: RandomFaults{Longest: Span{15 * time.Second}},
		Expect:       Expect{AckShare: 0.999},
	}
	if err := tomlfile.New(path, data).Decode(s); err != nil {
		return nil, err
	}
	if err := s.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}
