package directory

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestAHandOverNotesBothKeysOfAnOverlap(t *testing.T) {
	key := func(b byte) ed25519.PublicKey { return bytes.Repeat([]byte{b}, ed25519.PublicKeySize) }
	spec := Spec{Handovers: []string{"first"}, Nodes: []Node{{Name: "a", Role: Relay, Key: key(1), OldKey: key(2)}, {Name: "b", Role: Relay, Key: key(3)}}}
	if err := spec.CheckApplicants(ListedBefore((&Directory{spec: spec}).StepNotes(spec), spec), false); err != nil {
		t.Error(err)
	}
}
