package cli

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestKeygenTakesOnlyACertificateForItsURL(t *testing.T) {
	server := httptest.NewTLSServer(nil) // Only its certificate is used, which is for example.com.
	server.Close()
	cert := scratchFile(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	key := scratchFile(t, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey))}))
	dir, keeper := t.TempDir(), directory.FormatKey(nodedir.Public(nodedir.NewKey()))
	keygen := func(status int, says, url, key string) {
		t.Helper()
		expectRun(t, "", status, says, "keygen", dir, "--name", "acme", "--role", "relay", "--addr", "127.0.0.1:7001", "--keeper", keeper,
			"--url", url, "--tls-cert", cert, "--tls-key", key)
	}
	keygen(1, "begins with https://", "http://example.com", key)
	keygen(1, "not other.example", "https://other.example", key)
	keygen(1, "rather than a key", "https://example.com", cert)
	keygen(0, "[[node]]", "https://example.com:8443", key)
	if got := must.Get(nodedir.LoadConfig(dir)); got.Listen != ":8443" || got.TLSCert != cert || got.TLSKey != key {
		t.Errorf("got %+v", got)
	}
}
