package directory

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"keelstone.example/treepollen/internal/machine/tomlfile"
	"keelstone.example/treepollen/internal/shared/placement"
)

// MaxSize is the largest signed file, chosen to fit in one message to a peer.
const MaxSize = 2 << 20

const (
	signaturePrefix = "# treepollen directory signature: "
	signingContext  = "treepollen directory\n"
)

// Errors of Open.
var (
	ErrUnsigned     = errors.New("not a signed directory: the first line is no signature")
	ErrBadSignature = errors.New("bad signature: the file was changed after signing, or signed by another keeper")
	ErrTooLarge     = fmt.Errorf("a directory may not be larger than %d bytes", MaxSize)
)

// ErrSeveralKeepers refuses one keeper what takes a [Proposal].
var ErrSeveralKeepers = errors.New(`this directory names several keepers, so every change, also of keepers, begins with "directory propose"`)

// An UnreadableError is an edition that the keeper has signed, but that this release cannot use.
type UnreadableError struct {
	Serial uint64
	Err    error
}

func (e *UnreadableError) Error() string { return e.Err.Error() }
func (e *UnreadableError) Unwrap() error { return e.Err }

// Sign validates spec, fills in its defaults, places its nodes and signs it.
func Sign(spec Spec, keeper ed25519.PrivateKey) (*Directory, error) {
	return SignAt(spec, keeper, time.Time{})
}

// SignAt is Sign with a time, by which nodes choose between two editions under one serial.
func SignAt(spec Spec, keeper ed25519.PrivateKey, now time.Time) (*Directory, error) {
	public, _ := keeper.Public().(ed25519.PublicKey)
	if !spec.Keepers.IsZero() {
		return nil, ErrSeveralKeepers
	}
	doc, err := spec.draft(public, func(s Spec) placement.Lot { return s.lot(keeper) }, now)
	if err != nil {
		return nil, err
	}
	if err := checkHandovers(spec.Handovers, public); err != nil {
		return nil, err
	}
	signed, err := doc.sign(spec.Handovers, keeper)
	if err != nil {
		return nil, err
	}
	d, err := Open(signed, public)
	if err != nil {
		return nil, err
	}
	d.spec.Predictable = spec.Predictable
	return d, nil
}

// draft validates s, fills in its defaults and places its nodes.
func (s Spec) draft(keeper ed25519.PublicKey, lotFor func(Spec) placement.Lot, now time.Time) (*document, error) {
	chosen := s.Quorum != 0
	s = s.withDefaults(keeper)
	if _, err := s.validate(); err != nil {
		return nil, err
	}
	s.Former, s.EntrySignatures = s.usableFormer(), nil
	s.Placement = s.placed(lotFor(s))
	doc := s.document()
	if !chosen {
		doc.DefaultQuorum = s.Quorum
	}
	if !now.IsZero() {
		doc.SignedAt = now.UTC().Format(time.RFC3339Nano)
	}
	return doc, nil
}

// sign signs the short form, and then the whole with that signature in it.
func (doc *document) sign(handovers []string, keeper ed25519.PrivateKey) ([]byte, error) {
	short := *doc
	short.Shards = nil
	body, err := short.text(handovers)
	if err != nil {
		return nil, err
	}
	doc.Shards.ShortSignature = base64.StdEncoding.EncodeToString(ed25519.Sign(keeper, signedMessage(tidy(body))))
	if body, err = doc.text(handovers); err != nil {
		return nil, err
	}
	return append(signatureLine(ed25519.Sign(keeper, signedMessage(tidy(body)))), tidy(body)...), nil
}

func content(signed []byte) []byte {
	_, body, _ := bytes.Cut(signed, []byte("\n"))
	return body
}

// shortForm keeps the file's own signature if the short form has none, as with a group.
func shortForm(signed []byte, signature string) []byte {
	short, _, _ := bytes.Cut(signed, []byte(shardsHeading))
	if signature == "" {
		return slices.Clip(short)
	}
	return append([]byte(signaturePrefix+signature+"\n"), content(short)...)
}

func shardsHash(shards []byte) string { return fmt.Sprintf("%x", sha256.Sum256(shards)) }

