package intake

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestTheTableForgetsItsOldestHeadsPastItsBytes(t *testing.T) {
	signer := headtest.NewSigner("example.com/log")
	table, padding := NewTable(headtest.Logs(signer)), strings.Repeat("x", 7000)
	var heads []head.Head
	for n := range 3 * tableBytes / 4 / len(padding) {
		heads = append(heads, signer.Head(head.Tree{N: 1}, fmt.Sprint(n, padding)))
		table.Add(heads[n])
		table.Add(heads[n])
	}
	if table.bytes > tableBytes || len(table.heads[checkpoints]) != len(table.oldest) {
		t.Errorf("%d bytes, %d heads and %d hashes are kept", table.bytes, len(table.oldest), len(table.heads[checkpoints]))
	}
	if table.Has(heads[0]) || !table.Has(heads[len(heads)/2]) || !table.Has(heads[len(heads)-1]) {
		t.Error("the table does not hold the latest heads")
	}
}

func TestTheTableFindsCTHeadsAsTheirLogSignedThem(t *testing.T) {
	logs, respelled := logsOf(ctLog), 0
	table := NewTable(logs)
	for size := range int64(64) {
		signed := ctLog.Sign(size + 1)
		h := must.Get(logs.Open(signed.Note))
		if table.Add(h); !bytes.Equal(h.Bytes(), signed.Note) {
			respelled++
		}
		sth := must.Get(head.ParseSTH(must.Get(json.Marshal(ctLog.STH(signed)))))
		if table.find(checkpoints, signed.Note).ID() != h.ID() || table.findSTH(sth).ID() != h.ID() {
			t.Errorf("size %d is not found", size+1)
		}
	}
	if respelled == 0 {
		t.Error("every signature was canonical")
	}
}
