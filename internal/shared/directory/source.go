package directory

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/tomlfile"
)

const formatVersion = 1

// document is the TOML form of a Spec, in the source and in the signed file.
type document struct {
	Version int    `toml:"version"`
	Serial  uint64 `toml:"serial,omitempty"`
	Salt    string `toml:"salt,omitempty"`
	Quorum  int    `toml:"quorum,omitempty"`
	// DefaultQuorum equals a quorum that is only spelled out. An edition that becomes a
	// source, as when the keeper changes, must not fix that while the auditors grow.
	DefaultQuorum int    `toml:"default_quorum,omitempty"`
	SignedAt      string `toml:"signed_at,omitempty"`

	Keepers       []string `toml:"keepers,omitempty"`
	KeepersNeeded int      `toml:"keepers_needed,omitempty"`
	// ShardsHash lets a group sign both forms at once. A signature inside the signed text would take a second turn.
	ShardsHash string `toml:"shards_hash,omitempty"`

	// Placed vouches for the last three fields. An applicant's entry can bring tables into a source, but cannot reach up here.
	Placed      bool              `toml:"placed,omitempty"`
	Timing      map[string]string `toml:"timing,omitempty"`
	Logs        []head.LogConfig  `toml:"log,omitempty"`
	Nodes       []entry           `toml:"node,omitempty"`
	Former      []LogKey          `toml:"former_key,omitempty"`
	FormerNodes []formerNode      `toml:"former_node,omitempty"`
	Places      map[string]string `toml:"places,omitempty"`
	Shards      *shardsPart       `toml:"shards,omitempty"` // must stay last
}

type entry struct {
	Name     string `toml:"name"`
	Role     Role   `toml:"role"`
	Key      string `toml:"key"`
	OldKey   string `toml:"old_key,omitempty"`
	Addr     string `toml:"addr"`
	URL      string `toml:"url,omitempty"`
	Operator string `toml:"operator,omitempty"`
	Zone     string `toml:"zone,omitempty"`
	Leaving  bool   `toml:"leaving,omitempty"`
	EntrySignature
}

// ParseSource reads and validates the unsigned file that the keeper edits.
// What the file leaves out stays zero.
func ParseSource(filename string, data []byte) (Spec, error) {
	file := tomlfile.New(filename, data)
	var doc document
	if err := file.Decode(&doc); err != nil {
		return Spec{}, err
	}
	data = tidy(data)
	doc.readComments(data)
	spec, err := doc.spec()
	if err != nil {
		return Spec{}, file.Locate(err)
	}
	if _, err := spec.validate(); err != nil {
		return Spec{}, file.Locate(err)
	}
	if doc.Quorum == doc.DefaultQuorum {
		spec.Quorum = 0
	}
	if spec.Placement.isZero() {
		spec.Placement = impliedPlacement(data, spec)
	}
	spec.Handovers = handoversIn(data)
	for _, e := range doc.Nodes {
		if e.EntrySignature != (EntrySignature{}) {
			spec.SetEntrySignature(e.Name, e.EntrySignature)
		}
	}
	return spec, nil
}

func (doc *document) spec() (Spec, error) {
	if doc.Version != formatVersion {
		return Spec{}, fieldError("", 0, "version", "this program reads version %d, not %d", formatVersion, doc.Version)
	}
	timing, err := parseTiming(doc.Timing)
	if err != nil {
		return Spec{}, err
	}
	spec := Spec{Serial: doc.Serial, Salt: doc.Salt, Quorum: doc.Quorum, Timing: timing, Logs: doc.Logs, Former: doc.Former, Keepers: doc.group()}
	if spec.Placement, err = doc.placement(); err != nil {
		return Spec{}, err
	}
	spec.Nodes = make([]Node, len(doc.Nodes))
	for i, e := range doc.Nodes {
		key, err := ParseKey(e.Key)
		if err != nil {
			return Spec{}, fieldError("node", i, "key", "%w", err)
		}
		spec.Nodes[i] = Node{Name: e.Name, Role: e.Role, Key: key, Addr: e.Addr, URL: e.URL, Operator: e.Operator, Zone: e.Zone, Leaving: e.Leaving}
		if spec.Nodes[i].OldKey, err = ParseKey(e.OldKey); err != nil && e.OldKey != "" {
			return Spec{}, fieldError("node", i, "old_key", "%w", err)
		}
	}
	return spec, nil
}

// Source is the file that ParseSource reads back as s.
func (s Spec) Source() ([]byte, error) { return s.document().text(s.Handovers) }

// Source is the edition as a keeper edits it, without what signing takes from the last edition.
func (d *Directory) Source() ([]byte, error) {
	spec := d.Spec()
	spec.Serial, spec.Former, spec.Placement = 0, nil, Placement{}
	if d.quorumIsDefault {
		spec.Quorum = 0
	}
	if !spec.Keepers.IsZero() {
		spec.Handovers = nil
	}
	return spec.Source()
}

// After gives s what it inherits as the edition that follows last.
func (s Spec) After(last *Directory) Spec {
	s.Serial = max(s.Serial, last.Serial()+1)
	s.Former = append(last.KnownKeys(), s.Former...)
	s.Placement = last.bequest()
	return s
}

func (s Spec) document() *document {
	doc := &document{Version: formatVersion, Serial: s.Serial, Salt: s.Salt, Quorum: s.Quorum, Logs: s.Logs, Former: s.Former}
	doc.Keepers, doc.KeepersNeeded = s.Keepers.Members, s.Keepers.Needed
	doc.setPlacement(s.Placement)
	doc.Timing = make(map[string]string)
	for _, field := range s.Timing.intervals() {
		if *field.value != 0 {
			doc.Timing[field.key] = FormatDuration(*field.value)
		}
	}
	for _, node := range s.Nodes {
		doc.Nodes = append(doc.Nodes, node.entry(s.EntrySignatures[node.Name]))
	}
	return doc
}

func (doc *document) text(handovers []string) ([]byte, error) {
	fields, err := toml.Marshal(doc)
	return append(handoverComments(handovers...), fields...), err
}

func (n Node) entry(signature EntrySignature) entry {
	return entry{
		Name: n.Name, Role: n.Role, Key: FormatKey(n.Key), OldKey: FormatKey(n.OldKey),
		Addr: n.Addr, URL: n.URL, Operator: n.Operator, Zone: n.Zone, Leaving: n.Leaving,
		EntrySignature: signature,
	}
}

// FormatKey spells a public key as the directory and node.toml do.
func FormatKey(key ed25519.PublicKey) string { return base64.StdEncoding.EncodeToString(key) }

// ParseKey is the inverse of FormatKey.
func ParseKey(text string) (ed25519.PublicKey, error) {
	key, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(key) != ed25519.PublicKeySize || FormatKey(key) != text {
		return nil, fmt.Errorf("want an Ed25519 public key: %d bytes in base64", ed25519.PublicKeySize)
	}
	return key, nil
}
