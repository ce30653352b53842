// Package host holds what a node's mechanisms get from the machine that runs
// them. They do no other I/O, so the same code runs in a process and, by the
// hundred, in a simulation.
package host

import (
	"cmp"
	"crypto/ed25519"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

// Env is one node's identity, disk and network.
type Env struct {
	Self      string
	Key       ed25519.PrivateKey
	Directory *directory.Live
	Store     kv.Store
	Net       peer.Network
	Mux       *peer.Mux
	Bans      *peer.Bans
	// LogClient makes the requests to logs.
	LogClient *http.Client
	Log       *slog.Logger
	Metrics   prometheus.Registerer
	// DiskBudget is the size in bytes past which a relay folds heads early.
	// Zero means DefaultDiskBudget.
	DiskBudget int64
}

// DefaultDiskBudget leaves room under 1 GiB for compactions.
const DefaultDiskBudget = 800 << 20

// Budget is DiskBudget, or its default.
func (e Env) Budget() int64 { return cmp.Or(e.DiskBudget, DefaultDiskBudget) }
