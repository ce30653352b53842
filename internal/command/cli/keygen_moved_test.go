package cli

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestACertificateInANodesFolderMovesWithIt(t *testing.T) {
	server := httptest.NewTLSServer(nil) // Only its certificate is used, which is for 127.0.0.1.
	server.Close()
	dir, moved := t.TempDir(), filepath.Join(t.TempDir(), "acme")
	cert, key := filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
	private := must.Get(x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey))
	must.Do(os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	must.Do(os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
	expectRun(t, "", 0, "[[node]]", "keygen", dir, "--name", "acme", "--role", "relay", "--addr", "127.0.0.1:7001",
		"--keeper", directory.FormatKey(nodedir.Public(nodedir.NewKey())), "--url", "https://127.0.0.1:8443", "--tls-cert", cert, "--tls-key", key)
	must.Do(os.Rename(dir, moved))

	got := must.Get(nodedir.LoadConfig(moved))
	if _, err := tls.LoadX509KeyPair(filepath.Join(moved, got.TLSCert), filepath.Join(moved, got.TLSKey)); err != nil {
		t.Error(err)
	}
}
