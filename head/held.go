package head

import (
	"errors"
	"slices"
)

// maxHeldSize leaves room for the signature lines that other parsers pass over.
const maxHeldSize = 16 << 20

// OpenHeld is [Logs.Open] for a head that this program has relied on. Other
// parsers need only the first line of one key to verify, so a log could add lines
// that they skip and that Open refuses. OpenHeld drops those, and the result is a
// head like any other. It may cost a check for each of the log's keys, so it is
// not for input from the network.
func (ls *Logs) OpenHeld(raw []byte) (Head, error) {
	h, refusal := ls.Open(raw)
	if refusal == nil || len(raw) > maxHeldSize {
		return h, refusal
	}
	log, c, err := ls.parse(raw)
	if err != nil {
		return Head{}, refusal
	}
	first := make([]signature, len(log.keys))
	for lines := c.signatures; len(lines) > 0; {
		var line []byte
		line, lines = cutLine(lines)
		s, _ := log.parseSignature(line)
		if s.key == nil {
			s = log.parseRenamedSignature(line)
		}
		if i := slices.Index(log.keys, s.key); i >= 0 && first[i].key == nil {
			first[i] = s
		}
	}
	for _, s := range first {
		if s.key == nil {
			continue
		}
		h, err := ls.bounded(log.verify(c, []signature{s}))
		if r, _ := errors.AsType[*Refusal](err); r == nil || r.Reason != BadSignature {
			return h, err
		}
	}
	return Head{}, refusal
}

// parseRenamedSignature finds an ECDSA key by its ID alone. That does not cover the name, and Rekor's library ignores it.
func (l *Log) parseRenamedSignature(line []byte) signature {
	_, encoded, _ := cutSignatureLine(line)
	id, sig, ok := decodeSignature(encoded)
	if i := slices.IndexFunc(l.keys, func(k *key) bool { return k.kind == typeECDSA && k.id == id }); ok && i >= 0 {
		return signature{l.keys[i], sig}
	}
	return signature{}
}
