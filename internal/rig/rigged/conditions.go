package rigged

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Reload is the signal that makes a running node read its conditions again.
const Reload = syscall.SIGUSR1

const conditionsFile = "conditions.json"

// Conditions are the faults in force on one node. They are kept in its folder, because a wrong
// clock, a full disk and a cut cable all outlast a restart.
type Conditions struct {
	SkewMillis int64          `json:"skew_ms"`
	DiskFull   bool           `json:"disk_full"`
	DiskHung   bool           `json:"disk_hung"`
	Blocked    []string       `json:"blocked"`
	Kbits      map[string]int `json:"kbits"` // of the slow links, by caller
}

// Write replaces a node's conditions.
func (c Conditions) Write(nodeDir string) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	path := filepath.Join(nodeDir, conditionsFile)
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func readConditions(nodeDir string) (c Conditions, err error) {
	data, err := os.ReadFile(filepath.Join(nodeDir, conditionsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	}
	if err != nil {
		return c, err
	}
	return c, json.Unmarshal(data, &c)
}
