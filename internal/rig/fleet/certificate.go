package fleet

import (
	"errors"
	"os"
	"path/filepath"
)

// The relays share these files, which lie beside their folders.
const certificateFile, keyFile = "tls.crt", "tls.key"

// installCertificate also has this process and its nodes trust the relays' certificate.
func installCertificate(config Config) error {
	certificate, key := config.Plan.Certificate()
	path, err := filepath.Abs(filepath.Join(config.Data, certificateFile))
	return errors.Join(err, os.MkdirAll(config.Data, 0o750), os.WriteFile(path, certificate, 0o600),
		os.WriteFile(filepath.Join(config.Data, keyFile), key, 0o600), os.Setenv("SSL_CERT_FILE", path))
}
