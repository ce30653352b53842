package main

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
)

// serveTLS gives a node that has not started a P-256 certificate, which this process then trusts. Its clients resume no session.
func (n *node) serveTLS() error {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	der := must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	n.URL, n.tls = "https://"+n.addr, &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	n.tls.RootCAs.AddCert(must.Get(x509.ParseCertificate(der)))
	web.Transport = &http.Transport{TLSClientConfig: n.tls}

	configPath := filepath.Join(n.Dir, nodedir.ConfigFile)
	config, err := os.ReadFile(configPath)
	for setting, block := range map[string]*pem.Block{
		"tls_cert": {Type: "CERTIFICATE", Bytes: der}, "tls_key": {Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))},
	} {
		path := filepath.Join(n.Dir, setting+".pem")
		config = bytes.Replace(config, fmt.Appendf(nil, "\n%s = \"\"", setting), fmt.Appendf(nil, "\n%s = %q", setting, path), 1)
		err = errors.Join(err, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
	}
	return errors.Join(err, os.WriteFile(configPath, config, 0o600))
}
