package feed

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
)

// The limits of one message.
const (
	MaxKeys    = 4096
	MaxEntries = 256
	// pageBytes ends a block or a page early. It is small, since both lanes share a connection.
	pageBytes = 256 << 10
	// callLimit bounds a call to a peer that answers other calls but not this one.
	callLimit = 15 * time.Second
)

// The feed's methods.
const (
	// Ping tells how far the node can be relied on. Given true, it first pings the caller.
	Ping peer.Method[bool, Standing] = "feed.ping"
	// Pull gives blocks that the caller lacks.
	Pull peer.Method[Want, Page] = "feed.pull"
	// Wake tells an auditor of what its resting poll of the caller would bring.
	Wake peer.Method[News, struct{}] = "feed.wake"
	// Give takes what the caller thinks that the node lacks.
	Give peer.Method[Gift, struct{}] = "feed.give"
	// ListKeys gives the keys of listed records.
	ListKeys peer.Method[KeyRange, KeyPage] = "feed.keys"
	// Fetch gives the listed records of keys.
	Fetch peer.Method[[]Key, Fetched] = "feed.fetch"
	// Holds says for each key whether the node has synced it.
	Holds peer.Method[[]Key, []bool] = "feed.holds"
)

// Standing says what a node's knowledge is worth.
type Standing struct {
	// Blank means that its disk has never caught up, a relay's with an auditor, or lacks what it has skipped.
	// Ready means that the node has in this life.
	Blank, Ready bool `cbor:",omitzero"`
	// Current means that it is an auditor which made sure, Age ago, that it missed no fork.
	Current bool          `cbor:",omitzero"`
	Age     time.Duration `cbor:",omitzero"`
	// NewDisk names the disk of a relay that is Blank only because that has never caught up.
	NewDisk uint64 `cbor:",omitzero"`
}

// Want asks for the blocks of a lane.
type Want struct {
	Serial  uint64 `cbor:",omitzero"` // of the caller's directory
	Version string `cbor:",omitzero"`
	// Problem is what keeps the caller from its job, for an auditor's roll.
	Problem string `cbor:",omitzero"`
	Lane    Lane   `cbor:",omitzero"`
	Have    Vector `cbor:",omitzero"`
	// Turn, unless zero, asks the node to remember Have. If Base is the last call's Turn, Have holds only the changes.
	Turn, Base uint64 `cbor:",omitzero"`
	Own        bool   `cbor:",omitzero"` // Only blocks that the node signed itself.
	Wait       bool   `cbor:",omitzero"` // Wait a few seconds for a block.
	Trade      bool   `cbor:",omitzero"` // Send Page.Have.
	Roll       bool   `cbor:",omitzero"` // Send Page.Roll, or to a relay Page.Unheard.
	Stale      bool   `cbor:",omitzero"` // A fresh bulletin ends the wait.
	// Beat, unless zero, lets blocks that have only heads wait for the next multiple of it on the clock.
	Beat time.Duration `cbor:",omitzero"`
	// Spell, unless zero, is the last Page.Spell. Another ends the wait.
	Spell uint64 `cbor:",omitzero"`
}

// Page answers a Want.
type Page struct {
	Serial    uint64   `cbor:",omitzero"`
	Directory []byte   `cbor:",omitzero"` // if the caller's is older
	Blocks    [][]byte `cbor:",omitzero"` // encoded
	More      bool     `cbor:",omitzero"`
	// Overdue means that a block has been at the node for so long that the usual way must have failed.
	Overdue bool `cbor:",omitzero"`
	// Closed means that the node does not carry the lane now.
	Closed bool `cbor:",omitzero"`
	// Gone has the blocks that the caller lacks, and that the node has only as records.
	Gone     Vector   `cbor:",omitzero"`
	Have     Vector   `cbor:",omitzero"`
	Evidence Digest   `cbor:",omitzero"`
	Standing Standing `cbor:",omitzero"`
	// Route has the relays through which the node reaches an auditor, itself first. It is empty if there is no way.
	Route   []string   `cbor:",omitzero"`
	Roll    []Sighting `cbor:",omitzero"`
	Unheard []string   `cbor:",omitzero"`
	// Spell names the last run of the node's own Unresolved blocks. SpellOver means that no more belong to it.
	Spell     uint64 `cbor:",omitzero"`
	SpellOver bool   `cbor:",omitzero"`
	// Bulletin is for a relay, if it is fresh. BulletinAge counts to the call's arrival, and so may be negative.
	Bulletin    *Bulletin     `cbor:",omitzero"`
	BulletinAge time.Duration `cbor:",omitzero"`

	asked time.Time // by the caller's clock
	// ahead means that the node is a relay, and may have heads for which the caller can get no block.
	ahead bool
}

// News has an author's latest blocks of Main. Without any, or under another directory, the hearer polls the lane.
type News struct {
	Lane   Lane     `cbor:",omitzero"`
	Serial uint64   `cbor:",omitzero"`
	Blocks [][]byte `cbor:",omitzero"`
}

// Gift is what a caller pushes.
type Gift struct {
	// Serial is the least that a node's directory must have to take Blocks.
	Serial    uint64   `cbor:",omitzero"`
	Directory []byte   `cbor:",omitzero"`
	Blocks    [][]byte `cbor:",omitzero"`
	Evidence  []Entry  `cbor:",omitzero"`
}

// KeyRange asks for keys in [From, To), or with LastHeads for those of each log's last few heads.
type KeyRange struct {
	From, To  []byte
	LastHeads bool
}

// KeyPage answers a KeyRange. Next, if set, is the From of the next page.
type KeyPage struct {
	Keys []Key
	Next []byte
}

// Fetched answers for the first Done keys.
type Fetched struct {
	Entries []Entry
	Done    int
}

// call makes a call with a time limit, and charges the reply to the peer's share.
func call[Request, Reply any](ctx context.Context, f *Feed, name string, method peer.Method[Request, Reply], request Request) (Reply, error) {
	return method.Call(ctx, metered{f}, name, request)
}

type metered struct{ *Feed }

func (m metered) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	limited, cancel := peer.Patient(ctx, callLimit)
	defer cancel()
	reply, err := m.env.Net.Call(limited, to, method, request)
	if err != nil {
		return nil, err
	}
	return reply, m.charge(ctx, to, len(reply))
}
