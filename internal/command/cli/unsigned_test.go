package cli

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func newCTLog(origin string) *simlog.Log {
	return simlog.New(simlog.Config{Origin: origin, API: simlog.RFC6962, Size: 42})
}

func TestNothingUnsignedKeepsAHeadOfAFileFromBeingRead(t *testing.T) {
	log, signer := newCTLog("ct.example"), headtest.NewSigner("log.example")
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key()}, signer.Config()}))
	quote := func(value any) string { return string(must.Get(json.Marshal(value))) }
	note := func(size int64) string { return string(signer.Sign(headtest.NewHistory(9).Tree(size))) }
	sth, decoy := strings.TrimSuffix(quote(log.STH(log.Head())), "}"), `"note": `+quote(note(9))+`}`
	for _, start := range []string{
		sth + `, "log_id": 5, `, sth + `, "log_id": "?", `, sth + `, "LOG_ID": 5, `,
		sth + `, "sth_version": "v1", `, sth + `, "sth_version": 1, `,
		sth + `, "padding": "` + strings.Repeat("x", head.MaxRawSize) + `", `,
		sth + `} {`, sth + `} junk {`,
		`{"checkpoint": ` + quote(strings.Replace(note(5), "— ", "—\t", 1)) + `, `,
		`{"checkpoint": ` + quote(strings.Replace(note(5), "— ", "x\n", 1)) + `, `,
	} {
		pieces, err := headfile.Find(logs, []byte(start+decoy))
		if !slices.ContainsFunc(pieces, func(piece []byte) bool {
			h, err := logs.OpenAny(piece)
			return err == nil && h.Size() != 9
		}) {
			t.Errorf("with %q, only the decoy is read: %v", start[max(0, len(start)-120):], err)
		}
	}
}

func TestTheKeysOfTwoCTLogsProveNoForkBetweenThem(t *testing.T) {
	a, b := newCTLog("a.example"), newCTLog("b.example")
	oneLog := head.LogConfig{Origin: "a.example", Keys: []string{a.Key(), b.Key()}}
	logs := must.Get(head.NewLogs([]head.LogConfig{oneLog}))
	against := func(log *simlog.Log) string {
		open := func(sth any) head.Head { return must.Get(logs.OpenAny(must.Get(json.Marshal(sth)))) }
		_, e := evidence.Judge(open(a.STH(a.Head())), open(log.STH(log.Fork("victim", 10).Sign(42))), evidence.Link{})
		return string(must.Get(json.Marshal(e)))
	}
	expectRun(t, against(b), 1, "different keys", "verify", "--key", a.Key(), "--key", b.Key(), "-")
	expectRun(t, against(a), 0, "differ at size 42", "verify", "--key", b.Key(), "--key", a.Key(), "-")
	expectRun(t, against(b), 0, "differ at size 42", "verify", "--logs", scratchLogsFile(t, oneLog), "-")
}
