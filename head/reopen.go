package head

import (
	"bytes"
	"crypto"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/internal/machine/vouched"
)

// Reopen serves the network's own nodes. It gives what [Logs.Open] would, with no signature check,
// if raw spells the very head and signature that were verified before. If not, Open must decide.
func (ls *Logs) Reopen(raw []byte, before vouched.Checkpoint) (Head, bool) {
	if len(raw) > MaxRawSize {
		return Head{}, false
	}
	if bytes.Equal(raw, before.Bytes()) {
		if h, ok := ls.reopenNote(raw); ok {
			return h, true
		}
	}
	log, c, err := ls.parse(raw)
	if err != nil {
		return Head{}, false
	}
	signatures, err := log.ownSignatures(c.signatures)
	if err != nil || len(signatures) != 1 {
		return Head{}, false
	}
	if h, ok := log.unchecked(c, signatures[0]); ok && bytes.Equal(h.Bytes(), before.Bytes()) {
		return h, true
	}
	return Head{}, false
}

// reopenNote is Reopen for the usual head, in a third of the time: a canonical one with one Ed25519 signature of its text.
func (ls *Logs) reopenNote(canonical []byte) (Head, bool) {
	const encodedID = 8 // The key's ID is within the first six bytes.
	textLen := lastBlankLine(canonical) + 1
	c, err := parseText(canonical[:textLen], ls.outsized)
	log := ls.byOrigin[string(c.origin)]
	if err != nil || log == nil {
		return Head{}, false
	}
	line, rest := cutLine(canonical[textLen+1:])
	name, encoded, _ := cutSignatureLine(line)
	var start [encodedID]byte
	n, _ := base64.StdEncoding.Decode(start[:], encoded[:min(len(encoded), encodedID)])
	for _, k := range log.keys {
		if k.kind == typeEd25519 && n > len(k.id) && k.id == keyID(start[:]) && k.name == string(name) && len(rest) == 0 {
			return Head{&verified{id: newID(log.Origin, c.text), tree: c.tree, key: k, log: log, canonical: slices.Clip(slices.Clone(canonical)), textLen: textLen}}, true
		}
	}
	return Head{}, false
}

// unchecked gives the head of a signature that was verified before.
func (l *Log) unchecked(c checkpoint, s signature) (Head, bool) {
	unchecking := *s.key
	unchecking.scheme = speller{s.key.scheme}
	message, canonical, ok := unchecking.verify(c, s.bytes)
	if !ok {
		return Head{}, false
	}
	return l.headOf(c, signature{s.key, canonical}, message), true
}

// A speller gives a signature its canonical spelling, and takes it for valid.
type speller struct{ scheme }

func (s speller) verify(_ crypto.Hash, _, sig []byte) ([]byte, bool) {
	if e, isECDSA := s.scheme.(ecdsaScheme); isECDSA {
		return e.canonical(sig)
	}
	return sig, true
}

// Checkpoint spells a CT head as its log's checkpoint, and verifies nothing. It returns nil if log_id names no known log.
func (ls *Logs) Checkpoint(sth STH) []byte {
	if len(sth.LogID) != len(Hash{}) || len(sth.Root) != len(Hash{}) || sth.Version != 0 {
		return nil
	}
	log := ls.byCTLogID[Hash(sth.LogID)]
	if log == nil {
		return nil
	}
	var signer *key
	for _, k := range log.keys { // as verifyUnnamed chooses
		if k.kind == typeRFC6962 && k.ctLogID == Hash(sth.LogID) && (signer == nil || k.name == log.Origin) {
			signer = k
		}
	}
	signature := append(binary.BigEndian.AppendUint64(make([]byte, 0, 128), sth.Timestamp), sth.Signature...)
	return appendSignatureLine(append(checkpointText(log.Origin, fullTree{sth.TreeSize, Hash(sth.Root)}), '\n'), signer.name, signer.id, signature)
}
