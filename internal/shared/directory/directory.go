// Package directory says who is in a network: its logs, relays and auditors,
// and the timing that they share.
//
// The directory is a TOML file with a serial number, signed by one key, the
// keeper's. Nodes pin that key, so the file can travel through anyone: a node
// takes it only if the signature holds and the serial is higher than its own.
//
// A salted hash of each name puts the nodes on a ring, from which relays take
// their custodians and carriers. A node's place depends on nobody else, so
// adding or removing one leaves all the others in the same order.
package directory

import (
	"crypto/ed25519"
	"slices"

	"keelstone.example/treepollen/head"
)

// Role is the job that a node does.
type Role string

// The two roles.
const (
	Relay   Role = "relay"
	Auditor Role = "auditor"
)

// Node is the public entry of one relay or auditor.
type Node struct {
	Name string
	Role Role
	Key  ed25519.PublicKey
	Addr string // host:port at which peers reach it
	URL  string // where clients reach it; may be empty
}

// Spec is the content of a directory. Zero values take defaults.
type Spec struct {
	Serial uint64
	Salt   string // orders the ring; by default it follows from the keeper's key
	Quorum int    // auditors that must cosign a head; by default a majority, at most 3
	Timing Timing
	Logs   []head.LogConfig
	Nodes  []Node

	Handovers []string // from earlier keepers to the present one, oldest first
	Former    []LogKey // of earlier editions; signing drops those that are listed
}

// Directory is a valid directory with a good signature. It never changes, and
// the slices that its methods return are shared: copy before you modify one.
type Directory struct {
	spec     Spec
	signed   []byte
	keeper   ed25519.PublicKey
	logs     *head.Logs
	known    *head.Logs
	byName   map[string]int
	rings    map[Role]ring
	verifier head.Ed25519Verifier
}

func build(spec Spec, signed []byte) (*Directory, error) {
	logs, err := spec.validate()
	if err != nil {
		return nil, err
	}
	d := &Directory{
		spec:   spec,
		signed: signed,
		logs:   logs,
		known:  logs,
		byName: make(map[string]int, len(spec.Nodes)),
		rings:  map[Role]ring{Relay: newRing(spec, Relay), Auditor: newRing(spec, Auditor)},
	}
	if len(spec.Former) > 0 {
		if known, err := spec.logsWith(spec.Former); err == nil { // A later release may name keys that this one cannot read.
			d.known = known
		}
	}
	for i, node := range spec.Nodes {
		d.byName[node.Name] = i
	}
	return d, nil
}

// WithVerifier returns d with logs that check Ed25519 signatures through v. A
// [Live] that starts from the result gives v to every later edition.
func (d *Directory) WithVerifier(v head.Ed25519Verifier) *Directory {
	quick := *d
	quick.verifier, quick.logs = v, d.logs.WithVerifier(v)
	return &quick
}

// Serial is the number of this edition.
func (d *Directory) Serial() uint64 { return d.spec.Serial }

// Bytes is the signed file.
func (d *Directory) Bytes() []byte { return d.signed }

// Keeper is the key that signed this edition: the pinned one, or one that it handed over to.
func (d *Directory) Keeper() ed25519.PublicKey { return d.keeper }

// Spec returns a copy of the content, with the defaults filled in.
func (d *Directory) Spec() Spec {
	spec := d.spec
	spec.Logs = slices.Clone(spec.Logs)
	spec.Nodes = slices.Clone(spec.Nodes)
	spec.Handovers = slices.Clone(spec.Handovers)
	spec.Former = slices.Clone(spec.Former)
	return spec
}

// Salt is the string that orders the ring.
func (d *Directory) Salt() string { return d.spec.Salt }

// Logs are the logs whose heads the network takes.
func (d *Directory) Logs() *head.Logs { return d.logs }

// Timing has no zero fields.
func (d *Directory) Timing() Timing { return d.spec.Timing }

// Quorum is the number of auditors that must cosign a head.
func (d *Directory) Quorum() int { return d.spec.Quorum }

// Node finds a node by name.
func (d *Directory) Node(name string) (Node, bool) {
	i, ok := d.byName[name]
	if !ok {
		return Node{}, false
	}
	return d.spec.Nodes[i], true
}

// Relays lists the relays in ring order. Do not modify the result.
func (d *Directory) Relays() []Node { return d.rings[Relay].all() }

// Auditors lists the auditors in ring order. Do not modify the result.
func (d *Directory) Auditors() []Node { return d.rings[Auditor].all() }

// After lists the other nodes of a role in ring order, starting from name's
// place. Every name has a place, whether or not it is in the directory.
// Do not modify the result.
func (d *Directory) After(name string, role Role) []Node {
	return d.rings[role].after(placeOf(d.spec.Salt, name))
}

// Sizing holds the numbers that follow from how many relays there are.
type Sizing struct {
	F      int // custodians that may collude
	Copies int // custodians that must sync a parcel before it is acknowledged
	Asked  int // custodians that are sent a parcel at first
}

// Sizing gives the numbers for this network.
func (d *Directory) Sizing() Sizing {
	switch relays := len(d.Relays()); {
	case relays >= 40:
		return Sizing{F: 2, Copies: 6, Asked: 8}
	case relays >= 7:
		return Sizing{F: 1, Copies: 4, Asked: 6}
	default:
		return Sizing{F: 0, Copies: 2, Asked: min(4, relays-1)}
	}
}
