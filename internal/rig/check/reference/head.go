// Package reference is a second, plain implementation of heads, consistency
// proofs and fork evidence, written from the specifications with the standard
// library alone. The checker uses it, so that a mistake in the product's
// verifiers, or in the libraries behind them, cannot vouch for itself.
package reference

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// The reasons for which a head is invalid, spelled as relays report them.
var (
	ErrMalformed    = errors.New("malformed")
	ErrUnknownKey   = errors.New("unknown-key")
	ErrBadSignature = errors.New("bad-signature")
)

// Hash is a Merkle tree hash.
type Hash = [sha256.Size]byte

// Tree is one state of a log.
type Tree struct {
	Origin string
	Size   uint64
	Root   Hash
}

// Head is a validly signed checkpoint.
type Head struct {
	Tree
	// ID is the origin and the message that the log signed. Copies share it.
	ID string
	// Signature is the log's signature in this copy, from its key ID on, and
	// Others are the other signature lines.
	Signature string
	Others    []string
	Text      string // the note's body
	Dated     bool   // the log signed a time
}

// Logs holds the keys of each log, by origin.
type Logs map[string][]key

// Add reads a key as a logs file spells it.
func (l Logs) Add(origin, text string) error {
	k, err := parseKey(origin, text)
	if err != nil {
		return fmt.Errorf("key of %q: %w", origin, err)
	}
	l[origin] = append(l[origin], k)
	return nil
}

// Open verifies a checkpoint. Like a relay, it forgives line ends, a byte-order
// mark and blank lines around it. Its errors are the three above.
func (l Logs) Open(note []byte) (Head, error) {
	clean := strings.Trim(strings.ReplaceAll(strings.TrimPrefix(string(note), "\uFEFF"), "\r\n", "\n"), "\n")
	text, signatures, _ := strings.Cut(clean, "\n\n")
	tree, ok := parseTree(text)
	if !ok {
		return Head{}, ErrMalformed
	}
	head, failure := Head{Tree: tree, Text: text + "\n"}, ErrUnknownKey
	for line := range strings.SplitSeq(signatures, "\n") {
		name, signature, ok := parseSignatureLine(line)
		if !ok {
			return Head{}, ErrMalformed
		}
		message, err := l.verify(tree, text+"\n", name, signature)
		if err == nil && head.ID == "" {
			head.ID, head.Signature = tree.Origin+"\n"+string(message), string(signature)
			// A key that signs something other than the text signs a time.
			head.Dated = string(message) != head.Text || strings.Contains(text, "\nTimestamp: ")
			continue
		}
		head.Others = append(head.Others, line)
		if errors.Is(err, ErrBadSignature) {
			failure = err
		}
	}
	if head.ID == "" {
		return Head{}, failure
	}
	return head, nil
}

func (l Logs) verify(tree Tree, text, name string, signature []byte) (message []byte, err error) {
	err = ErrUnknownKey
	for _, k := range l[tree.Origin] {
		if k.name != name || k.id != [4]byte(signature) {
			continue
		}
		if message, ok := k.verify(tree, text, signature[4:]); ok {
			return message, nil
		}
		err = ErrBadSignature
	}
	return nil, err
}

func parseTree(text string) (Tree, bool) {
	lines := strings.Split(text, "\n")
	if len(lines) < 3 {
		return Tree{}, false
	}
	size, err := strconv.ParseUint(lines[1], 10, 64)
	root, ok := parseHash(lines[2])
	ok = ok && err == nil && strconv.FormatUint(size, 10) == lines[1] && size < 1<<62
	return Tree{lines[0], size, root}, ok && (size > 0 || root == sha256.Sum256(nil))
}

func parseSignatureLine(line string) (name string, signature []byte, ok bool) {
	fields := strings.Split(line, " ")
	if len(fields) != 3 || fields[0] != "—" {
		return "", nil, false
	}
	signature, err := base64.StdEncoding.DecodeString(fields[2])
	return fields[1], signature, err == nil && len(signature) > 4
}

func parseHash(text string) (Hash, bool) {
	raw, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(raw) != sha256.Size {
		return Hash{}, false
	}
	return Hash(raw), true
}
