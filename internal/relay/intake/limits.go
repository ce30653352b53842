package intake

import (
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/openfiles"
)

const (
	// A connection whose hand-in waits takes connectionBytes, with its stack. An idle one takes less.
	connectionBytes = 40 << 10
	// Beside the open connections, one in leavingShare may be closed and still being served.
	leavingShare = 10
)

// limits are the door's bounds, which follow from the relay's memory and its open files.
type limits struct {
	connections int
	// sources may wait for checks. The other connections are for settled heads, for hand-ins
	// that wait for their copies, and for saying "retry".
	sources int
	// The rest are in bytes.
	queue, unread, handIns, otherMessages int
}

func limitsOf(memory int64) limits {
	fit := host.Connections.Of(memory) / connectionBytes
	connections := min(fit*leavingShare/(leavingShare+1), openfiles.ForClients())
	return limits{
		connections: connections, sources: connections * 2 / 3,
		// Each connection has a turn, beside the queue's reserves.
		queue:  fit * turnBytes * 5 / 4,
		unread: host.Unread.Of(memory), handIns: host.HandIns.Of(memory), otherMessages: host.OtherMessages.Of(memory),
	}
}
