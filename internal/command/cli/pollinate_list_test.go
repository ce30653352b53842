package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
)

// pollinateWithRoot gives the arguments for a trusted root with one private log, and a relay that takes one head.
func pollinateWithRoot(t *testing.T, entry string) []string {
	_, auditor := headtest.NewCosigner("auditor")
	relay := serveLog(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Write([]byte(map[string]string{"/v1/pollinate": `{"heads": [{"status": "durable"}]}`, "/v1/forks": `{"forks": []}`}[r.URL.Path]))
	}))
	return []string{
		"pollinate", "--state", filepath.Join(t.TempDir(), "state"), "--logs", scratchFile(t, []byte(`{"tlogs": [`+entry+`]}`)),
		"--relay", relay, "--auditor", auditor, "--quorum", "1",
	}
}

func TestPollinateFailsIfALogOfItsListIsDown(t *testing.T) {
	entry := rootEntry(serveLog(t, http.NotFoundHandler()), headtest.RekorKeys()["Ed25519"].DER())
	expectRun(t, "", 1, "gave no head", pollinateWithRoot(t, entry)...)
	expectRun(t, "", 0, "", append(pollinateWithRoot(t, entry), "--no-fetch")...)
	retired := strings.Replace(entry, `"rawBytes"`, `"validFor": {"end": "2022-01-01T00:00:00Z"}, "rawBytes"`, 1)
	expectRun(t, "", 0, "", pollinateWithRoot(t, retired)...)
}

func TestPollinateWaitsForASlowLogOfItsList(t *testing.T) {
	t.Parallel()
	key := headtest.RekorKeys()["Ed25519"]
	var awake atomic.Bool
	url := serveLog(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/v2/checkpoint" {
			http.NotFound(w, r)
			return
		}
		if !awake.Swap(true) {
			time.Sleep(5500 * time.Millisecond)
		}
		_, _ = io.WriteString(w, key.Checkpoint(r.Host, head.Tree{N: 5}))
	}))
	expectRun(t, "", 0, "durable", pollinateWithRoot(t, rootEntry(url, key.DER()))...)
}

func TestALogCannotDisownAGivenHeadByNamingAnotherOrigin(t *testing.T) {
	key := headtest.RekorKeys()["Ed25519"]
	url := serveOnly(t, "/api/v2/checkpoint", key.Checkpoint("decoy.example", head.Tree{N: 5}))
	origin := strings.TrimPrefix(url, "http://")
	var offered atomic.Bool
	relay := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), origin+"\n7\n") {
			offered.Store(true)
		}
	}))
	defer relay.Close()
	expectRun(t, key.Checkpoint(origin, head.Tree{N: 7}), 1, "", append(pollinateWithRoot(t, rootEntry(url, key.DER())), "--relay", relay.URL, "-")...)
	if !offered.Load() {
		t.Error("no relay got the head")
	}
}

func TestARekorCannotDisownAHeadByKeepingItsShardBack(t *testing.T) {
	key, url := headtest.RekorKeys()["Ed25519"], serveLog(t, http.NotFoundHandler())
	given := scratchFile(t, []byte(key.Checkpoint(strings.TrimPrefix(url, "http://")+" - 123", head.Tree{N: 7})))
	args := pollinateWithRoot(t, rootEntry(url, key.DER()))
	expectRun(t, "", 1, "durable", append(args, given)...)
	expectRun(t, "", 1, "durable", args...)
	expectRun(t, "", 0, "durable", append(args, "--no-fetch")...)
}
