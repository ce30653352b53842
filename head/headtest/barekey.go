package headtest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"strings"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

// RekorKey signs checkpoints as either version of Rekor does.
type RekorKey struct {
	crypto.Signer
	hash crypto.Hash
}

// RekorKeys returns a key of each algorithm, by name.
var RekorKeys = sync.OnceValue(func() map[string]RekorKey {
	_, edwards, _ := ed25519.GenerateKey(nil)
	return map[string]RekorKey{
		"Ed25519": {edwards, 0},
		"P-256":   {must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), crypto.SHA256},
		"P-384":   {must.Get(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)), crypto.SHA384},
		"P-521":   {must.Get(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)), crypto.SHA512},
		"RSA":     {must.Get(rsa.GenerateKey(rand.Reader, 2048)), crypto.SHA256},
	}
})

// DER returns the public key.
func (k RekorKey) DER() []byte { return must.Get(x509.MarshalPKIXPublicKey(k.Public())) }

// Checkpoint signs as version 1 if the origin has a tree ID, and else as version 2.
func (k RekorKey) Checkpoint(origin string, tree head.Tree) string {
	name, _, isV1 := strings.Cut(origin, " - ")
	identity := k.DER()
	if public, ok := k.Public().(ed25519.PublicKey); ok && !isV1 {
		identity = append([]byte(name+"\n\x01"), public...)
	} else if _, ok := k.Public().(*rsa.PublicKey); ok && !isV1 {
		identity = append([]byte(name+"\n\xffPKIX-RSA-PKCS#1v1.5"), identity...)
	}
	id, text := sha256.Sum256(identity), fmt.Sprintf("%s\n%d\n%s\n", origin, tree.N, tree.Hash)
	signature := must.Get(crypto.SignMessage(k.Signer, rand.Reader, []byte(text), k.hash))
	return fmt.Sprintf("%s\n— %s %s\n", text, name, base64.StdEncoding.EncodeToString(append(id[:4], signature...)))
}
