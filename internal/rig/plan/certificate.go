package plan

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

// Certificate returns, in PEM, what every relay serves when clients come over TLS.
// All machines derive the same bytes.
func (p *Plan) Certificate() (certificate, key []byte) {
	secret := p.secret("certificate")
	secret[0] &= 0x7f // below the order of the curve
	private := must.Get(ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:]))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	for _, index := range doing(p.Machines, "relay") {
		if host := p.Machines[index].Host; net.ParseIP(host) != nil {
			template.IPAddresses = append(template.IPAddresses, net.ParseIP(host))
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	der := must.Get(x509.CreateCertificate(nil, template, template, private.Public(), private))
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(private))})
}
