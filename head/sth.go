package head

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// STH is a CT log's signed tree head in JSON: the answer to get-sth (RFC 6962,
// section 4.3), with the two fields that gossip adds.
type STH struct {
	Version   int    `json:"sth_version"`
	TreeSize  uint64 `json:"tree_size"`
	Timestamp uint64 `json:"timestamp"` // milliseconds
	Root      []byte `json:"sha256_root_hash"`
	Signature []byte `json:"tree_head_signature"`
	LogID     []byte `json:"log_id,omitempty"` // SHA-256 of the log's key
}

// In a signature line, an RFC 6962 signature is a timestamp, then a header (hash
// algorithm, signature algorithm, length), then the signature proper.
const (
	timestampLen = 8
	tlsHeaderLen = 4
)

func (k *key) verifyRFC6962(c checkpoint, sig []byte) (message, canonical []byte, ok bool) {
	// The signature does not cover extension lines, so anyone could have added them.
	if len(c.extensions) > 0 || len(sig) < timestampLen+tlsHeaderLen {
		return nil, nil, false
	}
	timestamp, header, proper := sig[:timestampLen], sig[timestampLen:][:tlsHeaderLen], sig[timestampLen+tlsHeaderLen:]
	if !bytes.Equal(header, k.tlsHeader(proper)) {
		return nil, nil, false
	}
	const version, treeHash = 0, 1
	size := binary.BigEndian.AppendUint64(nil, uint64(c.tree.N))
	message = slices.Concat([]byte{version, treeHash}, timestamp, size, c.tree.Hash[:])
	proper, ok = k.scheme.verify(message, proper)
	return message, slices.Concat(timestamp, k.tlsHeader(proper), proper), ok
}

func (k *key) tlsHeader(sig []byte) []byte {
	return binary.BigEndian.AppendUint16([]byte{tlsSHA256, k.scheme.tlsAlgorithm()}, uint16(len(sig)))
}

// ParseSTH reads JSON without verifying it. An error is a [*Refusal].
func ParseSTH(data []byte) (STH, error) {
	var sth STH
	if len(data) > MaxRawSize {
		return STH{}, refuse(Malformed, "a CT head in JSON may have at most %d bytes", MaxRawSize)
	}
	err := json.Unmarshal(bytes.TrimPrefix(data, []byte(byteOrderMark)), &sth)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && wrong.Field != "" {
		return STH{}, refuse(Malformed, "%s has the wrong JSON type or range", wrong.Field)
	} else if err != nil {
		return STH{}, refuse(Malformed, "a CT head must be one valid JSON object, with hashes and signature in base64")
	}
	return sth, nil
}

// OpenSTH verifies a CT head of the log that its LogID names. An error is a [*Refusal].
func (ls *Logs) OpenSTH(sth STH) (Head, error) {
	if len(sth.LogID) != len(Hash{}) {
		return Head{}, refuse(Malformed, "log_id must have 32 bytes")
	}
	log, ok := ls.byCTLogID[[32]byte(sth.LogID)]
	if !ok {
		return Head{}, refuse(UnknownKey, "no known log has this log_id")
	}
	return log.openSTH(sth)
}

// OpenSTH verifies the log's answer to get-sth. An error is a [*Refusal].
func (l *Log) OpenSTH(data []byte) (Head, error) {
	sth, err := ParseSTH(data)
	if err != nil {
		return Head{}, err
	}
	return l.openSTH(sth)
}

// IsSTH reports whether a file's content is JSON rather than a checkpoint.
func IsSTH(data []byte) bool {
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte(byteOrderMark)))
	return bytes.HasPrefix(data, []byte("{")) && !bytes.Contains(data, []byte("\n"+signaturePrefix))
}

// OpenAny verifies a file that holds a checkpoint or a CT head in JSON. JSON
// without a log_id costs a signature check for every CT key, so this is not for
// input from the network. An error is a [*Refusal].
func (ls *Logs) OpenAny(data []byte) (Head, error) {
	if !IsSTH(data) {
		return ls.Open(data)
	}
	sth, err := ParseSTH(data)
	if err != nil {
		return Head{}, err
	}
	if len(sth.LogID) > 0 {
		return ls.OpenSTH(sth)
	}
	for _, log := range ls.all {
		h, err := log.openSTH(sth)
		if refusal, _ := errors.AsType[*Refusal](err); refusal == nil || refusal.Reason == Malformed {
			return h, err
		}
	}
	return Head{}, refuse(UnknownKey, "the signature verifies under the key of no known CT log")
}

// openSTH goes by way of the checkpoint form, so that both forms obey one set of rules.
func (l *Log) openSTH(sth STH) (Head, error) {
	if sth.Version != 0 || len(sth.Root) != len(Hash{}) || len(sth.Signature) < tlsHeaderLen || sth.TreeSize > MaxTreeSize {
		return Head{}, refuse(Malformed, "want sth_version 0, a tree_size up to 2^62, a root of 32 bytes and a signature")
	}
	c, err := parseCheckpoint(fmt.Appendf(nil, "%s\n%d\n%s\n\n", l.Origin, sth.TreeSize, Hash(sth.Root)))
	if err != nil {
		return Head{}, err
	}
	sig := append(binary.BigEndian.AppendUint64(nil, sth.Timestamp), sth.Signature...)
	err = refuse(UnknownKey, "the log has no such RFC 6962 key")
	for _, k := range l.keys {
		if k.kind != typeRFC6962 || (len(sth.LogID) > 0 && !bytes.Equal(sth.LogID, k.ctLogID[:])) {
			continue
		}
		var h Head
		if h, err = l.verify(c, []signature{{k, sig}}); err == nil {
			return h, nil
		}
	}
	return Head{}, err
}

// STH returns h in JSON form, if it has an RFC 6962 signature.
func (h Head) STH() (STH, bool) {
	if h.IsZero() || h.v.key.kind != typeRFC6962 {
		return STH{}, false
	}
	line, _ := cutLine(h.v.canonical[h.v.textLen+1:])
	_, encoded, _ := cutSignatureLine(line)
	_, sig, _ := decodeSignature(encoded)
	root, logID := h.Root(), h.v.key.ctLogID
	return STH{
		TreeSize:  uint64(h.Size()),
		Timestamp: binary.BigEndian.Uint64(sig),
		Root:      root[:],
		Signature: sig[timestampLen:],
		LogID:     logID[:],
	}, true
}
