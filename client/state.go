package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/safefile"
)

const stateVersion = 1

type state struct {
	rounds   uint64
	held     []Held
	setAside []storedHead
}

type storedState struct {
	Version int          `json:"version"`
	Rounds  uint64       `json:"rounds"`
	Heads   []storedHead `json:"heads"`
}

// storedHead has no time in it, which would make the file a history of look-ups.
type storedHead struct {
	Checkpoint string `json:"checkpoint"`
	Rounds     int    `json:"rounds"`
}

type stateFile struct {
	path string
	lock *flock.Flock // on a file of its own, since each save replaces the state file
}

func lockStateFile(path string) (*stateFile, error) {
	// A save replaces whatever has the name, be it a link or a device.
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s: not a plain file, so it cannot keep a client's state", path)
	}
	lock := flock.New(path + ".lock")
	switch ok, err := lock.TryLock(); {
	case err != nil:
		return nil, fmt.Errorf("locking the state file: %w", err)
	case !ok:
		return nil, fmt.Errorf("%s: %w", path, ErrLocked)
	}
	return &stateFile{path: path, lock: lock}, nil
}

func (f *stateFile) load(logs *head.Logs) (state, error) {
	data, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return state{}, nil
	} else if err != nil {
		return state{}, err
	}
	s, err := parseState(data, logs)
	if err != nil {
		return state{}, fmt.Errorf("%s: %w", f.path, err)
	}
	return s, nil
}

func parseState(data []byte, logs *head.Logs) (state, error) {
	if data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff"))); len(data) == 0 {
		return state{}, nil
	}
	var stored storedState
	switch err := json.Unmarshal(data, &stored); {
	case stored.Version > stateVersion:
		return state{}, fmt.Errorf("has version %d, but this program reads version %d", stored.Version, stateVersion)
	case err != nil || stored.Version != stateVersion || stored.Heads == nil:
		return state{}, errors.New("damaged, or not a client's state file; it may hold evidence, so move it aside to start afresh")
	}
	s := state{rounds: stored.Rounds}
	for _, entry := range stored.Heads {
		if h, err := logs.Open([]byte(entry.Checkpoint)); err == nil {
			s.held = append(s.held, Held{Head: h, Rounds: entry.Rounds})
		} else {
			s.setAside = append(s.setAside, entry)
		}
	}
	return s, nil
}

func (f *stateFile) save(s state) error {
	heads := []storedHead{}
	for _, h := range s.held {
		heads = append(heads, storedHead{Checkpoint: string(h.Head.Bytes()), Rounds: h.Rounds})
	}
	heads = append(heads, s.setAside...)
	data, err := json.MarshalIndent(storedState{Version: stateVersion, Rounds: s.rounds, Heads: heads}, "", "  ")
	if err != nil {
		return err
	}
	return safefile.Replace(f.path, append(data, '\n'), 0o600)
}
