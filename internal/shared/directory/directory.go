// Package directory says who is in a network: its logs, relays and auditors,
// and the timing that they share.
//
// The directory is a TOML file with a serial number, signed by one key, the
// keeper's or a [Group]'s. Nodes pin that key, so the file can travel through anyone: a node
// takes it only if the signature holds and the serial is higher than its own.
//
// Signing gives each new node a place on a ring, from which relays take their
// custodians and carriers, and deals the shards. A node keeps its place, so
// adding or removing one leaves all the others in the same order.
package directory

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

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

	// OldKey, if set, is the key that Key replaces. Peers accept both, so the node need not switch at any one moment.
	OldKey ed25519.PublicKey
	// Leaving takes the node off the ring and its shards. Peers still talk to it, so it can hand over what it has.
	Leaving bool

	// Nodes of one operator, or in one zone, may fail together. With none named, a node is its own.
	Operator, Zone string
}

// Spec is the content of a directory. Zero values take defaults.
type Spec struct {
	Serial uint64
	Salt   string // a new one draws every place anew; by default it follows from the keeper's key
	Quorum int    // auditors that must cosign a head; by default a majority, at most 3
	Timing Timing
	Logs   []head.LogConfig
	Nodes  []Node

	Keepers Group // zero if one keeper signs
	// EntrySignatures, by node name, are in a source only.
	EntrySignatures map[string]EntrySignature

	Handovers []string  // from earlier keepers to the present one, oldest first
	Former    []LogKey  // of earlier editions; signing drops those that are listed
	Placement Placement // of the last edition; signing brings it up to date

	// Predictable draws from the salt alone, so that a simulation's places follow from its seed.
	// It would let applicants choose theirs, and no file can set it. See journal/placement.md.
	Predictable bool
}

// Directory is a valid directory with a good signature. It never changes, and
// the slices that its methods return are shared: copy before you modify one.
type Directory struct {
	spec     Spec
	signed   []byte
	short    []byte
	signedAt time.Time // zero if the edition does not say
	keeper   ed25519.PublicKey
	logs     *head.Logs
	known    *head.Logs
	carried  func() *head.Logs
	byName   map[string]int
	authors  []Node
	rings    map[Role]ring
	quicken  func(*head.Logs) *head.Logs

	sites                      sites
	stayingSites, leavingSites int
	holding                    ring

	quorumIsDefault bool
}

func build(spec Spec, signed []byte) (*Directory, error) {
	logs, err := spec.validate()
	if err != nil {
		return nil, err
	}
	if spec.Placement.isZero() {
		spec.Placement = placedByName(spec.Salt, spec.Nodes)
	}
	d := arrange(spec)
	d.signed, d.short, d.logs, d.known = signed, signed, logs, logs
	d.byName = make(map[string]int, len(spec.Nodes))
	d.carried = sync.OnceValue(d.withCanaries)
	if len(spec.Former) > 0 {
		if known, err := spec.logsWith(spec.Former); err == nil { // A later release may name keys that this one cannot read.
			d.known = known
		}
	}
	for i, node := range spec.Nodes {
		if d.byName[node.Name] = i; node.Role == Auditor {
			d.authors = append(d.authors, node)
		}
	}
	return d, d.checkPlacement()
}

// arrange works out the rings and sites of a spec that has its placement.
func arrange(spec Spec) *Directory {
	d := &Directory{spec: spec, rings: map[Role]ring{}, sites: spec.sites(), holding: newRing(spec.Placement, spec.holding(Relay))}
	for _, role := range []Role{Relay, Auditor} {
		d.rings[role] = newRing(spec.Placement, spec.withRole(role))
	}
	d.countSites()
	return d
}

// WithVerifier is WithQuickLogs for logs that check Ed25519 signatures through v.
func (d *Directory) WithVerifier(v head.Ed25519Verifier) *Directory {
	return d.WithQuickLogs(func(logs *head.Logs) *head.Logs { return logs.WithVerifier(v) })
}

// WithQuickLogs returns d with logs to which quicken has given other verifiers. A
// [Live] that starts from the result does the same to every later edition.
func (d *Directory) WithQuickLogs(quicken func(*head.Logs) *head.Logs) *Directory {
	quick := *d
	quick.quicken, quick.logs = quicken, quicken(d.logs)
	quick.carried = sync.OnceValue(quick.withCanaries)
	return &quick
}

// Serial is the number of this edition.
func (d *Directory) Serial() uint64 { return d.spec.Serial }

// Bytes is the signed file.
func (d *Directory) Bytes() []byte { return d.signed }

// Short is the edition without its shards, for clients. It has a signature of its own.
func (d *Directory) Short() []byte { return d.short }

// Keeper is the key that signed this edition: the pinned one, or one that it handed over to.
func (d *Directory) Keeper() ed25519.PublicKey { return d.keeper }

// Keepers is the group that signed this edition, or zero. Do not modify the result.
func (d *Directory) Keepers() Group { return d.spec.Keepers }

// Content is the file without its signature, which differs by which keepers of a group gave it.
func (d *Directory) Content() []byte { return content(d.signed) }

// SameEdition reports whether the two differ at most in their signers, or in that one is the short form.
func (d *Directory) SameEdition(other *Directory) bool {
	return d.keeper.Equal(other.keeper) && bytes.Equal(content(d.short), content(other.short))
}

// Spec returns a copy of the content, with the defaults filled in.
func (d *Directory) Spec() Spec {
	spec := d.spec
	spec.Logs = slices.Clone(spec.Logs)
	spec.Nodes = slices.Clone(spec.Nodes)
	spec.Handovers = slices.Clone(spec.Handovers)
	spec.Former = slices.Clone(spec.Former)
	return spec
}

// Salt is the string under which the places were drawn.
func (d *Directory) Salt() string { return d.spec.Salt }

// Logs are the logs whose heads the network takes.
func (d *Directory) Logs() *head.Logs { return d.logs }

// Timing has no zero fields.
func (d *Directory) Timing() Timing { return d.spec.Timing }

// Quorum is the number of auditors that must cosign a head.
func (d *Directory) Quorum() int { return d.spec.Quorum }

// Node finds a node by name, even one that is leaving. The lists in ring order have no such nodes.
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

// Authors lists the auditors whose signatures count, also those that are leaving. Do not modify the result.
func (d *Directory) Authors() []Node { return d.authors }

// Others lists all other nodes of a role in ring order, starting from name's place.
// Copies go by [Directory.After]. Do not modify the result.
func (d *Directory) Others(name string, role Role) []Node {
	return d.rings[role].after(d.spec.Placement.seatOf(name))
}

// Sizing holds the numbers that follow from how many sites there are.
type Sizing struct {
	F int // neighbours that may lie
}

// Sizing gives the numbers for this network.
func (d *Directory) Sizing() Sizing { return sizingFor(len(d.Holding())) }

func sizingFor(relays int) Sizing {
	switch {
	case relays >= 40:
		return Sizing{F: 2}
	case relays >= 7:
		return Sizing{F: 1}
	default:
		return Sizing{F: 0}
	}
}
