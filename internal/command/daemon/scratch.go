package daemon

import (
	"fmt"
	"os"
	"path/filepath"
)

// openScratch makes an empty file on dir's disk. It has no name, so no backup copies it and no crash leaves it behind.
func openScratch(dir string) (*os.File, error) {
	path := filepath.Join(dir, "scratch")
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("making a file for the logs' tiles: %w", err)
	}
	_ = os.Remove(path) // Where an open file cannot go, the next start empties it.
	return file, nil
}
