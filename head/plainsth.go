package head

import (
	"bytes"
	"encoding/base64"
	"strconv"
)

// parsePlainSTH reads a CT head as nearly all encoders spell it: with known members and no escapes. It gives
// what parseSTH would, in a tenth of the time, and leaves every other text to that.
func parsePlainSTH(data []byte) (sth STH, ok bool) {
	members, ok := between(data, '{', '}')
	if !ok || len(data) > MaxRawSize {
		return STH{}, false
	}
	var hasSize, hasTime bool
	for member := range bytes.SplitSeq(members, []byte(",")) {
		quoted, value, _ := bytes.Cut(member, []byte(":"))
		switch name, _ := between(quoted, '"', '"'); string(name) {
		case "tree_size":
			sth.TreeSize, ok = plainNumber(value)
			hasSize = true
		case "timestamp":
			sth.Timestamp, ok = plainNumber(value)
			hasTime = true
		case "sth_version":
			_, ok = plainNumber(value)
		case "sha256_root_hash":
			sth.Root, ok = plainBase64(value)
		case "tree_head_signature":
			sth.Signature, ok = plainBase64(value)
		case "log_id":
			sth.LogID, ok = plainBase64(value)
		default:
			ok = false
		}
		if !ok {
			return STH{}, false
		}
	}
	sth.LogID = logIDOrNil(sth.LogID)
	return sth, hasSize && hasTime
}

const jsonSpace = " \t\r\n"

func between(b []byte, first, last byte) (inside []byte, ok bool) {
	b = bytes.Trim(b, jsonSpace)
	if len(b) < 2 || b[0] != first || b[len(b)-1] != last {
		return nil, false
	}
	return b[1 : len(b)-1], true
}

func plainNumber(b []byte) (uint64, bool) {
	b = bytes.Trim(b, jsonSpace)
	n, err := strconv.ParseUint(string(b), 10, 64)
	return n, err == nil && (b[0] != '0' || len(b) == 1)
}

func plainBase64(b []byte) ([]byte, bool) {
	text, _ := between(b, '"', '"')
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	// The decoder passes over line breaks, which JSON forbids.
	return decoded, err == nil && len(decoded) > 0 && len(text) == base64.StdEncoding.EncodedLen(len(decoded))
}
