package head

import (
	"encoding/hex"
	"strings"
)

// OpenSigsum verifies the log's answer to Sigsum's get-tree-head, whose signature
// is that of the checkpoint. An error is a [*Refusal].
func (l *Log) OpenSigsum(data []byte) (Head, error) {
	if len(data) > MaxRawSize {
		return Head{}, refuse(Malformed, "a Sigsum tree head may have at most %d bytes", MaxRawSize)
	}
	fields := map[string]string{}
	for line := range strings.Lines(string(data)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		if _, repeated := fields[name]; repeated && (name == "size" || name == "root_hash" || name == "signature") {
			return Head{}, refuse(Malformed, "a Sigsum tree head may have only one %s", name)
		}
		fields[name] = value
	}
	size, sizeOK := parseDecimal([]byte(fields["size"]))
	root, rootErr := hex.DecodeString(fields["root_hash"])
	sig, sigErr := hex.DecodeString(fields["signature"])
	if !sizeOK || rootErr != nil || len(root) != len(Hash{}) || sigErr != nil || len(sig) == 0 {
		return Head{}, refuse(Malformed, "a Sigsum tree head needs a size, and a root_hash and a signature in hex")
	}
	return l.openDetached(fullTree{uint64(size), Hash(root)}, false, sig, func(k *key) bool { return k.kind == typeEd25519 })
}

// openDetached verifies a signature that does not name its key. It goes by way of
// the checkpoint form, so that all forms obey one set of rules.
func (l *Log) openDetached(tree fullTree, outsized bool, sig []byte, mayHaveSigned func(*key) bool) (Head, error) {
	c, err := parseCheckpoint(append(checkpointText(l.Origin, tree), '\n'), outsized)
	if err != nil {
		return Head{}, err
	}
	err = refuse(UnknownKey, "the log has no key of this kind or ID")
	for _, k := range l.keys {
		if !mayHaveSigned(k) {
			continue
		}
		var h Head
		if h, err = l.verify(c, []signature{{k, sig}}); err == nil {
			return h, nil
		}
	}
	return Head{}, err
}
