package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

func TestAForkOfAnImportedLogWithOnlyTilesIsProven(t *testing.T) {
	t.Parallel()
	log, keeper := simlog.New(simlog.Config{Origin: "ct.example/2027", Size: 1000, API: simlog.StaticCT}), &world{t: t, dir: t.TempDir()}
	root := fmt.Appendf(nil, `{"tlogs": [], "ctlogs": [{"baseUrl": %q, "publicKey": {"rawBytes": %q}}]}`, served(t, log, log).URL, log.Key())
	if output, err := keeper.command(root, "logs", "import", "--out", "logs.toml", "-"); err != nil {
		t.Fatal(err, output)
	}
	w := worldOf(t, 3, 2, log, must.Get(head.LoadLogs(filepath.Join(keeper.dir, "logs.toml"))).Configs()...)
	w.awaitPollen()
	w.traffic(w.Relays...)
	fork := w.canonical(log.Fork("victim", 800).Sign(900))
	w.acknowledged(w.newClient(), w.Relays[0], fork)
	w.awaitProof(fork)
}

func TestRefusalsOfPackedOrIncompleteInputNameTheCause(t *testing.T) {
	w := newWorld(t, 3, 1)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	must.Get(packer.Write(w.log.Head().Note))
	must.Do(packer.Close())
	sizeless := []byte(`{"origin": "a", "heads": ["", ""], "size": null, "roots": ["", ""], "proofs": [[], []]}`)
	for _, c := range []struct {
		url, want string
		body      []byte
	}{
		{w.Relays[0].URL + api.PollinatePath, "gzip", packed.Bytes()},
		{w.Relays[0].URL + api.CollectPath, "gzip", packed.Bytes()},
		{w.Relays[0].URL + api.PollinatePath, "UTF-16", []byte("\xff\xfea\x00")},
		{w.Auditors[0].URL + "/v1/evidence", "gzip", packed.Bytes()},
		{w.Auditors[0].URL + "/v1/evidence", "is missing or null", sizeless},
	} {
		code, answer := harness.Do(http.DefaultClient, must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, c.url, bytes.NewReader(c.body))))
		if code != http.StatusBadRequest || !bytes.Contains(answer, []byte(`"error"`)) || !bytes.Contains(answer, []byte(c.want)) {
			t.Errorf("%s: got %v %s, want %q", c.url, code, answer, c.want)
		}
		if output, _ := w.command(c.body, "verify", "--logs", "logs.toml", "-"); !strings.Contains(output, c.want) {
			t.Errorf("verify says %q, want %q", output, c.want)
		}
	}
}
