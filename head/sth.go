package head

import (
	"bytes"
	"encoding/asn1"
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"math/big"
	"slices"
	"strings"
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
	hash, isStrong := ctHashes[header[0]]
	if !isStrong || !bytes.Equal(header, k.tlsHeader(header[0], proper)) {
		return nil, nil, false
	}
	const version, treeHash = 0, 1
	size := binary.BigEndian.AppendUint64(nil, c.tree.size)
	message = slices.Concat([]byte{version, treeHash}, timestamp, size, c.tree.root[:])
	proper, ok = k.scheme.verify(hash, message, proper)
	return message, slices.Concat(timestamp, k.tlsHeader(header[0], proper), proper), ok
}

func (k *key) tlsHeader(hash byte, sig []byte) []byte {
	return binary.BigEndian.AppendUint16([]byte{hash, k.scheme.tlsAlgorithm()}, uint16(len(sig)))
}

// ParseSTH reads JSON without verifying it. The members that gossip adds are not signed, so
// it passes over sth_version, and over a log_id that cannot be one. An error is a [*Refusal].
func ParseSTH(data []byte) (STH, error) {
	if sth, ok := parsePlainSTH(data); ok {
		return sth, nil
	}
	return parseSTH(data, MaxRawSize)
}

func parseSTH(data []byte, limit int) (STH, error) {
	var sth struct {
		STH
		// These hide the members of STH, to tell a missing number from 0.
		TreeSize  *uint64 `json:"tree_size"`
		Timestamp *uint64 `json:"timestamp"`
		// These hide the unsigned ones.
		Version json.RawMessage `json:"sth_version"`
		LogID   json.RawMessage `json:"log_id"`
	}
	if len(data) > limit {
		return STH{}, refuse(Malformed, "a CT head in JSON may have at most %d bytes", limit)
	}
	err := json.Unmarshal(withoutLookalikes(bytes.TrimPrefix(data, []byte(byteOrderMark))), &sth)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && wrong.Field != "" {
		return STH{}, refuse(Malformed, "%s has the wrong JSON type or range", strings.TrimPrefix(wrong.Field, "STH."))
	} else if err != nil {
		return STH{}, refuse(Malformed, "a CT head must be one valid JSON object, with hashes and signature in base64")
	}
	switch empty := EmptyRoot(); {
	case sth.TreeSize != nil:
		sth.STH.TreeSize = *sth.TreeSize
	case !bytes.Equal(sth.Root, empty[:]): // some encoders leave out a 0
		return STH{}, refuse(Malformed, "tree_size is missing")
	}
	if sth.Timestamp == nil {
		return STH{}, refuse(Malformed, "timestamp is missing")
	}
	sth.STH.Timestamp = *sth.Timestamp
	var id []byte
	if json.Unmarshal(sth.LogID, &id) == nil {
		sth.STH.LogID = logIDOrNil(id)
	}
	return sth.STH, nil
}

func logIDOrNil(id []byte) []byte {
	if len(id) != len(Hash{}) || Hash(id) == (Hash{}) { // Google's library writes zeros for none.
		return nil
	}
	return id
}

// withoutLookalikes drops members that differ only in case from one with an RFC 6962 name. Package
// json would let them replace it, and so read another head than most clients do.
func withoutLookalikes(object []byte) []byte {
	var members map[string]json.RawMessage
	if json.Unmarshal(object, &members) != nil {
		return object
	}
	all := len(members)
	for _, name := range []string{"tree_size", "timestamp", "sha256_root_hash", "tree_head_signature", "sth_version", "log_id"} {
		if members[name] != nil {
			maps.DeleteFunc(members, func(other string, _ json.RawMessage) bool { return other != name && strings.EqualFold(other, name) })
		}
	}
	if len(members) < all {
		object, _ = json.Marshal(members) // They have just been read.
	}
	return object
}

// OpenSTH verifies a CT head of the log that its LogID names. An error is a [*Refusal].
func (ls *Logs) OpenSTH(sth STH) (Head, error) {
	if len(sth.LogID) != len(Hash{}) {
		return Head{}, refuse(Malformed, "log_id must have 32 bytes")
	}
	log, ok := ls.byCTLogID[[32]byte(sth.LogID)]
	if !ok {
		return Head{}, sth.refuseKey("no known log has this log_id")
	}
	return log.openSTH(sth, ls.outsized)
}

