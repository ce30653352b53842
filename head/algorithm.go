package head

import (
	"cmp"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
)

const oidECDSA = "1.2.840.10045.2.1"

// unusableAlgorithms names, by object identifier, the algorithms and curves that logs are known to try.
var unusableAlgorithms = map[string]string{
	"1.2.840.10040.4.1": "DSA", "1.2.840.113549.1.1.10": "RSA-PSS", "1.2.840.113549.1.9.16.3.17": "HSS/LMS",
	"1.3.101.110": "X25519", "1.3.101.111": "X448", "1.3.101.113": "Ed448",
	"1.2.840.10045.3.1.1": "ECDSA on P-192", "1.3.132.0.33": "ECDSA on P-224", "1.3.132.0.10": "ECDSA on secp256k1",
	"1.3.36.3.3.2.8.1.1.7": "ECDSA on brainpoolP256r1", "1.2.156.10197.1.301": "SM2",
	"2.16.840.1.101.3.4.3.18": "ML-DSA-65", "2.16.840.1.101.3.4.3.19": "ML-DSA-87",
	"2.16.840.1.101.3.4.3.20": "SLH-DSA-SHA2-128s", "2.16.840.1.101.3.4.3.21": "SLH-DSA-SHA2-128f",
}

// usableAlgorithms has RSA, Ed25519, P-256, P-384, P-521 and ML-DSA-44.
var usableAlgorithms = map[string]bool{
	"1.2.840.113549.1.1.1": true, "1.3.101.112": true, "1.2.840.10045.3.1.7": true, "1.3.132.0.34": true, "1.3.132.0.35": true,
	"2.16.840.1.101.3.4.3.17": true,
}

// whyUnusable explains a DER public key that this package has no scheme for.
func whyUnusable(der []byte) error {
	var info struct {
		Algorithm pkix.AlgorithmIdentifier
		Key       asn1.BitString
	}
	_, err := asn1.Unmarshal(der, &info)
	oid := info.Algorithm.Algorithm
	if err == nil && oid.String() == oidECDSA {
		if _, err := asn1.Unmarshal(info.Algorithm.Parameters.FullBytes, &oid); err != nil {
			return unsupported("ECDSA on a curve without a name")
		}
	}
	if err != nil || usableAlgorithms[oid.String()] {
		return errors.New("not a whole DER public key")
	}
	return unsupported(cmp.Or(unusableAlgorithms[oid.String()], fmt.Sprintf("the algorithm %.60s", oid)))
}

func unsupported(algorithm string) error {
	return fmt.Errorf("%s is not supported; a key must be Ed25519, ML-DSA-44, ECDSA on P-256, P-384 or P-521, or RSA with PKCS #1 v1.5 signatures", algorithm)
}
