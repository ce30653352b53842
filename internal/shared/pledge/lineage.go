package pledge

import (
	"bytes"
	"encoding/base64"
	"slices"
)

// lineagePrefix begins a last line of a claim's checkpoint, in the form of an unknown key's
// signature. Keepers of earlier releases would refuse a claim with another field.
const lineagePrefix = "— treepollen/lineage "

// lineageRoom is what the lineages of all logs may add to a pledge, which must fit in a message.
const lineageRoom = 1 << 20

// WithLineage adds the hashes that lead to the tree from earlier ones, unless they are more than the share of one of so many logs.
func (c Claim) WithLineage(lineage []byte, logs int) Claim {
	if len(lineage) > 0 && len(lineage)*logs <= lineageRoom {
		c.Checkpoint = append(base64.StdEncoding.AppendEncode(slices.Concat(c.Checkpoint, []byte(lineagePrefix)), lineage), '\n')
	}
	return c
}

// Lineage returns what WithLineage has added, if anything.
func (c Claim) Lineage() []byte {
	lines := bytes.TrimSuffix(c.Checkpoint, []byte("\n"))
	encoded, found := bytes.CutPrefix(lines[bytes.LastIndexByte(lines, '\n')+1:], []byte(lineagePrefix))
	if lineage, err := base64.StdEncoding.AppendDecode(nil, encoded); found && err == nil {
		return lineage
	}
	return nil
}
