package witness

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

const (
	maxProofLines  = 63
	maxRequestSize = head.MaxRawSize + 4096
)

type request struct {
	oldSize    int64
	proof      head.Proof
	checkpoint []byte
}

func parseRequest(body []byte) (r request, err error) {
	header, checkpoint, found := bytes.Cut(body, []byte("\n\n"))
	lines := strings.SplitN(string(header), "\n", maxProofLines+2)
	size, isOld := strings.CutPrefix(lines[0], "old ")
	r.oldSize, err = strconv.ParseInt(size, 10, 64)
	if !found || !isOld || err != nil || r.oldSize < 0 || strconv.FormatInt(r.oldSize, 10) != size {
		return r, errors.New(`the body must be "old SIZE", proof lines, an empty line and a checkpoint`)
	}
	if len(lines)-1 > maxProofLines {
		return r, fmt.Errorf("the proof has more than %d lines", maxProofLines)
	}
	for i, line := range lines[1:] {
		hash, err := tlog.ParseHash(line)
		if err != nil || hash.String() != line {
			return r, fmt.Errorf("line %d is not a hash in canonical base64", i+2)
		}
		r.proof = append(r.proof, hash)
	}
	r.checkpoint = checkpoint
	return r, nil
}
