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

// IsMLDSATwin reports whether twin is an ML-DSA-44 cosignature of h under one of these verifier keys, with the name and time of line.
func (h Head) IsMLDSATwin(line, twin string, vkeys []string) bool {
	name, raw, _ := parseSignatureLine(line)
	twinName, twinRaw, ok := parseSignatureLine(twin)
	if !ok || name != twinName || len(raw) < 12 || len(twinRaw) < 12 || !slices.Equal(raw[4:12], twinRaw[4:12]) {
		return false
	}
	return slices.ContainsFunc(vkeys, func(vkey string) bool {
		k, err := parseKey(h.Origin, vkey)
		if err != nil || k.kind != typeMLDSA || k.name != name || k.id != [4]byte(twinRaw) {
			return false
		}
		_, ok := k.verify(h.Tree, h.Text, twinRaw[4:])
		return ok
	})
}
