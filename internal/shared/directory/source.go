package directory

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/tomlfile"
)

const formatVersion = 1

// document is the TOML form of a Spec, in the source and in the signed file.
type document struct {
	Version int               `toml:"version"`
	Serial  uint64            `toml:"serial,omitempty"`
	Salt    string            `toml:"salt,omitempty"`
	Quorum  int               `toml:"quorum,omitempty"`
	Timing  map[string]string `toml:"timing,omitempty"`
	Logs    []head.LogConfig  `toml:"log,omitempty"`
	Nodes   []entry           `toml:"node,omitempty"`
}

type entry struct {
	Name string `toml:"name"`
	Role Role   `toml:"role"`
	Key  string `toml:"key"`
	Addr string `toml:"addr"`
	URL  string `toml:"url,omitempty"`
}

// ParseSource reads and validates the unsigned file that the keeper edits.
// What the file leaves out stays zero.
func ParseSource(filename string, data []byte) (Spec, error) {
	file := tomlfile.New(filename, data)
	spec, err := decode(file)
	if err != nil {
		return Spec{}, err
	}
	if _, err := spec.validate(); err != nil {
		return Spec{}, file.Locate(err)
	}
	spec.Handovers, spec.Former = handoversIn(tidy(data)), formerIn(tidy(data))
	return spec.withoutDefaultQuorum(tidy(data)), nil
}

// defaultQuorumNote marks a quorum that a signed file only spells out. An edition that becomes
// a source, as when the keeper changes, must not fix it while the auditors grow.
func defaultQuorumNote(quorum int) []byte {
	return fmt.Appendf(nil, "# A quorum of %d is the default here, and follows the number of auditors.\n", quorum)
}

func (s Spec) withoutDefaultQuorum(file []byte) Spec {
	if bytes.Contains(file, defaultQuorumNote(s.Quorum)) {
		s.Quorum = 0
	}
	return s
}

func decode(file tomlfile.File) (Spec, error) {
	var doc document
	if err := file.Decode(&doc); err != nil {
		return Spec{}, err
	}
	spec, err := doc.spec()
	if err != nil {
		return Spec{}, file.Locate(err)
	}
	return spec, nil
}

func (doc document) spec() (Spec, error) {
	if doc.Version != formatVersion {
		return Spec{}, fieldError("", 0, "version", "this program reads version %d, not %d", formatVersion, doc.Version)
	}
	timing, err := parseTiming(doc.Timing)
	if err != nil {
		return Spec{}, err
	}
	spec := Spec{Serial: doc.Serial, Salt: doc.Salt, Quorum: doc.Quorum, Timing: timing, Logs: doc.Logs}
	spec.Nodes = make([]Node, len(doc.Nodes))
	for i, e := range doc.Nodes {
		key, err := ParseKey(e.Key)
		if err != nil {
			return Spec{}, fieldError("node", i, "key", "%w", err)
		}
		spec.Nodes[i] = Node{Name: e.Name, Role: e.Role, Key: key, Addr: e.Addr, URL: e.URL}
	}
	return spec, nil
}

// Source is the file that ParseSource reads back as s.
func (s Spec) Source() ([]byte, error) {
	doc := document{Version: formatVersion, Serial: s.Serial, Salt: s.Salt, Quorum: s.Quorum, Logs: s.Logs}
	doc.Timing = make(map[string]string)
	for _, field := range s.Timing.intervals() {
		if *field.value != 0 {
			doc.Timing[field.key] = FormatDuration(*field.value)
		}
	}
	for _, node := range s.Nodes {
		doc.Nodes = append(doc.Nodes, node.entry())
	}
	var handovers []byte
	for _, line := range s.Handovers {
		handovers = append(handovers, handoverPrefix+line+"\n"...)
	}
	source, err := toml.Marshal(doc)
	return slices.Concat(handovers, formerNotes(s.Former), source), err
}

func (n Node) entry() entry {
	return entry{Name: n.Name, Role: n.Role, Key: FormatKey(n.Key), Addr: n.Addr, URL: n.URL}
}

// Source is the node's [[node]] table, ready to append to a source file.
func (n Node) Source() ([]byte, error) {
	return toml.Marshal(map[string][]entry{"node": {n.entry()}})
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
