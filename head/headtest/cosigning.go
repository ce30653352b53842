package headtest

import (
	"bytes"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
)

// CosigningLog signs its own heads as a cosigner does, under a name that need not be its origin.
type CosigningLog struct {
	Origin               string
	Ed25519Key, MLDSAKey string
	cosigner             *head.Cosigner
}

// NewCosigningLog returns the log whose keys have this name.
func NewCosigningLog(origin, name string) CosigningLog {
	cosigner, key := NewCosigner(name)
	return CosigningLog{origin, key, cosigner.MLDSAKey(), cosigner}
}

// Sign returns a checkpoint's text with its blank line, and a signature line of each key.
func (l CosigningLog) Sign(tree head.Tree, at time.Time, extensionLines ...string) (text, ed25519, mldsa string) {
	h := NewSigner(l.Origin).Head(tree, extensionLines...)
	lines := slices.Collect(bytes.Lines(l.cosigner.WithMLDSA(h, l.cosigner.Cosign(h, at))))
	return string(h.Text()) + "\n", string(lines[0]), string(lines[1])
}
