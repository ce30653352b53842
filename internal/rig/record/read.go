package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
)

const (
	version = 2
	suffix  = ".record.gz"
)

// Read merges all record files in and below dirs. A file may be unfinished, or
// still being written: it counts up to its last whole line.
func Read(dirs ...string) (*Record, error) {
	all := &Record{}
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, suffix) {
				return err
			}
			return all.readFile(path)
		})
		if err != nil {
			return nil, err
		}
	}
	if all.End.IsZero() {
		return nil, fmt.Errorf("no record in %s", strings.Join(dirs, ", "))
	}
	return all, nil
}

// Files returns the contents of the record files in a folder, for Decode.
func Files(dir string) (files [][]byte, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			file, readErr := os.ReadFile(filepath.Join(dir, entry.Name()))
			files, err = append(files, file), errors.Join(err, readErr)
		}
	}
	return files, err
}

func (r *Record) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := r.Decode(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode merges the contents of one file into r, up to its last whole line.
func (r *Record) Decode(file io.Reader) error {
	if err := r.decode(file); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	return nil
}

// decode merges lines until it meets an error, which may be the end of the file.
func (r *Record) decode(file io.Reader) error {
	plain, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	for lines := json.NewDecoder(plain); ; {
		var part Record
		if err := lines.Decode(&part); err != nil {
			return err
		}
		if part.Version != version {
			return fmt.Errorf("record version %d, want %d", part.Version, version)
		}
		r.Merge(&part)
	}
}

// Merge adds part to r. The order of merging does not matter to the checker.
func (r *Record) Merge(part *Record) {
	if part.End.After(r.End) {
		r.End = part.End
	}
	if r.Blobs == nil {
		r.Blobs = map[Ref][]byte{}
	}
	maps.Copy(r.Blobs, part.Blobs)
	r.Nodes = append(r.Nodes, part.Nodes...)
	r.Logs = append(r.Logs, part.Logs...)
	r.Forks = append(r.Forks, part.Forks...)
	r.Tags = append(r.Tags, part.Tags...)
	r.Faults = append(r.Faults, part.Faults...)
	r.HandIns += part.HandIns
	r.Outcomes = append(r.Outcomes, part.Outcomes...)
	r.Shapes = append(r.Shapes, part.Shapes...)
	r.Visits = append(r.Visits, part.Visits...)
	r.Links = append(r.Links, part.Links...)
	r.Cosigned = append(r.Cosigned, part.Cosigned...)
	r.Sightings = append(r.Sightings, part.Sightings...)
	r.Statuses = append(r.Statuses, part.Statuses...)
	r.Probes = append(r.Probes, part.Probes...)
	r.Scans = append(r.Scans, part.Scans...)
	r.Told = append(r.Told, part.Told...)
	r.Fates = append(r.Fates, part.Fates...)
	r.Lookups = append(r.Lookups, part.Lookups...)
	r.Roots = append(r.Roots, part.Roots...)
	r.Asked = append(r.Asked, part.Asked...)
	r.Steps = append(r.Steps, part.Steps...)
}