// withoutSpareBytes cuts what follows the two numbers of an ECDSA signature. Google's library ignores
// that, so a log could hide a fork behind it.
func withoutSpareBytes(signed []byte) []byte {
	var pair struct{ R, S *big.Int }
	header, proper := signed[:tlsHeaderLen], signed[tlsHeaderLen:]
	if _, err := asn1.Unmarshal(proper, &pair); err != nil || header[1] != tlsECDSA || int(binary.BigEndian.Uint16(header[2:])) != len(proper) {
		return signed
	}
	proper, _ = asn1.Marshal(pair) // They have just been read.
	return append(binary.BigEndian.AppendUint16(slices.Clone(header[:2]), uint16(len(proper))), proper...)
}

// OpenSTH verifies the log's answer to get-sth. An error is a [*Refusal].
func (l *Log) OpenSTH(data []byte) (Head, error) {
	sth, err := ParseSTH(data)
	if err != nil {
		return Head{}, err
	}
	sth.LogID = nil // It is no part of that answer, and other clients ignore it.
	return l.openSTH(sth, false)
}

// IsSTH reports whether a file's content is JSON rather than a checkpoint.
func IsSTH(data []byte) bool {
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte(byteOrderMark)))
	return bytes.HasPrefix(data, []byte("{")) && !bytes.Contains(data, []byte("\n"+signaturePrefix))
}

// OpenAny verifies a checkpoint, as [Logs.OpenHeld] does, a Sigsum tree head or a CT head in JSON.
// The last two may cost a signature check for every key of their kind, so this is not for
// input from the network. An error is a [*Refusal].
func (ls *Logs) OpenAny(data []byte) (Head, error) {
	if IsSigsum(data) {
		return ls.openSigsum(data)
	}
	if !IsSTH(data) {
		return ls.OpenHeld(data)
	}
	sth, err := parseSTH(data, maxHeldSize)
	if err != nil {
		return Head{}, err
	}
	// The signature does not cover log_id, so a log could put anything there.
	h, err := ls.OpenSTH(sth)
	if err == nil {
		return h, nil
	}
	sth.LogID = nil
	for _, log := range ls.all {
		h, err := log.openSTH(sth, ls.outsized)
		if refusal, _ := errors.AsType[*Refusal](err); refusal == nil || refusal.Reason == Malformed {
			return h, err
		}
	}
	if refusal, _ := errors.AsType[*Refusal](err); refusal.Reason == BadSignature {
		return Head{}, refusal
	}
	return Head{}, sth.refuseKey("the signature verifies under the key of no known CT log")
}

// refuseKey refuses a CT head that no key verifies. If its algorithm is the cause, it says that instead.
func (sth STH) refuseKey(why string) error {
	if bytes.HasPrefix(sth.Signature, []byte(mldsaTLSScheme)) {
		why = "this CT head is signed with ML-DSA, and such a key counts only for checkpoints"
	}
	return refuse(UnknownKey, "%s", why)
}

func (l *Log) openSTH(sth STH, outsized bool) (Head, error) {
	switch {
	case sth.Version != 0:
		return Head{}, refuse(Malformed, "sth_version must be 0")
	case sth.TreeSize > MaxTreeSize && !outsized:
		return Head{}, refuse(Malformed, "tree_size must be below 2^62")
	case len(sth.Root) != len(Hash{}):
		return Head{}, refuse(Malformed, "sha256_root_hash is missing, or does not have 32 bytes")
	case len(sth.Signature) < tlsHeaderLen:
		return Head{}, refuse(Malformed, "tree_head_signature is missing or cut short")
	}
	sig := append(binary.BigEndian.AppendUint64(nil, sth.Timestamp), withoutSpareBytes(sth.Signature)...)
	return l.openDetached(fullTree{sth.TreeSize, Hash(sth.Root)}, outsized, sig, func(k *key) bool {
		return k.kind == typeRFC6962 && (len(sth.LogID) == 0 || bytes.Equal(sth.LogID, k.ctLogID[:]))
	})
}

// STH returns h in JSON form, if it has an RFC 6962 signature.
func (h Head) STH() (STH, bool) {
	if h.IsZero() || h.v.key.kind != typeRFC6962 {
		return STH{}, false
	}
	sig, root, logID := h.signature(), h.Root(), h.v.key.ctLogID
	return STH{
		TreeSize:  h.FullSize(),
		Timestamp: binary.BigEndian.Uint64(sig),
		Root:      root[:],
		Signature: sig[timestampLen:],
		LogID:     logID[:],
	}, true
}
