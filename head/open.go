package head

import (
	"bytes"
	"slices"
)

// maxSignatureChecks bounds the work that one head can cause. It leaves room
// for a log that signs with two kinds of key and rotates both.
const maxSignatureChecks = 4

// signature is a signature line that names one of the log's keys.
type signature struct {
	key   *key
	bytes []byte
}

// Open verifies one checkpoint. Lines of unknown keys are ignored; every line of
// one of the log's keys must verify. An error is a [*Refusal]. The Head keeps no
// reference to raw.
func (ls *Logs) Open(raw []byte) (Head, error) {
	log, c, signatures, err := ls.parse(raw)
	if err != nil {
		return Head{}, err
	}
	return log.verify(c, signatures)
}

func (ls *Logs) parse(raw []byte) (log *Log, c checkpoint, own []signature, err error) {
	if raw, err = onlyHead(raw); err != nil {
		return nil, c, nil, err
	}
	if c, err = parseCheckpoint(raw); err != nil {
		return nil, c, nil, err
	}
	log, ok := ls.byOrigin[string(c.origin)]
	if !ok {
		return nil, c, nil, refuse(UnknownKey, "no known log has this origin")
	}
	own, err = log.ownSignatures(c.signatures)
	return log, c, own, err
}

// ownSignatures picks the distinct lines that name one of the log's keys.
func (l *Log) ownSignatures(lines []byte) ([]signature, error) {
	var own []signature
	for len(lines) > 0 {
		var line []byte
		line, lines = cutLine(lines)
		s, err := l.parseSignature(line)
		if err != nil {
			return nil, err
		}
		same := func(o signature) bool { return o.key == s.key && bytes.Equal(o.bytes, s.bytes) }
		if s.key == nil || slices.ContainsFunc(own, same) {
			continue
		}
		if own = append(own, s); len(own) > maxSignatureChecks {
			return nil, refuse(Malformed, "a head may have at most %d signatures of its log", maxSignatureChecks)
		}
	}
	if len(own) == 0 {
		return nil, refuse(UnknownKey, "no signature line names a known key of this log")
	}
	return own, nil
}

// parseSignature returns a signature without a key for somebody else's line.
func (l *Log) parseSignature(line []byte) (signature, error) {
	name, encoded, ok := cutSignatureLine(line)
	if !ok {
		return signature{}, refuse(Malformed, "a signature line must be an em dash, a key name and base64")
	}
	for _, k := range l.keys {
		if k.name != string(name) {
			continue
		}
		id, sig, ok := decodeSignature(encoded)
		if !ok {
			return signature{}, refuse(Malformed, "a signature line must hold a key ID and a signature in base64")
		}
		if id == k.id {
			return signature{k, sig}, nil
		}
	}
	return signature{}, nil
}

// verify checks all signatures, and keeps the one of the log's preferred key, so
// that the order of the lines does not matter.
func (l *Log) verify(c checkpoint, signatures []signature) (Head, error) {
	var kept signature
	var keptMessage []byte
	for _, s := range signatures {
		message, canonical, ok := s.key.verify(c, s.bytes)
		if !ok {
			return Head{}, s.key.badSignature()
		}
		if kept.key == nil || slices.Index(l.keys, s.key) < slices.Index(l.keys, kept.key) {
			kept, keptMessage = signature{s.key, canonical}, message
		}
	}
	return l.headOf(c, kept, keptMessage)
}

func (k *key) badSignature() error {
	return refuse(BadSignature, "the signature of key %s+%x does not verify", k.name, k.id)
}

func (l *Log) headOf(c checkpoint, kept signature, message []byte) (Head, error) {
	line := appendSignatureLine(make([]byte, 0, 256), kept.key.name, kept.key.id, kept.bytes)
	canonical := slices.Concat(c.text, []byte("\n"), line)
	if len(canonical) > MaxSize {
		return Head{}, refuse(Malformed, "a head with the log's signature alone may have at most %d bytes", MaxSize)
	}
	return Head{&verified{
		id:        newID(l.Origin, message),
		tree:      c.tree,
		key:       kept.key,
		log:       l,
		canonical: slices.Clip(canonical),
		textLen:   len(c.text),
	}}, nil
}
