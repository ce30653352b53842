package cli

import (
	"fmt"
	"net/http"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestPollinateTellsOfItsEvidenceWithoutADirectory(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	own := signer.Head(head.Tree{N: 5, Hash: head.Hash{1}})
	_, e := evidence.Judge(own, signer.Head(head.Tree{N: 5}), evidence.Link{})
	keeper, down := directory.FormatKey(nodedir.Public(nodedir.NewKey())), serveLog(t, http.NotFoundHandler())
	for status, own := range map[int]string{exitConflict: string(own.Bytes()), exitForked: ""} {
		state := scratchFile(t, fmt.Appendf(nil, `{"version": 2, "heads": [], "logs": ["log.example"], "forks": [{"own": %s, "evidence": %s, "log": %s}]}`,
			asJSON(own), asJSON(e), asJSON(signer.Config())))
		expectRun(t, "", status, "the evidence is saved", "pollinate", "--state", state, "--keeper", keeper, "--directory", down)
	}
}
