package rigged

import (
	"fmt"

	"keelstone.example/treepollen/internal/daemon"
	"keelstone.example/treepollen/internal/simlog"
)

// Malice is what a malicious relay does. The zero value is an honest node.
type Malice struct {
	Behave     []string
	Targets    []string // names of nodes
	ForgedRate float64  // heads a second
	ReplayRate float64  // heads a second
	// Logs rebuild the run's logs with simlog.New, as a source of real heads to replay.
	Logs []simlog.Config
	// Record is the folder in which to record all that the relay can read.
	Record string
}

// Check refuses behaviours that do not exist.
func (m Malice) Check() error {
	_, err := m.options("")
	return err
}

func (m Malice) options(string) (daemon.Options, error) {
	if len(m.Behave) > 0 {
		return daemon.Options{}, fmt.Errorf("unknown behaviours %q", m.Behave)
	}
	return daemon.Options{}, nil
}
