package nodedir

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The keeper's files, beside DirectoryFile.
const (
	KeeperKeyFile = "keeper.key"
	SourceFile    = "directory.toml"
)

// Keeper is the folder of whoever keeps a network's directory.
type Keeper struct{ Dir string }

func (k Keeper) path(name string) string { return filepath.Join(k.Dir, name) }

// Create writes the keeper's key and the first source. It overwrites nothing.
func (k Keeper) Create(key ed25519.PrivateKey, spec directory.Spec) error {
	spec.Timing = spec.Timing.WithDefaults()
	source, err := spec.Source()
	if err != nil {
		return err
	}
	source = append([]byte("# After a change, run \"treepollen directory sign\" in this folder.\n"), source...)
	if err := refuseExisting(k.Dir, KeeperKeyFile, SourceFile, DirectoryFile); err != nil {
		return err
	}
	if err := makeDir(k.Dir); err != nil {
		return err
	}
	// Of two runs at once, only the one that creates the key goes on.
	if err := WriteKey(k.path(KeeperKeyFile), key); err != nil {
		return err
	}
	if err := safefile.Create(k.path(SourceFile), source, 0o644); err != nil {
		return errors.Join(err, os.Remove(k.path(KeeperKeyFile)))
	}
	return nil
}

// Key reads the keeper's private key.
func (k Keeper) Key() (ed25519.PrivateKey, error) {
	key, err := ReadKey(k.path(KeeperKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a keeper's folder: it has no %s", k.Dir, KeeperKeyFile)
	}
	return key, err
}

// Sign makes the source the next edition, and lists what changed. Without
// force it refuses a change that could lose acknowledged heads.
func (k Keeper) Sign(force bool) (*directory.Directory, []string, error) {
	key, err := k.Key()
	if err != nil {
		return nil, nil, err
	}
	// Two editions under one serial would split the network.
	held, err := lock(k.Dir, "another process is signing")
	if err != nil {
		return nil, nil, err
	}
	defer held.Close()
	safefile.RemoveDrafts(k.path(DirectoryFile))
	source, err := ReadFile(k.path(SourceFile))
	if err != nil {
		return nil, nil, err
	}
	spec, err := directory.ParseSource(k.path(SourceFile), source)
	if err != nil {
		return nil, nil, err
	}
	old, err := ReadDirectory(k.path(DirectoryFile), Public(key))
	if err == nil {
		spec.Serial = max(spec.Serial, old.Serial()+1)
		spec.Former = append(old.KnownKeys(), spec.Former...)
		spec.Placement = old.Spec().Placement
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	next, err := directory.SignAt(spec, key, time.Now())
	if err != nil {
		return nil, nil, err
	}
	var changes []string
	if old != nil {
		changes, err = directory.Changes(old, next), directory.CheckStep(old, next)
	} else {
		err = directory.CheckFirstStep(source, next)
	}
	if err = cmp.Or(err, k.checkStart(spec)); err != nil && !force {
		return nil, nil, fmt.Errorf("%w (--force signs it all the same)", err)
	}
	return next, changes, safefile.Replace(k.path(DirectoryFile), next.Bytes(), 0o644)
}

// checkStart refuses to go on from an edition without knowing who held what in it.
func (k Keeper) checkStart(spec directory.Spec) error {
	if spec.Serial <= 1 || spec.Placement.IsWhole() {
		return nil
	}
	return fmt.Errorf("without the whole of the last edition, nodes would get new places or shards at once, which could lose acknowledged heads: "+
		"save a node's /v1/directory?shards=1 as %s, or as %s if another key signed it", k.path(DirectoryFile), SourceFile)
}

// HandOver returns the source of the next edition, for the keeper with the key next to sign.
func (k Keeper) HandOver(next ed25519.PublicKey) ([]byte, error) {
	key, err := k.Key()
	if err != nil {
		return nil, err
	}
	d, err := ReadDirectory(k.path(DirectoryFile), Public(key))
	if err != nil {
		return nil, err
	}
	spec, err := d.HandOver(key, next)
	if err != nil {
		return nil, err
	}
	source, err := spec.Source()
	return append(d.StepNotes(spec), source...), err
}
