// Package daemon turns a node's folder into a running process. It gives the
// node's role a real disk, network and log, serves its three ports (public,
// peer and private), and takes it all down again in order.
//
// Nothing about the protocol lives here: the same relay and auditor run in
// simulations, with another host.Env.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/command/editions"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Options are for programs that embed a node. The zero value runs a normal one.
type Options struct {
	// Wrap replaces the handler that answers peers. It is called before the
	// role is made, so changes that it makes to the Env reach the role.
	Wrap func(*host.Env, peer.Handler) peer.Handler
	// WrapBackend replaces what a relay's intake talks to.
	WrapBackend func(intake.Backend) intake.Backend
	// Version is the release that the node says it runs.
	Version string
	// FS holds the store. Nil means the real disk.
	FS vfs.FS
	// Log gets the log lines. Nil means standard error.
	Log io.Writer
}

// node holds what Run has opened so far.
type node struct {
	// cannotSwitch is set while the folder fails to give the key that the directory lists.
	cannotSwitch atomic.Bool

	options  Options
	folder   *nodedir.Folder
	log      *slog.Logger
	self     directory.Node
	live     *directory.Live
	ports    *ports
	registry *prometheus.Registry
	env      *host.Env
}

// Run runs the node in nodeDir. It returns nil once ctx has ended and the node
// has shut down, or an error if the node cannot start or go on.
func Run(ctx context.Context, nodeDir string, options Options) error {
	for {
		if err := RunUnderOneKey(ctx, nodeDir, options); errors.Is(err, errClockCorrected) {
			clock.Step()
		} else if !errors.Is(err, ErrRekeyed) {
			return err
		}
	}
}

// RunUnderOneKey is Run that returns an error, such as [ErrRekeyed], where Run would start anew.
func RunUnderOneKey(ctx context.Context, nodeDir string, options Options) (err error) {
	folder, err := nodedir.Load(nodeDir)
	if err != nil {
		return err
	}
	claim, err := folder.Claim()
	if err != nil {
		return err
	}
	defer claim.Close()
	folder.RemoveDrafts()

	out := cmp.Or(options.Log, io.Writer(os.Stderr))
	lines := newLogQueue(out, func(dropped int64) {
		newLogger(folder.Config, out).Warn("dropped log lines while nobody read them", "lines", dropped)
	})
	defer lines.close()
	n := &node{options: options, folder: folder, log: newLogger(folder.Config, lines)}
	if err := n.loadDirectory(); err != nil {
		return err
	}
	if n.ports, err = openPorts(folder); err != nil {
		return err
	}
	defer n.ports.close()

	keepASpareThread()
	store, err := kv.OpenDisk(folder.Path(nodedir.StoreDir), n.log, kv.WithFS(options.FS),
		kv.WithPassingWrites(n.self.Role == directory.Relay), kv.WithLargeCache(n.self.Role == directory.Auditor))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	return n.serve(ctx, store)
}

// keepASpareThread lets a one-core node work while it syncs. With one thread, Go may
// leave the core idle for 10 ms before it notices that a system call is slow.
func keepASpareThread() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2)
	}
}

func newLogger(config nodedir.Config, out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: config.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(out, options)
	if config.LogFormat == "json" {
		handler = slog.NewJSONHandler(out, options)
	}
	return slog.New(handler).With("node", config.Name)
}

func (n *node) serve(ctx context.Context, store *kv.Disk) error {
	network, err := n.makeEnv(store)
	if err != nil {
		return err
	}
	defer n.env.LogClient.CloseIdleConnections()
	if n.self.Role == directory.Auditor {
		scratch, err := openScratch(n.folder.Path(nodedir.StoreDir))
		if err != nil {
			return err
		}
		defer scratch.Close()
		n.env.Scratch = scratch
	}
	if err := n.awaitShards(ctx); err != nil || !n.live.Get().IsWhole() {
		return err
	}
	var peers peer.Handler = n.env.Mux
	if n.options.Wrap != nil {
		peers = n.options.Wrap(n.env, peers)
	}
	role, settler := n.makeRole(), editions.New(*n.env)
	steps := watchSteps(*n.env, clock.Machine)
	n.registerMetrics(func() bool { return role.status().Ready })

	n.log.Info("started", "role", n.self.Role, "directory", n.live.Get().Serial(),
		"listen", n.ports.public.Addr().String(), "peer_listen", n.ports.peer.Addr().String())
	// Clients are let go first: hand-ins under way still need the role and its peers.
	// The peers go after the role, so that a relay can take leave of its custodians.
	err = runStages(ctx,
		stage{role.servePublic},
		role.work,
		stage{func(ctx context.Context) error { return network.Serve(ctx, n.ports.peer, peers) }, untilDone(network.Peers.Run)},
		stage{n.watchDirectoryFile, n.reportDirectoryChanges, n.awaitNewKey, steps.awaitCorrection, untilDone(settler.Run), n.watchCertificate,
			func(ctx context.Context) error { return n.servePrivate(ctx, role.privatePage) },
			untilDone(func(ctx context.Context) { n.logHealth(ctx, role.status) }),
			func(ctx context.Context) error { return fitMemory(ctx, store) }},
	)
	n.log.Info("stopped")
	return err
}

func (n *node) makeEnv(store kv.Store) (*peer.TLS, error) {
	config, bans := n.folder.Config, new(peer.Bans)
	key, oldKey := n.folder.KeysFor(n.self)
	network, err := peer.NewTLS(peer.TLSConfig{
		Self: config.Name, Key: key, OldKey: oldKey, Directory: n.live, Bans: bans, DialFrom: config.DialFrom, Log: n.log,
	})
	if err != nil {
		return nil, err
	}
	n.registry = prometheus.NewRegistry()
	n.env = &host.Env{
		Self:        config.Name,
		Version:     n.options.Version,
		Key:         key,
		OldKey:      oldKey,
		KeyProblem:  n.keyProblem,
		KeyIsNew:    n.folder.HasNewKeyMark() && key.Equal(n.folder.Key),
		Directory:   n.live,
		Store:       store,
		Pages:       blobs.NewFolder(n.folder.Path(nodedir.AlmanacDir)),
		Net:         network,
		Mux:         new(peer.Mux),
		Bans:        bans,
		Peers:       &network.Peers,
		LogClient:   n.newLogClient(),
		Log:         n.log,
		Metrics:     n.registry,
		NoteKeyUsed: n.folder.RemoveNewKeyMark,
		DiskBudget:  config.DiskBudget, FillWithHashes: config.FillWithHashes, KeepHeads: time.Duration(config.KeepHeadsHours) * time.Hour,
	}
	if !key.Equal(n.folder.Key) {
		n.env.UnlistedKey = nodedir.Public(n.folder.Key)
	}
	return network, nil
}
