package nodedir

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// approvedFile has the serial and the code of the last proposal that this keeper approved.
	approvedFile = "approved"
	// pinnedFile has the key under which the folder pulled its first edition.
	pinnedFile = "pinned"
)

// Propose makes the source a proposal, for several keepers to sign.
func (k Keeper) Propose(force bool) (*directory.Proposal, error) {
	key, err := k.Key()
	if err != nil {
		return nil, err
	}
	last, err := k.edition()
	if err != nil {
		return nil, err
	}
	spec, _, err := k.source(last)
	if err != nil {
		return nil, err
	}
	p, err := directory.Propose(last, spec, key, time.Now())
	if err != nil {
		return nil, err
	}
	return p, unlessForced(p.CheckStep(), force)
}

// Review opens a proposal. It also returns the folder's edition, or nil if there is none to check the proposal against.
func (k Keeper) Review(path string) (p *directory.Proposal, own *directory.Directory, err error) {
	if own, err = k.edition(); err != nil {
		return nil, nil, err
	}
	data, err := readUpTo(path, directory.MaxProposalSize)
	if err != nil {
		return nil, nil, err
	}
	var trusted ed25519.PublicKey
	if own != nil {
		trusted = own.Keeper()
	}
	if p, err = directory.OpenProposal(data, trusted); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if last := p.Last(); own != nil && (last == nil || last.Serial() <= own.Serial() && !last.SameEdition(own)) {
		return nil, nil, fmt.Errorf(`%s does not follow from directory %d, which you have: it is finished, or its proposer must run "directory pull" and propose again`, path, own.Serial())
	}
	return p, own, nil
}

// Approve adds this keeper's signature to the proposal that was reviewed under code.
// If no other is needed, it saves the edition in the folder, and returns that too.
func (k Keeper) Approve(path, code string, force bool) (p *directory.Proposal, d *directory.Directory, err error) {
	err = k.locked(func(key ed25519.PrivateKey, own *directory.Directory) error {
		if p, _, err = k.Review(path); err != nil {
			return err
		}
		if err := k.checkApproval(p, code, force); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if err := p.Approve(key); err != nil {
			return err
		}
		if err := k.saveApproval(p, path); err != nil || p.Awaited().Needed > 0 {
			return err
		}
		if d, err = p.Edition(); err != nil {
			return err
		}
		return k.adopt(own, d)
	})
	return p, d, err
}

func (k Keeper) checkApproval(p *directory.Proposal, code string, force bool) error {
	if code != p.Code() {
		return errors.New(`this is not the proposal with that code: run "directory review" on it`)
	}
	var follows, approvedSerial uint64
	if last := p.Last(); last != nil {
		follows = last.Serial()
	}
	if err := p.CheckApplicants(k.TakeUnsigned); err != nil {
		return withUnsignedHint(err)
	}
	note, err := ReadFile(k.path(approvedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// If most keepers must sign, one of them has signed both of any two rivals, and stops here.
	var approvedCode string
	if _, err := fmt.Sscan(string(note), &approvedSerial, &approvedCode); err == nil && approvedSerial > follows && approvedCode != code && !k.Instead {
		return fmt.Errorf("you have approved another edition, number %d, and this one does not follow from it. If that was given up, add --instead", approvedSerial)
	}
	return unlessForced(p.CheckStep(), force)
}

// saveApproval lets no signature out that a crash would make the keeper forget.
func (k Keeper) saveApproval(p *directory.Proposal, path string) error {
	data, err := p.Bytes()
	if err != nil {
		return err
	}
	if err := safefile.Replace(k.path(approvedFile), fmt.Appendln(nil, p.Next().Serial(), p.Code()), 0o644); err != nil {
		return err
	}
	return safefile.Replace(path, data, 0o644)
}

// Pull brings the folder up to an edition that others have signed. Only a folder with no edition needs pinned.
func (k Keeper) Pull(pinned ed25519.PublicKey, fetch func(ed25519.PublicKey) (*directory.Directory, error)) (d *directory.Directory, err error) {
	err = k.locked(func(_ ed25519.PrivateKey, own *directory.Directory) error {
		if own != nil {
			pinned = own.Keeper() // The given key may have handed over since.
		} else if pinned == nil {
			return fmt.Errorf("%s has no edition yet, so give the network's key with --keeper", k.Dir)
		}
		switch d, err = fetch(pinned); {
		case err != nil:
			return err
		case !d.IsWhole():
			return errors.New("this is the short form of the directory, and a keeper needs the whole: give a node's URL")
		case own != nil && d.Serial() < own.Serial():
			return fmt.Errorf("directory %d is older than number %d in %s", d.Serial(), own.Serial(), k.Dir)
		case own == nil:
			if err := safefile.Replace(k.path(pinnedFile), []byte(directory.FormatKey(d.Keeper())), 0o644); err != nil {
				return err
			}
		}
		return k.adopt(own, d)
	})
	return d, err
}

// adopt makes d the folder's edition in place of own. The source follows it, or the next proposal would undo the others' changes.
func (k Keeper) adopt(own, d *directory.Directory) error {
	if err := k.rewriteSource(own, d); err != nil {
		return err
	}
	return safefile.Replace(k.path(DirectoryFile), d.Bytes(), 0o644)
}

func (k Keeper) rewriteSource(own, d *directory.Directory) error {
	source, err := ReadFile(k.path(SourceFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if spec, err := directory.ParseSource("", source); err == nil && spec.IsSourceOf(d) {
		return nil
	}
	unedited, _ := firstSource(directory.Spec{}) // After an error the source counts as edited, and is kept.
	if own != nil {
		unedited, _ = own.Source()
	}
	if len(source) > 0 && !bytes.Equal(source, unedited) {
		if err := k.setAside(source, d); err != nil {
			return err
		}
	}
	if source, err = d.Source(); err != nil {
		return err
	}
	return safefile.Replace(k.path(SourceFile), source, 0o644)
}

// setAside keeps a source with the keeper's own edits, under a name that no earlier one has.
func (k Keeper) setAside(source []byte, next *directory.Directory) error {
	first := k.path(fmt.Sprintf("%s.before-%d", SourceFile, next.Serial()))
	path := first
	for n := 2; ; n++ {
		if _, err := os.Lstat(path); err != nil {
			break
		}
		path = fmt.Sprintf("%s.%d", first, n)
	}
	err := safefile.Replace(path, source, 0o644)
	if err == nil && k.SetAside != nil {
		k.SetAside(path)
	}
	return err
}
