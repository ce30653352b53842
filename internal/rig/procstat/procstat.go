// Package procstat asks Linux what a process has cost, so that no figure depends on a node's own word.
package procstat

import (
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// A Sample holds a process's totals since it started, and its present state.
type Sample struct {
	CPU     time.Duration
	Traffic int64 // bytes read and written, on sockets and files alike
	Written int64 // bytes sent towards a disk, in whole pages
	Memory  int64 // resident bytes
	Sockets int
}

// Read samples a process.
func Read(pid int) (Sample, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Sample{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return Sample{}, err
	}
	s := Sample{CPU: time.Duration(stat.CPUTime() * float64(time.Second)), Memory: int64(stat.ResidentMemory())}
	if moved, err := proc.IO(); err == nil { // some kernels do not count
		s.Traffic, s.Written = int64(moved.RChar+moved.WChar), int64(moved.WriteBytes)
	}
	targets, err := proc.FileDescriptorTargets()
	for _, target := range targets {
		if strings.HasPrefix(target, "socket:") {
			s.Sockets++
		}
	}
	return s, err
}

// FolderSize adds up the files under a folder. Files that vanish meanwhile count for nothing.
func FolderSize(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
