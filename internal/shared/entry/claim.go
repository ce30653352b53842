package entry

import (
	"bytes"
	"encoding/base64"
	"strconv"

	"keelstone.example/treepollen/head"
)

// Claim reads the origin and tree that a checkpoint names, and verifies nothing.
func Claim(checkpoint []byte) (origin []byte, tree head.Tree, ok bool) {
	origin, rest, _ := bytes.Cut(checkpoint, []byte("\n"))
	size, rest, _ := bytes.Cut(rest, []byte("\n"))
	root, _, _ := bytes.Cut(rest, []byte("\n"))
	n, badSize := strconv.ParseUint(string(size), 10, 62)
	hash, badRoot := base64.StdEncoding.AppendDecode(make([]byte, 0, 48), root)
	if badSize != nil || badRoot != nil || len(hash) != len(tree.Hash) {
		return nil, tree, false
	}
	return origin, head.Tree{N: int64(n), Hash: head.Hash(hash)}, true
}
