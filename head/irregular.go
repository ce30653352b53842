package head

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"slices"
)

// A head is irregular if it breaks its format in a way that other verifiers pass: a CT signature
// with another hash than SHA-256, or a signed text that is not UTF-8 or has control characters.
//
// Its canonical form has one signature line, with an ID derived from the key's. Earlier releases take that
// for a key that they have yet to learn, so they keep what they hold of it and cut off nobody as a forger.
// An irregular text is wrapped in base64 under its first three lines, so that it stays text everywhere.

// IsIrregular reports whether h has a CT signature with another hash than SHA-256, or a text that
// is no valid note's. Some clients cannot verify it.
func (h Head) IsIrregular() bool { return h.fields().irregular }

func (k *key) irregularID() keyID {
	sum := sha256.Sum256(append([]byte("treepollen irregular/1\n"), k.id[:]...))
	return keyID(sum[:])
}

// isIrregular is for a signature that has verified.
func (k *key) isIrregular(c checkpoint, sig []byte) bool {
	if k.kind == typeRFC6962 {
		return sig[timestampLen] != tlsSHA256
	}
	return k.signsText() && !isNoteText(c.text)
}

func (c checkpoint) wrapped() []byte {
	return append(base64.StdEncoding.AppendEncode(checkpointText(string(c.origin), c.tree), c.text), '\n')
}

// unwrap returns the irregular text in c, if that says what c's own lines say.
func (c checkpoint) unwrap() (checkpoint, bool) {
	text, _ := base64.StdEncoding.AppendDecode(nil, c.extensions) // The comparison catches any error.
	inner, err := parseText(text, true)
	return inner, err == nil && !isNoteText(text) && bytes.HasSuffix(text, []byte("\n")) && bytes.Equal(inner.wrapped(), c.text)
}

// signedText is [Head.Text], unwrapped.
func (h Head) signedText() []byte {
	canonical, _ := parseText(h.Text(), true) // It has been opened.
	if signed, isWrapped := canonical.unwrap(); isWrapped && h.IsIrregular() {
		return signed.text
	}
	return h.Text()
}

// openIrregular opens the canonical form.
func (l *Log) openIrregular(c checkpoint) (Head, error) {
	line, _ := cutLine(c.signatures)
	name, encoded, _ := cutSignatureLine(line)
	id, sig, _ := decodeSignature(encoded)
	i := slices.IndexFunc(l.keys, func(k *key) bool { return k.name == string(name) && k.irregularID() == id })
	if i < 0 {
		return Head{}, refuse(UnknownKey, "no signature line names a known key of this log")
	}
	if inner, ok := c.unwrap(); ok {
		c = inner
	}
	return l.verify(c, []signature{{l.keys[i], sig}})
}
