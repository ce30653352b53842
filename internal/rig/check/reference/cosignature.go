package reference

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// Cosigner returns the witness that made a signature line, if the line is its
// valid c2sp.org/tlog-cosignature of h. Witnesses' keys are listed by name.
func (h Head) Cosigner(line string, witnesses map[string]ed25519.PublicKey) (name string, ok bool) {
	const idSize, timeSize = 4, 8
	name, raw, ok := parseSignatureLine(line)
	public := witnesses[name]
	if !ok || len(public) != ed25519.PublicKeySize || len(raw) != idSize+timeSize+ed25519.SignatureSize {
		return "", false
	}
	id := sha256.Sum256(slices.Concat([]byte(name), []byte{'\n', typeCosignature}, public))
	message := fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", binary.BigEndian.Uint64(raw[idSize:]), h.Text)
	return name, [idSize]byte(id[:]) == [idSize]byte(raw) && ed25519.Verify(public, message, raw[idSize+timeSize:])
}

// IsMLDSATwin reports whether twin has the shape of an ML-DSA-44 cosignature, with the name and time
// of line. It verifies nothing, since a directory does not list such keys.
func IsMLDSATwin(line, twin string) bool {
	name, raw, _ := parseSignatureLine(line)
	twinName, twinRaw, _ := parseSignatureLine(twin)
	return name == twinName && len(raw) > 12 && len(twinRaw) == 12+mldsaSignatureSize && slices.Equal(raw[4:12], twinRaw[4:12])
}
