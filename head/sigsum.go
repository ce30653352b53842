package head

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
)

// SigsumOriginPrefix and the hash of its key make a Sigsum log's origin.
const SigsumOriginPrefix = "sigsum.org/v1/tree/"

// IsSigsum reports whether data is in the form of Sigsum's tree heads, and no checkpoint.
func IsSigsum(data []byte) bool {
	name, _, _ := bytes.Cut(data, []byte("="))
	return isSignedSigsumField(string(name)) && !bytes.Contains(data, []byte("\n"+signaturePrefix))
}

func isSignedSigsumField(name string) bool {
	return name == "size" || name == "root_hash" || name == "signature"
}

// openSigsum tries each Sigsum log, since the line of a proof that names its log is not signed.
func (ls *Logs) openSigsum(data []byte) (Head, error) {
	tree, sig, err := parseSigsum(data)
	if err != nil {
		return Head{}, err
	}
	for _, log := range ls.all {
		if log.API != APISigsum && !strings.HasPrefix(log.Origin, SigsumOriginPrefix) {
			continue
		}
		h, err := log.openDetached(tree, ls.outsized, sig, signsForSigsum)
		if refusal, _ := errors.AsType[*Refusal](err); refusal == nil || refusal.Reason == Malformed {
			return h, err
		}
	}
	return Head{}, refuse(UnknownKey, "the signature verifies under the key of no known Sigsum log")
}

func signsForSigsum(k *key) bool { return k.kind == typeEd25519 }

// OpenSigsum verifies the log's answer to Sigsum's get-tree-head, whose signature
// is that of the checkpoint. An error is a [*Refusal].
func (l *Log) OpenSigsum(data []byte) (Head, error) {
	tree, sig, err := parseSigsum(data)
	if err != nil {
		return Head{}, err
	}
	return l.openDetached(tree, false, sig, signsForSigsum)
}

func parseSigsum(data []byte) (fullTree, []byte, error) {
	if len(data) > MaxRawSize {
		return fullTree{}, nil, refuse(Malformed, "a Sigsum tree head may have at most %d bytes", MaxRawSize)
	}
	fields := map[string]string{}
	for line := range strings.Lines(string(data)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		if _, repeated := fields[name]; repeated && isSignedSigsumField(name) {
			return fullTree{}, nil, refuse(Malformed, "a Sigsum tree head may have only one %s", name)
		}
		fields[name] = value
	}
	size, sizeOK := parseDecimal([]byte(fields["size"]))
	root, rootErr := hex.DecodeString(fields["root_hash"])
	sig, sigErr := hex.DecodeString(fields["signature"])
	if !sizeOK || rootErr != nil || len(root) != len(Hash{}) || sigErr != nil || len(sig) == 0 {
		return fullTree{}, nil, refuse(Malformed, "a Sigsum tree head needs a size, and a root_hash and a signature in hex")
	}
	return fullTree{uint64(size), Hash(root)}, sig, nil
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
		if h, err = l.verifyUnnamed(c, k, sig); err == nil {
			return h, nil
		}
	}
	return Head{}, err
}

// verifyUnnamed prefers the origin's name if k is listed under that too. A reader with a bare key or a policy knows no other.
func (l *Log) verifyUnnamed(c checkpoint, k *key, sig []byte) (Head, error) {
	h, err := l.verify(c, []signature{{k, sig}})
	if err != nil || k.name == l.Origin {
		return h, err
	}
	for _, other := range l.keys {
		if other.name != l.Origin || other.kind != k.kind {
			continue
		}
		if renamed, err := l.verify(c, []signature{{other, sig}}); err == nil {
			return renamed, nil
		}
	}
	return h, nil
}
