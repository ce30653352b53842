package fleet

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/scenario"
)

// freezeTime lets the threads of a paused process finish the system calls that they are in.
const freezeTime = 50 * time.Millisecond

func (n *node) dataDir() string   { return filepath.Join(n.dir, nodedir.DataDir) }
func (n *node) backupDir() string { return n.dataDir() + ".old" }

// backUpAt takes the snapshot that an old-disk fault restores.
func (n *node) backUpAt(ctx context.Context, at time.Time) {
	if time.Since(at) > 0 && exists(n.backupDir()) || !clock.Sleep(ctx, time.Until(at)) {
		return
	}
	n.change(func() {
		if n.process != nil {
			n.process.Pause()
			time.Sleep(freezeTime)
		}
		n.report(replaceFolder(n.backupDir(), n.dataDir()))
	})
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// replaceFolder makes to a copy of from, or removes it if there is no from.
func replaceFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil || !exists(from) {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// spoilDisk does to a dead node's data what a kind of fault asks for.
func (n *node) spoilDisk(kind string) error {
	switch kind {
	case scenario.EmptyDisk:
		return os.RemoveAll(n.dataDir())
	case scenario.OldDisk:
		return replaceFolder(n.dataDir(), n.backupDir())
	case scenario.Damage:
		return n.damageFiles()
	}
	return nil
}

// damageFiles harms about half of the files.
func (n *node) damageFiles() error {
	err := filepath.WalkDir(n.dataDir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || n.random.IntN(2) == 0 {
			return err
		}
		return n.damage(path)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil // an earlier fault took the disk
	}
	return err
}

func (n *node) damage(path string) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	at := n.random.IntN(len(data))
	switch n.random.IntN(4) {
	case 0:
		return os.Remove(path)
	case 1:
		data = data[:at]
	case 2:
		clear(data[at:min(len(data), at+4096)])
	default:
		data[at] ^= 1 << n.random.IntN(8)
	}
	return errors.Join(os.Remove(path), os.WriteFile(path, data, 0o600)) // Other nodes may have links to the file.
}
