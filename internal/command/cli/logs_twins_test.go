package cli

import (
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestNeitherOfTwoCTLogsWithOneKeyIsImported(t *testing.T) {
	keyOf := func(name string) string { return simlog.New(simlog.Config{Origin: name, API: simlog.RFC6962}).Key() }
	root := fmt.Sprintf(`{"ctlogs": [%s, %s, %s]}`, rootEntry("https://a.example", keyOf("a")), rootEntry("https://b.example", keyOf("a")), rootEntry("https://c.example", keyOf("c")))
	if logs := imported(t, root, "several CT logs", "--offline").Configs(); len(logs) != 1 || logs[0].Origin != "c.example" {
		t.Errorf("got %+v", logs)
	}
	base := scratchFile(t, must.Get(head.FormatLogs([]head.LogConfig{{Origin: "a.example", Key: keyOf("a")}})))
	expectRun(t, root, 1, "remove it from the base", "logs", "import", "--offline", "--base", base, "-")
}

func TestShardsOfOneOriginAreNotOneLog(t *testing.T) {
	key := headtest.RekorKeys()["Ed25519"]
	answer := fmt.Sprintf(`{"signedTreeHead": %s, "inactiveShards": [{"signedTreeHead": %s}]}`,
		asJSON(key.Checkpoint("Rekor", head.Tree{N: 9})), asJSON(key.Checkpoint("Rekor", head.Tree{N: 5})))
	url := serveOnly(t, "/api/v1/log", answer)
	if _, taken := imported(t, `{"tlogs": [`+rootEntry(url, key.DER())+`]}`, "several shards").ByOrigin("Rekor"); taken {
		t.Error("the import joins them")
	}
	bare := strings.Trim(asJSON(key.DER()), `"`)
	byHand := must.Get(head.NewLogs([]head.LogConfig{{Origin: "Rekor", Key: bare, API: head.APIRekor, URL: url}}))
	if heads, err := headsInAnswer(byHand, byHand.All()[0], []byte(answer)); err != nil || len(heads) != 1 || heads[0].Size() != 9 {
		t.Errorf("pollinate fetches %v, %v", heads, err)
	}
}

func TestShardsOfOneOriginAtTwoAddressesAreNotOneLog(t *testing.T) {
	key := headtest.RekorKeys()["Ed25519"]
	shard := func(size int64) string {
		answer := `{"signedTreeHead": ` + asJSON(key.Checkpoint("Rekor", head.Tree{N: size})) + `}`
		return rootEntry(serveOnly(t, "/api/v1/log", answer), key.DER())
	}
	if _, taken := imported(t, `{"tlogs": [`+shard(9)+","+shard(5)+`]}`, "several shards").ByOrigin("Rekor"); taken {
		t.Error("the import takes one for both")
	}
}

func TestAnEarlyRekorGetsNoKeyOfItsPredecessor(t *testing.T) {
	present := headtest.RekorKeys()["Ed25519"]
	url := serveOnly(t, "/api/v1/log", `{"signedTreeHead": `+asJSON(present.Checkpoint("Rekor", head.Tree{N: 9}))+`}`)
	entries := []string{rootEntry(url, present.DER())}
	for _, former := range headtest.RekorKeys() {
		entries = append(entries, rootEntry(url, former.DER()))
	}
	log, taken := imported(t, `{"tlogs": [`+strings.Join(entries, ",")+`]}`, "a further key").ByOrigin("Rekor")
	if !taken || len(log.Config().Keys) > 0 {
		t.Errorf("the import gives %+v", log)
	}
}
