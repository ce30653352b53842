package clients

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestASignatureThatNamesNoListedKeyGetsTheOriginsName(t *testing.T) {
	const origin = head.SigsumOriginPrefix + "log"
	private, tree := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), history.Tree(5)
	bare := base64.StdEncoding.EncodeToString(must.Get(x509.MarshalPKIXPublicKey(private.Public())))
	config := head.LogConfig{Origin: origin, Key: bare}
	reader := must.Get(head.NewLogs([]head.LogConfig{config}))
	for i := range 8 { // Some of their key IDs come before the origin's.
		config.Keys = append(config.Keys, must.Get(head.VerifierKey(fmt.Sprintf("host%d.example", i), bare)))
	}
	text := fmt.Sprintf("%s\n%d\n%v\n", origin, tree.N, tree.Hash)
	signature := ed25519.Sign(private, []byte(text))
	cases := []string{
		fmt.Sprintf("size=%d\nroot_hash=%x\nsignature=%x\n", tree.N, tree.Hash[:], signature),
		text + "\n— unlisted.example " + base64.StdEncoding.EncodeToString(append([]byte("none"), signature...)) + "\n",
	}
	configs, want := []head.LogConfig{config}, string(must.Get(reader.OpenAny([]byte(cases[0]))).Bytes())
	for _, file := range cases {
		if got := must.Get(headfile.Open(must.Get(head.NewLogs(configs)), []byte(file)))[0].Bytes(); string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for _, got := range call[[]struct{ Heads []string }](t, js, "files", map[string]any{"logs": configs, "cases": cases}) {
			if strings.Join(got.Heads, "") != want {
				t.Errorf("got %q, want %q", got.Heads, want)
			}
		}
	})
}

func TestAReaderThatKnowsOnlyTheHostsNameOpensTheNetworksHead(t *testing.T) {
	const origin = head.SigsumOriginPrefix + "log"
	private, tree := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), history.Tree(5)
	bare := base64.StdEncoding.EncodeToString(must.Get(x509.MarshalPKIXPublicKey(private.Public())))
	hosts := must.Get(head.VerifierKey("host.example", bare))
	network := must.Get(head.NewLogs([]head.LogConfig{{Origin: origin, Key: hosts, Keys: []string{bare}}}))
	reader := must.Get(head.NewLogs([]head.LogConfig{{Origin: origin, Key: hosts}}))
	signature := ed25519.Sign(private, fmt.Appendf(nil, "%s\n%d\n%v\n", origin, tree.N, tree.Hash))
	polled := must.Get(network.OpenAny(fmt.Appendf(nil, "size=%d\nroot_hash=%x\nsignature=%x\n", tree.N, tree.Hash[:], signature)))
	_, err := reader.Open(polled.Bytes())
	knownbug.Expect(t, "K933", err)
}
