package source

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"net/url"
	"strings"

	"keelstone.example/treepollen/head"
)

// rekorShard is the answer to Rekor v1's /api/v1/log, and each old shard in it.
type rekorShard struct {
	Checkpoint string       `json:"signedTreeHead"`
	Inactive   []rekorShard `json:"inactiveShards"`
}

// RekorCheckpoints returns the unverified checkpoints in an answer to /api/v1/log, with the active shard's first.
func RekorCheckpoints(body []byte) (checkpoints [][]byte, err error) {
	active, err := parseJSON[rekorShard](body)
	if err != nil {
		return nil, err
	}
	for _, shard := range append([]rekorShard{active}, active.Inactive...) {
		checkpoints = append(checkpoints, []byte(shard.Checkpoint))
	}
	return checkpoints, nil
}

// openRekor picks one shard's head. Each shard is a log of its own.
func openRekor(logs *head.Logs, origin string, body []byte) (head.Head, error) {
	checkpoints, err := RekorCheckpoints(body)
	if err != nil {
		return head.Head{}, err
	}
	for _, checkpoint := range checkpoints {
		if bytes.HasPrefix(checkpoint, []byte(origin+"\n")) {
			return logs.Open(checkpoint)
		}
	}
	return head.Head{}, fmt.Errorf("no shard has the origin %q", origin)
}

// rekorProofRoute takes the shard from an origin of the form "host - tree ID".
// Without one, Rekor answers for its active shard.
func rekorProofRoute(origin string, first, second int64) (string, proofParser) {
	path := fmt.Sprintf("api/v1/log/proof?firstSize=%d&lastSize=%d", first, second)
	if _, treeID, ok := strings.Cut(origin, " - "); ok {
		path += "&treeID=" + url.QueryEscape(treeID)
	}
	return path, func(body []byte) (head.Proof, error) {
		a, err := parseJSON[struct{ Hashes []string }](body)
		if err != nil {
			return nil, err
		}
		return decodeHashes(a.Hashes, hex.DecodeString)
	}
}
