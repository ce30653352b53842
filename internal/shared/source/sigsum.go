package source

import (
	"encoding/hex"
	"fmt"
	"strings"

	"keelstone.example/treepollen/head"
)

func sigsumProofRoute(first, second int64) (string, proofParser) {
	return fmt.Sprintf("get-consistency-proof/%d/%d", first, second), func(body []byte) (head.Proof, error) {
		var encoded []string
		for line := range strings.Lines(string(body)) {
			if hash, ok := strings.CutPrefix(strings.TrimSpace(line), "node_hash="); ok {
				encoded = append(encoded, hash)
			}
		}
		return decodeHashes(encoded, hex.DecodeString)
	}
}
