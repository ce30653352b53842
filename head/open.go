package head

import (
	"bytes"
	"slices"
)

const (
	// maxRepeats bounds the lines that name a key again. Anybody can collect many valid ones, so
	// without it a head could cost more checks than its log has keys.
	maxRepeats = 3
	// maxKeptLines is how many lines the canonical form has. Released clients refuse more.
	maxKeptLines = 4
)

// signature is a signature line that names one of the log's keys.
type signature struct {
	key   *key
	bytes []byte
}

// Open verifies one checkpoint. Lines of unknown keys are ignored; every line of
// one of the log's keys must verify. An error is a [*Refusal]. The Head keeps no
// reference to raw.
func (ls *Logs) Open(raw []byte) (Head, error) {
	if limit := ls.maxSize() + (MaxRawSize - MaxSize); len(raw) > limit {
		return Head{}, refuse(Malformed, "a head with its signature lines may have at most %d bytes", limit)
	}
	h, err := ls.open(raw)
	// Only the signature tells two heads from one whose text looks like two.
	if err != nil && IsForged(err) {
		if raw = tidy(raw); firstHeadLen(raw) < len(raw) {
			return Head{}, refuse(Malformed, "expected one checkpoint and no other text")
		}
	}
	return h, err
}

func (ls *Logs) open(raw []byte) (Head, error) {
	log, c, err := ls.parse(raw)
	var h Head
	if err == nil {
		h, err = log.open(c)
	}
	if err != nil && !isNoteText(c.text) {
		return Head{}, notText() // Only a signature shows that it is not damage.
	}
	return ls.bounded(h, err)
}

func (l *Log) open(c checkpoint) (Head, error) {
	signatures, err := l.ownSignatures(c.signatures)
	switch {
	case err != nil:
		return Head{}, err
	case len(signatures) == 0:
		return l.openIrregular(c)
	}
	return l.verify(c, signatures)
}

func (ls *Logs) bounded(h Head, err error) (Head, error) {
	if len(h.Bytes()) > ls.maxSize() {
		return Head{}, refuse(Malformed, "a head with the log's signature alone may have at most %d bytes", ls.maxSize())
	}
	return h, err
}

func (ls *Logs) parse(raw []byte) (*Log, checkpoint, error) {
	if raw = tidy(raw); len(raw) == 0 {
		return nil, checkpoint{}, refuse(Malformed, "the input is empty")
	}
	c, err := parseCheckpoint(raw, ls.outsized)
	if err != nil {
		return nil, c, err
	}
	log, ok := ls.byOrigin[string(c.origin)]
	if !ok {
		return nil, c, refuse(UnknownKey, "no known log has this origin")
	}
	return log, c, nil
}

// ownSignatures picks the distinct lines that name one of the log's keys.
func (l *Log) ownSignatures(lines []byte) ([]signature, error) {
	var own []signature
	repeats := 0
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
		if slices.ContainsFunc(own, func(o signature) bool { return o.key == s.key }) {
			repeats++
		}
		if repeats > maxRepeats {
			return nil, refuse(Malformed, "at most %d of a head's signatures may repeat a key of its log", maxRepeats)
		}
		own = append(own, s)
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

// verify checks all signatures, and keeps one for each of the first keys in the order of
// compareKeys, so that the order of the lines does not matter. The first gives the identity.
func (l *Log) verify(c checkpoint, signatures []signature) (Head, error) {
	slices.SortStableFunc(signatures, compareSignatures)
	var h Head
	kept := 1
	for i, s := range signatures {
		message, canonical, ok := s.key.verify(c, s.bytes)
		switch {
		case !ok:
			return Head{}, s.key.badSignature()
		case i == 0:
			h = l.headOf(c, signature{s.key, canonical}, message)
		case h.v.irregular || s.key.isIrregular(c, canonical): // Such a line stands alone.
		case kept < maxKeptLines && s.key != signatures[i-1].key && (!s.key.signsText() || bytes.Equal(c.text, h.Text())):
			// A reader may know only this key. But its line must not make the head too long to take.
			if more := appendSignatureLine(h.v.canonical, s.key.name, s.key.id, canonical); len(more) <= MaxSize {
				h.v.canonical = slices.Clip(more)
				kept++
			}
		}
	}
	return h, nil
}

func (k *key) badSignature() error {
	return refuse(BadSignature, "the signature of key %s+%x does not verify", k.name, k.id)
}

func (l *Log) headOf(c checkpoint, kept signature, message []byte) Head {
	id, irregular := kept.key.id, kept.key.isIrregular(c, kept.bytes)
	if irregular {
		id = kept.key.irregularID()
	}
	switch {
	case !kept.key.signsText():
		c.text = checkpointText(l.Origin, c.tree) // Its spelling is not signed, so anyone could mark it.
		if irregular {
			message = append(message, kept.bytes[timestampLen]) // It must not stand in for a twin that earlier releases can read.
		}
	case irregular:
		c.text = c.wrapped()
	}
	line := appendSignatureLine(make([]byte, 0, 256), kept.key.name, id, kept.bytes)
	canonical := slices.Concat(c.text, []byte("\n"), line)
	return Head{&verified{
		id:        newID(l.Origin, message),
		tree:      c.tree,
		key:       kept.key,
		log:       l,
		canonical: slices.Clip(canonical),
		textLen:   len(c.text),
		irregular: irregular,
	}}
}
