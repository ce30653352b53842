package source

import (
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

// openRekor picks one shard's head. Each shard is a log of its own.
func openRekor(logs *head.Logs, origin string, body []byte) (head.Head, error) {
	active, err := parseJSON[rekorShard](body)
	if err != nil {
		return head.Head{}, err
	}
	for _, shard := range append(active.Inactive, active) {
		if strings.HasPrefix(shard.Checkpoint, origin+"\n") {
			return logs.Open([]byte(shard.Checkpoint))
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
