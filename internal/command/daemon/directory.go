package daemon

import (
	"bytes"
	"context"
	"errors"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/quickverify"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (n *node) loadDirectory() error {
	d, err := n.folder.Directory(n.log)
	if err != nil {
		return err
	}
	if n.self, err = n.folder.Self(d); err != nil {
		return err
	}
	n.live = directory.NewLive(d.WithQuickLogs(quickverify.Logs), n.folder.SaveDirectory)
	// Saved now, or an older file put in its place would win at the next start.
	if d.IsWhole() {
		if err := n.folder.SaveDirectory(d.Bytes()); err != nil {
			return err
		}
	}
	return n.folder.SaveKeeper()
}

// watchDirectoryFile takes a newer directory that the operator drops in.
func (n *node) watchDirectoryFile(ctx context.Context) error {
	path, first := n.folder.Path(nodedir.DirectoryFile), true
	watchFiles(ctx, func() error {
		data, err := nodedir.ReadFile(path)
		if err == nil && !bytes.Equal(data, n.live.Get().Bytes()) {
			err = n.offerFile(data)
		}
		// The file that a node started with is often behind what its peers sent.
		if first && errors.Is(err, directory.ErrNotNewer) {
			err = nil
		}
		first = false
		return err
	}, func(err error) { n.log.Warn("refused the directory file", "file", path, "err", err) }, path)
	return nil
}

func (n *node) offerFile(data []byte) error {
	inUse := n.live.Get()
	next, err := directory.Open(data, inUse.Keeper())
	if err != nil {
		return err
	}
	if err := directory.CheckDescent(inUse, next); err != nil {
		return err
	}
	return n.live.Offer(data)
}

func (n *node) reportDirectoryChanges(ctx context.Context) error {
	for changed := n.live.Changed(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
		changed = n.live.Changed()
		d := n.live.Get()
		n.log.Info("took a newer directory", "directory", d.Serial(),
			"logs", len(d.Logs().All()), "relays", len(d.Relays()), "auditors", len(d.Auditors()))
		if self, err := n.folder.Self(d); err != nil && !self.HasKey(n.self.Key) {
			n.log.Warn("peers no longer accept this node", "err", err)
		} else if self.Role != n.self.Role {
			n.log.Warn("the directory gives this node another role: restart it with an empty data folder", "role", self.Role)
		}
	}
}
