package simlog

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"keelstone.example/treepollen/internal/machine/must"
)

// The APIs of logs that serve proofs and no tiles.

func (a *answer) routeRFC6962() {
	switch query := a.r.URL.Query(); a.path {
	case "ct/v1/get-sth":
		sth := a.log.STH(a.head())
		sth.LogID = nil
		a.sendJSON(sth)
	case "ct/v1/get-sth-consistency":
		if proof, ok := a.proof(query.Get("first"), query.Get("second")); ok {
			a.sendJSON(map[string]any{"consistency": proof})
		}
	default:
		http.NotFound(a.w, a.r)
	}
}

func (a *answer) routeRekor() {
	_, treeID, _ := strings.Cut(a.log.Origin(), " - ")
	switch query := a.r.URL.Query(); {
	case a.path == "api/v1/log":
		h := a.head()
		a.sendJSON(map[string]any{
			"rootHash": hex.EncodeToString(h.Root[:]), "treeSize": h.Size, "treeID": treeID, "signedTreeHead": string(h.Note),
		})
	case a.path == "api/v1/log/proof" && (!query.Has("treeID") || query.Get("treeID") == treeID):
		if proof, ok := a.proof(query.Get("firstSize"), query.Get("lastSize")); ok {
			root := a.branch.Head().Root // of the present tree, whatever was asked
			a.sendJSON(map[string]any{"rootHash": hex.EncodeToString(root[:]), "hashes": inHex(proof)})
		}
	default:
		http.NotFound(a.w, a.r)
	}
}

func (a *answer) routeSigsum() {
	const keyIDLen = 4
	switch sizes, isProof := strings.CutPrefix(a.path, "get-consistency-proof/"); {
	case a.path == "get-tree-head":
		h := a.head()
		_, lines, _ := strings.Cut(string(h.Note), "\n\n")
		signature := must.Get(base64.StdEncoding.DecodeString(strings.Fields(lines)[2]))[keyIDLen:]
		a.send("text/plain", fmt.Appendf(nil, "size=%d\nroot_hash=%x\nsignature=%x\ncosignature=%x %d %x\n",
			h.Size, h.Root[:], signature, h.Root[:], h.Time.Unix(), signature))
	case isProof:
		from, to, _ := strings.Cut(sizes, "/")
		if proof, ok := a.proof(from, to); ok {
			a.send("text/plain", []byte("node_hash="+strings.Join(inHex(proof), "\nnode_hash=")+"\n"))
		}
	default:
		http.NotFound(a.w, a.r)
	}
}

// proof returns the proof between two sizes, or else answers with an error.
func (a *answer) proof(first, second string) ([]Hash, bool) {
	from, fromErr := strconv.ParseInt(first, 10, 64)
	to, toErr := strconv.ParseInt(second, 10, 64)
	if fromErr != nil || toErr != nil || from < 0 || from > to || to > a.provable() {
		http.Error(a.w, "no proof between those sizes", http.StatusBadRequest)
		return nil, false
	}
	proof := a.branch.Proof(from, to)
	if a.quirks[CorruptTiles] && len(proof) > 0 {
		proof[0][0] ^= 1
	}
	a.log.mu.Lock()
	defer a.log.mu.Unlock()
	if a.sometimes(CachedProof) && a.log.lastProof != nil {
		proof = a.log.lastProof
	}
	a.log.lastProof = proof
	return proof, true
}

func inHex(hashes []Hash) []string {
	texts := make([]string, len(hashes))
	for i, hash := range hashes {
		texts[i] = hex.EncodeToString(hash[:])
	}
	return texts
}

func (a *answer) sendJSON(v any) { a.send("application/json", must.Get(json.Marshal(v))) }
