package directory

import (
	"bytes"
	"fmt"
)

// Stored editions that have no places keep some of their fields in comments.
const (
	formerPrefix      = "# treepollen former key: "
	signedAtPrefix    = "# Signed at "
	defaultQuorumNote = "# A quorum of %d is the default here, and follows the number of auditors.\n"
)

func (doc *document) readComments(file []byte) {
	if bytes.Contains(file, fmt.Appendf(nil, defaultQuorumNote, doc.Quorum)) {
		doc.DefaultQuorum = doc.Quorum
	}
	for line := range bytes.Lines(file) {
		if rest, ok := bytes.CutPrefix(line, []byte(signedAtPrefix)); ok {
			doc.SignedAt = string(bytes.TrimSpace(rest))
		} else if rest, ok := bytes.CutPrefix(line, []byte(formerPrefix)); ok {
			var f LogKey
			if _, err := fmt.Sscanf(string(rest), "%q %q %q", &f.Origin, &f.Key, &f.API); err == nil {
				doc.Former = append(doc.Former, f)
			}
		}
	}
}

// impliedPlacement is that of the edition without places from which a source was handed over or copied, if it was.
func impliedPlacement(source []byte, spec Spec) Placement {
	if last := stepNotesIn(source, spec.Salt); len(last.Nodes) > 0 {
		return placedByName(last.Salt, last.Nodes)
	}
	if bytes.HasPrefix(source, []byte(signaturePrefix)) {
		return placedByName(spec.Salt, spec.Nodes)
	}
	return Placement{}
}
