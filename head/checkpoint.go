package head

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"time"
	"unicode/utf8"
)

// signaturePrefix begins each signature line of a signed note.
const signaturePrefix = "— "

const encodedHashLen = 44

// checkpoint is a c2sp.org/tlog-checkpoint that is parsed but not verified.
// Its slices point into the input.
type checkpoint struct {
	text       []byte // up to the last blank line
	origin     []byte
	tree       fullTree
	extensions []byte
	signatures []byte // after the blank line
}

// parseCheckpoint takes every spelling that the go command or transparency-dev/formats
// takes. A log could fork their users with any that it refused.
func parseCheckpoint(raw []byte, outsized bool) (checkpoint, error) {
	end := lastBlankLine(raw)
	if first, _ := cutLine(raw); bytes.IndexByte(first, '\r') >= 0 {
		return checkpoint{}, refuse(Malformed, "its lines end in a carriage return (CR); save it with LF or CRLF")
	}
	if end < 0 {
		return checkpoint{}, refuse(Malformed, "a head needs its text, a blank line and a signature line")
	}
	text, signatures := raw[:end+1], raw[end+2:]
	if !isNoteText(signatures) {
		return checkpoint{}, notText()
	}
	c, err := parseText(unescaped(text), outsized)
	c.signatures = signatures
	return c, err
}

// lastBlankLine searches backward only if there are several, since that is slow over a long signature.
func lastBlankLine(raw []byte) int {
	if first := bytes.Index(raw, []byte(blankLine)); first < 0 || !bytes.Contains(raw[first+1:], []byte(blankLine)) {
		return first
	}
	return bytes.LastIndex(raw, []byte(blankLine))
}

func notText() error {
	return refuse(Malformed, "a head must be UTF-8 text without control characters")
}

// parseText also takes an irregular text.
func parseText(text []byte, outsized bool) (checkpoint, error) {
	c := checkpoint{text: text}
	origin, rest := cutLine(text)
	size, rest := cutLine(rest)
	root, rest := cutLine(rest)
	c.origin, c.extensions = origin, rest

	var err error
	if c.tree.size, err = strconv.ParseUint(string(size), 10, 64); err != nil {
		return checkpoint{}, refuse(Malformed, "line 2 must be a size from 0 to 2^64-1, with no sign or space")
	}
	if c.tree.size > MaxTreeSize && !outsized {
		return checkpoint{}, refuse(Malformed, "a size of 2^62 or more is taken only within evidence")
	}
	if bytes.IndexByte(root, '\r') >= 0 { // Decoders of base64 pass over it.
		root = bytes.ReplaceAll(root, []byte("\r"), nil)
	}
	var ok bool
	if c.tree.root, ok = parseHash(root); !ok {
		return checkpoint{}, refuse(Malformed, "line 3 must be a root hash of 32 bytes in standard base64")
	}
	if c.tree.size == 0 && c.tree.root != EmptyRoot() {
		return checkpoint{}, refuse(Malformed, "a tree of size 0 must have the root of the empty tree")
	}
	return c, nil
}

func checkpointText(origin string, tree fullTree) []byte {
	const room = 256 // for the size, the root, and often a signature line
	b := append(append(make([]byte, 0, 2*len(origin)+room), origin...), '\n')
	b = append(strconv.AppendUint(b, tree.size, 10), '\n')
	return append(base64.StdEncoding.AppendEncode(b, tree.root[:]), '\n')
}

func isNoteText(b []byte) bool {
	for _, c := range b {
		if c < ' ' && c != '\n' {
			return false
		}
	}
	return utf8.Valid(b)
}

// cutLine returns the first line without its newline, and what follows it.
func cutLine(b []byte) (line, rest []byte) {
	if i := bytes.IndexByte(b, '\n'); i >= 0 {
		return b[:i], b[i+1:]
	}
	return b, nil
}

func isDigits(b []byte) bool {
	for _, c := range b {
		if c < '0' || c > '9' {
			return false
		}
	}
	return len(b) > 0
}

func parseDecimal(b []byte) (int64, bool) {
	if !isDigits(b) {
		return 0, false
	}
	n, err := strconv.ParseInt(string(b), 10, 64)
	return n, err == nil
}

func parseHash(b []byte) (Hash, bool) {
	if len(b) != encodedHashLen {
		return Hash{}, false
	}
	var buf [len(Hash{}) + 1]byte
	n, err := base64.StdEncoding.Decode(buf[:], b)
	return Hash(buf[:len(Hash{})]), err == nil && n == len(Hash{})
}

// cutSignatureLine splits "— name base64" into the name and the base64.
func cutSignatureLine(line []byte) (name, encoded []byte, ok bool) {
	line, ok = bytes.CutPrefix(line, []byte(signaturePrefix))
	name, encoded, _ = bytes.Cut(line, []byte(" "))
	return name, encoded, ok && len(name) > 0 && len(encoded) > 0
}

// decodeSignature splits the base64 of a signature line into key ID and signature.
func decodeSignature(encoded []byte) (id keyID, signature []byte, ok bool) {
	b, err := base64.StdEncoding.AppendDecode(nil, encoded)
	if err != nil || len(b) < len(id) {
		return keyID{}, nil, false
	}
	return keyID(b), b[len(id):], true
}

func appendSignatureLine(b []byte, name string, id keyID, signature []byte) []byte {
	b = append(b, signaturePrefix...)
	b = append(append(b, name...), ' ')
	b = base64.StdEncoding.AppendEncode(b, append(append(make([]byte, 0, 128), id[:]...), signature...))
	return append(b, '\n')
}

// timestampLine finds a "Timestamp: N" extension line. No standard names the
// unit (Rekor uses nanoseconds), so it takes the one that gives a plausible year.
func timestampLine(text []byte) (time.Time, bool) {
	_, rest, _ := bytes.Cut(text, []byte("\nTimestamp: "))
	line, _ := cutLine(rest)
	n, ok := parseDecimal(line)
	switch {
	case !ok:
		return time.Time{}, false
	case n < 1e11:
		return time.Unix(n, 0), true
	case n < 1e14:
		return time.UnixMilli(n), true
	case n < 1e17:
		return time.UnixMicro(n), true
	}
	return time.Unix(0, n), true
}
