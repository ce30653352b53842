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
	"keelstone.example/treepollen/internal/machine/tomlfile"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The keeper's files, beside DirectoryFile.
const (
	KeeperKeyFile = "keeper.key"
	SourceFile    = "directory.toml"
)

// Keeper is the folder of whoever keeps a network's directory.
type Keeper struct {
	Dir string
	// TakeUnsigned admits new entries that their own keys have not signed.
	TakeUnsigned bool
	// Instead lets the keeper approve a proposal in place of one that was given up.
	Instead bool
	// SetAside, if not nil, is told where an edited source has been kept before it is rewritten.
	SetAside func(path string)
}

func (k Keeper) path(name string) string { return filepath.Join(k.Dir, name) }

// Create writes the keeper's key and the first source. It overwrites nothing.
func (k Keeper) Create(key ed25519.PrivateKey, spec directory.Spec) error {
	source, err := firstSource(spec)
	if err != nil {
		return err
	}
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

func firstSource(spec directory.Spec) ([]byte, error) {
	spec.Timing = spec.Timing.WithDefaults()
	source, err := spec.Source()
	return append([]byte("# After a change, run \"treepollen directory sign\" in this folder.\n"), source...), err
}

// Key reads the keeper's private key.
func (k Keeper) Key() (ed25519.PrivateKey, error) {
	key, err := ReadKey(k.path(KeeperKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a keeper's folder: it has no %s", k.Dir, KeeperKeyFile)
	}
	return key, err
}

// Signer is the key that the folder's edition verifies under: that of the group which it names,
// or the one that it was pulled under, or else the keeper's own.
func (k Keeper) Signer() (ed25519.PublicKey, error) {
	key, err := k.Key()
	if err != nil {
		return nil, err
	}
	signed, _ := ReadFile(k.path(DirectoryFile)) // Whoever opens the edition hears of an error.
	if group, ok := directory.ClaimedGroup(signed); ok {
		return group, nil
	}
	if pinned, err := ReadFile(k.path(pinnedFile)); err == nil {
		return directory.ParseKey(string(pinned))
	}
	return Public(key), nil
}

// Group reads the keepers that the source names.
func (k Keeper) Group() (directory.Group, error) {
	source, err := ReadFile(k.path(SourceFile))
	if err != nil {
		return directory.Group{}, err
	}
	return directory.GroupIn(k.path(SourceFile), source)
}

// edition is nil if the folder has none yet.
func (k Keeper) edition() (*directory.Directory, error) {
	signer, err := k.Signer()
	if err != nil {
		return nil, err
	}
	d, err := ReadDirectory(k.path(DirectoryFile), signer)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return d, err
}

// locked runs work with the folder's key and edition, one process at a time: two editions under one serial would split the network.
func (k Keeper) locked(work func(key ed25519.PrivateKey, own *directory.Directory) error) error {
	key, err := k.Key()
	if err != nil {
		return err
	}
	held, err := lock(k.Dir, "another process is signing")
	if err != nil {
		return err
	}
	defer held.Close()
	safefile.RemoveDrafts(k.path(DirectoryFile))
	own, err := k.edition()
	if err != nil {
		return err
	}
	return work(key, own)
}

// source reads the source, and verifies the entries that are new since last, which may be nil.
func (k Keeper) source(last *directory.Directory) (spec directory.Spec, source []byte, err error) {
	if source, err = ReadFile(k.path(SourceFile)); err != nil {
		return spec, nil, err
	}
	if spec, err = directory.ParseSource(k.path(SourceFile), source); err != nil {
		return spec, nil, err
	}
	listed := directory.ListedBefore(source, spec)
	if last != nil {
		listed = last.Spec().Nodes
	}
	if err := spec.CheckApplicants(listed, k.TakeUnsigned); err != nil {
		return spec, nil, tomlfile.New(k.path(SourceFile), source).Locate(withUnsignedHint(err))
	}
	return spec, source, nil
}

func withUnsignedHint(err error) error {
	if errors.Is(err, directory.ErrUnsignedEntry) {
		return fmt.Errorf("%w (--unsigned takes it all the same)", err)
	}
	return err
}

func unlessForced(err error, force bool) error {
	if err == nil || force {
		return nil
	}
	return fmt.Errorf("%w (--force signs it all the same)", err)
}

// Sign makes the source the next edition, and lists what changed. Without
// force it refuses a change that could lose acknowledged heads.
func (k Keeper) Sign(force bool) (next *directory.Directory, changes []string, err error) {
	err = k.locked(func(key ed25519.PrivateKey, old *directory.Directory) error {
		next, changes, err = k.sign(key, old, force)
		return err
	})
	return next, changes, err
}

func (k Keeper) sign(key ed25519.PrivateKey, old *directory.Directory, force bool) (*directory.Directory, []string, error) {
	if old != nil && !old.Keepers().IsZero() {
		return nil, nil, directory.ErrSeveralKeepers
	}
	spec, source, err := k.source(old)
	if err != nil {
		return nil, nil, err
	}
	if old != nil {
		spec = spec.After(old)
	}
	next, err := directory.SignAt(spec, key, time.Now())
	if err != nil {
		return nil, nil, err
	}
	var changes []string
	if old != nil && !next.IsKeptAfter(old) {
		return nil, nil, fmt.Errorf("the keeper of directory %d, %s, has not handed over to you", old.Serial(), directory.FormatKey(old.Keeper()))
	}
	if old != nil {
		changes, err = directory.Changes(old, next), directory.CheckStep(old, next)
	} else {
		err = directory.CheckFirstStep(source, next)
	}
	if err := unlessForced(cmp.Or(err, k.checkStart(spec)), force); err != nil {
		return nil, nil, err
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
	signer, err := k.Signer()
	if err != nil {
		return nil, err
	}
	d, err := ReadDirectory(k.path(DirectoryFile), signer)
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
