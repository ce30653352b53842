package cli

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestPollinateGivesNoAllClearForACTLogThatItLeavesOut(t *testing.T) {
	key, rekor := simlog.New(simlog.Config{Origin: "a", API: simlog.RFC6962}).Key(), headtest.RekorKeys()["Ed25519"]
	url := serveOnly(t, "/api/v2/checkpoint", rekor.Checkpoint("rekor.example", head.Tree{N: 5}))
	root := fmt.Sprintf(`{"tlogs": [%s], "ctlogs": [%s, %s]}`, rootEntry(url, rekor.DER()), rootEntry(url+"/a", key), rootEntry(url+"/b", key))
	state := t.TempDir() + "/state"
	args := append(pollinateWithRoot(t, ""), "--logs", scratchFile(t, []byte(root)), "--state", state, "--no-fetch")
	expectRun(t, "", 0, "left out", args...)
	must.Do(os.WriteFile(state, stateThatUses(url[len("http://"):]+"/a"), 0o600))
	expectRun(t, "", 1, "gave no head", args...)
}

func stateThatUses(origin string) []byte {
	return fmt.Appendf(nil, `{"version": 2, "rounds": 1, "heads": [], "logs": [%q]}`, origin)
}

func TestImportFailsIfAnotherServerHasTheKeyOfACTLogInTheBase(t *testing.T) {
	key := simlog.New(simlog.Config{Origin: "a", API: simlog.RFC6962}).Key()
	base := scratchFile(t, must.Get(head.FormatLogs([]head.LogConfig{{Origin: "mine", Key: key, API: head.APIRFC6962, URL: "https://a.example/"}})))
	args := []string{"logs", "import", "--offline", "--base", base, "-"}
	expectRun(t, `{"ctlogs": [`+rootEntry("https://a.example", key)+`]}`, 0, "has the key of", args...)
	expectRun(t, `{"ctlogs": [`+rootEntry("https://b.example", key)+`]}`, 1, "remove it from the base", args...)
}

func TestImportFailsIfASkippedCTLogHasTheKeyOfOneInTheBase(t *testing.T) {
	key := simlog.New(simlog.Config{Origin: "a", API: simlog.RFC6962}).Key()
	base := scratchFile(t, must.Get(head.FormatLogs([]head.LogConfig{{Origin: "mine", Key: key, API: head.APIRFC6962, URL: "https://a.example/"}})))
	retiredAt := func(url string) string {
		return fmt.Sprintf(`{"operators": [{"logs": [{"url": %q, "key": %q, "state": {"retired": {}}}]}]}`, url, key)
	}
	args := []string{"logs", "import", "--offline", "--base", base, "-"}
	expectRun(t, retiredAt("https://a.example/"), 0, "retired", args...)
	expectRun(t, retiredAt("https://b.example/"), 1, "remove it from the base", args...)
}

func TestARekorThatSignsUnderAnotherHostCannotDisownAHead(t *testing.T) {
	key := headtest.RekorKeys()["Ed25519"]
	args := append(pollinateWithRoot(t, rootEntry("https://rekor.example:3000", key.DER())), "--no-fetch")
	expectRun(t, "", 0, "durable", append(args, scratchFile(t, []byte(key.Checkpoint("rekor.example - 123", head.Tree{N: 7}))))...)
	expectRun(t, "", 0, "durable", args...)
}

func TestARekorsShardInUseIsKnownWithoutAHead(t *testing.T) {
	key := headtest.RekorKeys()["Ed25519"]
	entry := rootEntry("https://rekor.example:3000", key.DER())
	find := func(entries, origin string) error {
		cmd := &cobra.Command{}
		cmd.SetContext(t.Context())
		cmd.SetErr(t.Output())
		logs, _, err := readLogs(cmd, scratchFile(t, []byte(`{"tlogs": [`+entries+`]}`)), false, scratchFile(t, stateThatUses(origin)))
		must.Do(err)
		if _, err := logs.Open([]byte(key.Checkpoint(origin, head.Tree{N: 7}))); err != nil {
			return errors.New(origin + " is unknown, so no news of its fork verifies")
		}
		return nil
	}
	if err := errors.Join(find(entry, "rekor.example:3000 - 123"), find(entry, "rekor.example - 123")); err != nil {
		t.Error(err)
	}
	if find(entry, "Rekor") == nil {
		t.Error("an early Rekor's shards are one log")
	}
	second := rootEntry("https://second.example", simlog.New(simlog.Config{Origin: "a", API: simlog.RFC6962}).Key())
	knownbug.Expect(t, "K472", find(second+","+entry, "rekor.example - 123"))
}

func TestARekorV2ThatSignsUnderAnotherHostCannotDisownAHead(t *testing.T) {
	signer := headtest.NewSigner("rekor.example")
	material := must.Get(base64.StdEncoding.DecodeString(strings.SplitN(signer.Config().Key, "+", 3)[2]))
	key := must.Get(x509.MarshalPKIXPublicKey(ed25519.PublicKey(material[1:])))
	args := append(pollinateWithRoot(t, rootEntry("https://rekor.example:3000", key)), "--no-fetch")
	expectRun(t, "", 0, "durable", append(args, scratchFile(t, signer.Sign(head.Tree{N: 7})))...)
	expectRun(t, "", 0, "durable", args...)
}

func TestNoFileMakesAnEarlyRekorsShardsOneLog(t *testing.T) {
	for _, key := range headtest.RekorKeys() {
		args := append(pollinateWithRoot(t, rootEntry("https://rekor.example", key.DER())), "--no-fetch")
		expectRun(t, "", 1, "unknown-key", append(args, scratchFile(t, []byte(key.Checkpoint("Rekor", head.Tree{N: 7}))))...)
	}
}

func TestEachCommandKnowsTheShardOfAPrivateRekorThatItsFilesName(t *testing.T) {
	key := headtest.RekorKeys()["Ed25519"]
	root := scratchFile(t, []byte(`{"tlogs": [`+rootEntry("https://rekor.example", key.DER())+`]}`))
	side := func(hash byte) string {
		return scratchFile(t, []byte(key.Checkpoint("rekor.example - 123", head.Tree{N: 7, Hash: head.Hash{hash}})))
	}
	relay := serveOnly(t, "/v1/pollinate", `{"heads": [{"status": "durable"}]}`)
	expectRun(t, "", 0, "durable", "submit", "--logs", root, "--relay", relay, side(1))
	evidence := t.TempDir() + "/evidence.json"
	expectRun(t, "", 0, "signed two histories", "judge", "--logs", root, "--out", evidence, side(1), side(2))
	expectRun(t, "", 0, "rekor.example - 123", "verify", "--logs", root, evidence)
}