// covered is the part of body that signature must cover. A group's covers the shards through their hash.
func covered(body, signature []byte) []byte {
	if _, _, isJoint := splitJoint(signature); isJoint {
		short, shards, _ := bytes.Cut(body, []byte(shardsHeading))
		if bytes.Contains(short, []byte("\nshards_hash = '"+shardsHash(shards)+"'\n")) {
			return short
		}
	}
	return body
}

// Open checks the keeper's signature, and only then parses the file.
func Open(data []byte, keeper ed25519.PublicKey) (*Directory, error) {
	return OpenNamed("directory", data, keeper)
}

// OpenNamed is Open with errors that cite the given file name.
func OpenNamed(filename string, data []byte, keeper ed25519.PublicKey) (*Directory, error) {
	signed, keeper, err := verify(data, keeper)
	file := tomlfile.New(filename, signed)
	if err != nil {
		return nil, file.Locate(err)
	}
	d, err := read(signed, keeper)
	if err != nil {
		var numbered struct{ Serial uint64 }
		_ = toml.Unmarshal(signed, &numbered) // Zero is newer than nothing.
		return nil, &UnreadableError{numbered.Serial, file.Locate(err)}
	}
	return d, nil
}

// read passes over unknown fields, which only a later release can have signed. One
// that must not be passed over needs a new version.
func read(signed []byte, keeper ed25519.PublicKey) (*Directory, error) {
	var doc document
	if err := toml.Unmarshal(signed, &doc); err != nil {
		return nil, err
	}
	doc.Timing = knownIntervals(doc.Timing)
	doc.readComments(signed)
	spec, err := doc.spec()
	if err != nil {
		return nil, err
	}
	d, err := build(spec.withDefaults(keeper), signed)
	if err != nil {
		return nil, err
	}
	d.keeper, d.spec.Handovers = keeper, handoversIn(signed)
	d.signedAt, _ = time.Parse(time.RFC3339Nano, doc.SignedAt) // An edition need not say.
	d.quorumIsDefault = doc.Quorum == doc.DefaultQuorum
	if doc.Shards != nil {
		d.short = shortForm(signed, doc.Shards.ShortSignature)
	}
	return d, nil
}

// verify returns the one spelling of a well-signed file, and the key that signed it.
func verify(data []byte, keeper ed25519.PublicKey) ([]byte, ed25519.PublicKey, error) {
	if len(data) > MaxSize {
		return nil, nil, ErrTooLarge
	}
	first, body, _ := bytes.Cut(tidy(data), []byte("\n"))
	encoded, ok := bytes.CutPrefix(first, []byte(signaturePrefix))
	if !ok {
		return nil, nil, ErrUnsigned
	}
	signature, err := base64.StdEncoding.DecodeString(string(encoded))
	if err != nil {
		return nil, nil, ErrBadSignature
	}
	keeper = successor(keeper, handoversIn(body))
	if err := checkSignature(keeper, signedMessage(covered(body, signature)), signature); err != nil {
		return nil, nil, err
	}
	return append(signatureLine(signature), body...), keeper, nil
}

func signedMessage(body []byte) []byte { return append([]byte(signingContext), body...) }

func signatureLine(signature []byte) []byte {
	return []byte(signaturePrefix + base64.StdEncoding.EncodeToString(signature) + "\n")
}

// SameFile reports whether two files differ only in ways that a signature ignores.
func SameFile(a, b []byte) bool { return bytes.Equal(tidy(a), tidy(b)) }

// tidy undoes what editors and mail do to a text: it drops a byte-order mark,
// carriage returns and space at line ends, and leaves one blank line before
// each table and none elsewhere.
func tidy(data []byte) []byte {
	out := make([]byte, 0, len(data)+1)
	for line := range bytes.Lines(bytes.TrimPrefix(data, []byte("\ufeff"))) {
		line = bytes.TrimRight(line, " \t\r\n")
		if len(line) == 0 {
			continue
		}
		if line[0] == '[' {
			out = append(out, '\n')
		}
		out = append(append(out, line...), '\n')
	}
	return out
}
