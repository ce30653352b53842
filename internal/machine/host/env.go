// Package host holds what a node's mechanisms get from the machine that runs
// them. They do no other I/O, so the same code runs in a process and, by the
// hundred, in a simulation.
package host

import (
	"cmp"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Env is one node's identity, disk and network.
type Env struct {
	Self string
	// Version is the release that the node runs.
	Version   string
	Key       ed25519.PrivateKey
	Directory *directory.Live
	Store     kv.Store
	Net       peer.Network
	Mux       *peer.Mux
	Bans      *peer.Bans
	Peers     *peer.Table
	// Pages has a relay's part of the almanac. Nil keeps that in Store.
	Pages blobs.Store
	// OldKey is the key that Key has replaced, if the node still has it. It opens what was sealed under that.
	OldKey ed25519.PrivateKey
	// UnlistedKey is a newer key than Key, if the node has one. An earlier edition may have listed it.
	UnlistedKey ed25519.PublicKey
	// KeyProblem, if set, says why the node has failed to switch to the key that the directory lists, or is empty.
	KeyProblem func() string
	// KeyIsNew is set if an auditor's key had cosigned nothing at the start. NoteKeyUsed then
	// clears it durably for later runs, and must succeed before the first cosignature.
	KeyIsNew    bool
	NoteKeyUsed func() error
	// Scratch is an auditor's file for what it can fetch again. Without one it uses memory.
	Scratch Scratch
	// LogClient makes the requests to logs.
	LogClient *http.Client
	Log       *slog.Logger
	Metrics   prometheus.Registerer
	// Memory is a relay's limit in bytes, from which its bounds follow. Zero means DefaultMemory.
	Memory int64
	// DiskBudget is the size in bytes past which a relay folds heads early.
	// Zero means DefaultDiskBudget for the store, and room for the almanac beside it.
	DiskBudget int64
	// FillWithHashes has a relay keep every hash while its disk budget has room, and not for an
	// hour only. More heads then get their proof, and more backdated tags their refusal, at the
	// door. It is off because no fewer heads go up, and the hashes cost memory. Turn it on at a
	// relay with memory to spare, where logs backdate tags. See journal/relay-retention.md.
	FillWithHashes bool
	// KeepHeads, if not zero, has a relay fold settled heads at this age, before the window ends.
	// A day spares most of its disk. It is off because 44% more heads then go up, each
	// past a carrier that may collude. Turn it on at a quiet relay with a small disk.
	// See journal/relay-retention.md.
	KeepHeads time.Duration
	// Cores and Processor are set by a simulation, in which work would otherwise take no time.
	Cores     int
	Processor func(Work)
}

// ForAuditors is Mux for the methods that only auditors may call.
func (e Env) ForAuditors() *peer.Mux {
	return e.Mux.For(func(caller string) bool {
		node, _ := e.Directory.Get().Node(caller)
		return node.Role == directory.Auditor
	})
}

// Scratch is a file that begins empty in each run, and is never synced. It may lose or damage anything.
type Scratch interface {
	io.ReaderAt
	io.WriterAt
}

// Work is something that costs a processor time.
type Work int

// Verification is the check of one head's signature.
const Verification Work = iota

// Spend waits for a simulated processor to do the work. Call it with no lock held.
func (e Env) Spend(work Work) {
	if e.Processor != nil {
		e.Processor(work)
	}
}

// DefaultDiskBudget leaves room under 1 GiB for compactions.
const DefaultDiskBudget = 800 << 20

// Budget is DiskBudget, or its default.
func (e Env) Budget() int64 { return cmp.Or(e.DiskBudget, DefaultDiskBudget) }
