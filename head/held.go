package head

import (
	"bytes"
	"encoding/base64"
	"regexp"
	"slices"
	"strings"
)

// maxHeldSize leaves room for the unsigned parts that other parsers pass over.
const maxHeldSize = 16 << 20

// A word of base64 outside these lengths is no key ID with a signature.
const minSignatureWord, maxSignatureWord = 44, 4096

var paddedLineEnd = regexp.MustCompile(` +\n`)

// OpenHeld is [Logs.Open] for a head that this program has relied on. Nothing after
// the last blank line is signed, and other parsers differ in what they take there. So
// any signature there that verifies under one of the log's keys counts, whatever its
// name, key ID or neighbours. The result is a head like any other. It may cost a
// check for each signature and key, so it is not for input from the network.
func (ls *Logs) OpenHeld(raw []byte) (Head, error) {
	h, err := ls.openHeld(raw)
	if err != nil {
		return Head{}, err
	}
	return h.withUnchecked(paddedLineEnd.ReplaceAll(tidy(raw), []byte("\n"))), nil
}

func (ls *Logs) openHeld(raw []byte) (Head, error) {
	h, refusal := ls.Open(raw)
	if refusal == nil || len(raw) > maxHeldSize {
		return h, refusal
	}
	// The log may have signed the very bytes that tidying changes.
	text, unsigned := cutAtBlankLine(tidy(raw))
	exact, afterExact := cutAtBlankLine(bytes.TrimRight(skipBlank(raw), "\n"))
	text = unescaped(text)
	if h = ls.findSignature(text, unsigned); h.IsZero() && !bytes.Equal(exact, text) {
		h = ls.findSignature(exact, afterExact)
	}
	if h.IsZero() && paddedLineEnd.Match(tidy(raw)) { // as when it is copied from a terminal
		h = ls.findSignature(cutAtBlankLine(paddedLineEnd.ReplaceAll(tidy(raw), []byte("\n"))))
	}
	if h.IsZero() {
		return Head{}, refusal
	}
	return ls.bounded(h, nil)
}

// Join returns h with the signatures of twin too, which is the same head under other keys. It
// then stays valid while any of them is listed. If they do not fit together, it returns h.
func (ls *Logs) Join(h, twin Head) Head {
	joined := ls.joinChecked(h, twin)
	if h.fields().unchecked == nil && twin.fields().unchecked == nil {
		return joined
	}
	return joined.withUnchecked(h.AsHeld(), twin.AsHeld())
}

func (ls *Logs) joinChecked(h, twin Head) Head {
	if bytes.Equal(h.Bytes(), twin.Bytes()) {
		return h
	}
	_, lines := cutAtBlankLine(twin.Bytes())
	joined, err := ls.Open(slices.Concat(h.Bytes(), bytes.TrimLeft(lines, "\n")))
	if err != nil || joined.ID() != h.ID() {
		return h
	}
	_, own := cutAtBlankLine(h.Bytes())
	for line := range bytes.Lines(own) {
		if !bytes.Contains(joined.Bytes(), line) {
			return h
		}
	}
	return joined
}

func cutAtBlankLine(raw []byte) (text, unsigned []byte) {
	end := bytes.LastIndex(raw, []byte(blankLine)) + 1
	return raw[:end], raw[end:]
}

// findSignature returns the zero Head if none verifies.
func (ls *Logs) findSignature(text, unsigned []byte) Head {
	c, err := parseText(text, ls.outsized)
	log := ls.byOrigin[string(c.origin)]
	if err != nil || log == nil {
		return Head{}
	}
	signatures := possibleSignatures(unsigned)
	if inner, ok := c.unwrap(); ok { // A stored irregular head has the next key's usual line.
		if h := ls.firstVerified(log, inner, signatures); !h.IsZero() {
			return h
		}
	}
	return ls.firstVerified(log, c, signatures)
}

func (ls *Logs) firstVerified(log *Log, c checkpoint, signatures [][]byte) Head {
	for _, k := range log.keys {
		if k.kind != typeRFC6962 && len(c.text) > ls.maxSize() {
			continue
		}
		for _, sig := range signatures {
			if h, err := log.verifyUnnamed(c, k, sig); err == nil {
				return h
			}
		}
	}
	return Head{}
}

// possibleSignatures decodes each distinct word of base64, and cuts its key ID off.
func possibleSignatures(unsigned []byte) (signatures [][]byte) {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	seen := map[string]bool{}
	for word := range strings.FieldsFuncSeq(string(unsigned), func(r rune) bool { return !strings.ContainsRune(alphabet, r) }) {
		if len(word) < minSignatureWord || len(word) > maxSignatureWord || seen[word] {
			continue
		}
		seen[word] = true
		if b, err := base64.RawStdEncoding.DecodeString(word); err == nil {
			signatures = append(signatures, b[len(keyID{}):])
		}
	}
	return signatures
}
