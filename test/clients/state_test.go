package clients

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

// In square time this takes minutes, and in linear time a millisecond.
func TestARunOfSpacesDoesNotFreezeJavaScript(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		if took := call[int](t, js, "longDirectory", 300_000); took > 10_000 {
			t.Errorf("a stranger's directory took %d ms", took)
		}
	})
}

func TestJavaScriptLetsAProvenHeadGoAndAccusesOnlyHeldOnes(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		type left struct{ Heads, Own int }
		for name, c := range map[string]struct {
			state string
			want  left
		}{
			"stored under two keys, of which one is gone": {`{"heads": [{"checkpoint": "a\n\n— new\n— old\n"}], "forks": []}`, left{}},
			"accused, and let go by another round":        {`{"heads": [], "forks": [{"own": "b\n\n— new\n"}]}`, left{}},
			"accused, and held":                           {`{"heads": [{"checkpoint": "b\n\n— old\n"}], "forks": [{"own": "b\n\n— new\n"}]}`, left{1, 1}},
		} {
			if got := call[left](t, js, "applyRound", map[string]any{"state": json.RawMessage(c.state), "proven": []string{"a\n\n— new\n"}}); got != c.want {
				t.Errorf("%s: got %+v", name, got)
			}
		}
	})
}

func TestJavaScriptKeepsNothingUnsignedOfADirectoryOrARekorHead(t *testing.T) {
	keeper, key := nodedir.NewKey(), must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	der := must.Get(x509.MarshalPKIXPublicKey(key.Public()))
	spec := directory.Spec{Logs: []head.LogConfig{{Origin: "rekor.example - 1", Key: base64.StdEncoding.EncodeToString(der)}}}
	for _, name := range []string{"a", "b", "c"} {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1"})
	}
	d := must.Get(directory.Sign(spec, keeper))
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Write([]byte(strings.NewReplacer("\n", "  \n\n", "signature: ", "signature:   ").Replace(string(d.Bytes()))))
	}))
	defer relay.Close()
	text := fmt.Sprintf("rekor.example - 1\n5\n%s\n", history.Tree(5).Hash)
	digest, id := sha256.Sum256([]byte(text)), sha256.Sum256(der)
	renamed := text + "\n— Rekor.example " + base64.StdEncoding.EncodeToString(append(id[:4], must.Get(ecdsa.SignASN1(rand.Reader, key, digest[:]))...)) + "\n"
	inEachEngine(t, func(t *testing.T, js engine) {
		options := map[string]any{"keeper": directory.FormatKey(nodedir.Public(keeper)), "directory": relay.URL}
		got := call[struct{ Directory, Head string }](t, js, "stored", map[string]any{"options": options, "note": renamed})
		if got.Directory != string(d.Bytes()) {
			t.Errorf("the stored directory is %q", got.Directory)
		}
		if _, err := d.Logs().Open([]byte(got.Head)); err != nil {
			t.Errorf("relays refuse the stored head %q: %v", got.Head, err)
		}
	})
}
