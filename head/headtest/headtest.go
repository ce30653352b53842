// Package headtest signs heads for tests. Its keys follow from the origin alone,
// so they are no secret.
package headtest

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

// Signer is a log's Ed25519 key.
type Signer struct {
	config head.LogConfig
	signer note.Signer
	logs   *head.Logs
}

func seedOf(origin string) [32]byte { return sha256.Sum256([]byte("headtest\n" + origin)) }

// NewSigner returns the signer for an origin, which must be a valid key name.
func NewSigner(origin string) *Signer {
	seed := seedOf(origin)
	private, public, err := note.GenerateKey(bytes.NewReader(seed[:]), origin)
	must.Do(err)
	s := &Signer{config: head.LogConfig{Origin: origin, Key: public}}
	s.signer, err = note.NewSigner(private)
	must.Do(err)
	s.logs = Logs(s)
	return s
}

// Logs returns the set of the signers' logs.
func Logs(signers ...*Signer) *head.Logs {
	var configs []head.LogConfig
	for _, s := range signers {
		configs = append(configs, s.config)
	}
	logs, err := head.NewLogs(configs)
	must.Do(err)
	return logs
}

// Config returns the log's entry for a logs file.
func (s *Signer) Config() head.LogConfig { return s.config }

// Sign returns a signed checkpoint.
func (s *Signer) Sign(tree head.Tree, extensionLines ...string) []byte {
	text := fmt.Sprintf("%s\n%d\n%s\n", s.config.Origin, tree.N, tree.Hash)
	for _, line := range extensionLines {
		text += line + "\n"
	}
	return s.SignText(text)
}

// SignText signs any text that ends in a newline.
func (s *Signer) SignText(text string) []byte {
	signed, err := note.Sign(&note.Note{Text: text}, s.signer)
	must.Do(err)
	return signed
}

// WithHash signs a CT head anew, with the hash that has this number in TLS.
func WithHash(sth head.STH, key crypto.Signer, number byte) head.STH {
	hash := []crypto.Hash{1: crypto.MD5, crypto.SHA1, crypto.SHA224, crypto.SHA256, crypto.SHA384, crypto.SHA512}[number]
	digest := hash.New()
	digest.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{0, 1}, sth.Timestamp), sth.TreeSize))
	digest.Write(sth.Root)
	sig := must.Get(key.Sign(rand.Reader, digest.Sum(nil), hash))
	sth.Signature = append(binary.BigEndian.AppendUint16([]byte{number, sth.Signature[1]}, uint16(len(sig))), sig...)
	return sth
}

// SignAlmost returns a checkpoint whose signature is wrong only in the sign of its point R.
func (s *Signer) SignAlmost(tree head.Tree) []byte {
	signed, seed := s.Sign(tree), seedOf(s.config.Origin)
	expanded, at := sha512.Sum512(seed[:]), bytes.LastIndexByte(signed, ' ')+1
	expanded[0], expanded[31] = expanded[0]&0xf8, expanded[31]&0x3f|0x40
	secret, public := littleEndian(expanded[:32]), []byte(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
	r := slices.Clone(public) // The nonce is the secret itself.
	r[31] ^= 0x80
	digest := sha512.Sum512(slices.Concat(r, public, s.Head(tree).Text()))
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	k := littleEndian(digest[:])
	scalar := k.Mul(k, secret).Add(k, secret).Mod(k, order).FillBytes(make([]byte, 32))
	slices.Reverse(scalar)
	line := slices.Concat(binary.BigEndian.AppendUint32(nil, s.signer.KeyHash()), r, scalar)
	return append(base64.StdEncoding.AppendEncode(signed[:at], line), '\n')
}

func littleEndian(number []byte) *big.Int {
	number = slices.Clone(number)
	slices.Reverse(number)
	return new(big.Int).SetBytes(number)
}

// Head signs a checkpoint and opens it.
func (s *Signer) Head(tree head.Tree, extensionLines ...string) head.Head {
	h, err := s.logs.Open(s.Sign(tree, extensionLines...))
	must.Do(err)
	return h
}

// NewCosigner returns the cosigner with this name, and its verifier key.
func NewCosigner(name string) (*head.Cosigner, string) {
	seed := sha256.Sum256([]byte("headtest cosigner\n" + name))
	key := ed25519.NewKeyFromSeed(seed[:])
	return head.NewCosigner(name, key), head.CosignerKey(name, ed25519.PublicKey(key[ed25519.SeedSize:]))
}
