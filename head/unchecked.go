package head

import (
	"bytes"
	"slices"
	"strings"
)

// maxUnchecked is room for two ML-DSA signatures, or dozens of others.
const maxUnchecked = 8 << 10

// AsHeld returns what a holder of h should store: [Head.Bytes], and then the signature lines that
// [Logs.OpenHeld] could not check. One of them may be by the log's next key. Never hand
// them in: anybody can have added one as a mark.
func (h Head) AsHeld() []byte { return slices.Concat(h.Bytes(), h.fields().unchecked) }

// withUnchecked gives h the signature lines of these notes that it lacks.
func (h Head) withUnchecked(notes ...[]byte) Head {
	if h.IsZero() {
		return h
	}
	v := *h.v
	v.unchecked = nil
	for _, note := range notes {
		_, unsigned := cutAtBlankLine(note)
		for line := range bytes.Lines(unsigned) {
			name, encoded, isLine := cutSignatureLine(bytes.TrimSpace(line))
			id, signature, isBase64 := decodeSignature(encoded)
			if !isLine || !isBase64 || h.logHasKey(string(name), id) || h.isByWitness(string(name), signature) {
				continue
			}
			line = appendSignatureLine(nil, string(name), id, signature)
			if isNoteText(line) && !bytes.Contains(v.unchecked, line) && len(v.unchecked)+len(line) <= maxUnchecked {
				v.unchecked = append(v.unchecked, line...)
			}
		}
	}
	return Head{&v}
}

func (h Head) logHasKey(name string, id keyID) bool {
	return slices.ContainsFunc(h.v.log.keys, func(k *key) bool { return k.name == name && (k.id == id || k.irregularID() == id) })
}

// isByWitness tells a cosignature by the seconds with which it starts. They would date a look-up.
func (h Head) isByWitness(name string, signature []byte) bool {
	return bytes.HasPrefix(signature, []byte{0, 0, 0}) && !strings.HasPrefix(h.Origin(), name)
}
