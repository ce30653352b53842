package quickverify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

// agree fails unless Ed25519 gives the standard library's answer, which it returns.
func agree(t *testing.T, public, message, sig []byte) bool {
	t.Helper()
	want, verify := ed25519.Verify(public, message, sig), Ed25519(public)
	if got := verify != nil && verify(message, sig); got != want {
		t.Errorf("key %x, message %x, signature %x: got %v, want %v", public, message, sig, got, want)
	}
	return want
}

// isTaken reports whether a log may have this key.
func isTaken(public []byte) bool {
	_, err := head.NewLogs([]head.LogConfig{{Origin: "log", Key: must.Get(note.NewEd25519VerifierKey("log", public))}})
	return err == nil
}

// pointOf encodes a multiple of the base point plus a point of small order.
func pointOf(factor *scalar.Scalar, torsion uint8) []byte {
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
	return must.Get(point.Add(point, curve.EIGHT_TORSION[torsion%8]).MarshalBinary())
}

// signAs signs with any encodings of the key and of R, as a log is free to do.
func signAs(public, r, message []byte, secret, nonce *scalar.Scalar) []byte {
	digest := sha512.Sum512(slices.Concat(r, public, message))
	challenge := must.Get(scalar.NewFromBytesModOrderWide(digest[:]))
	return slices.Concat(r, must.Get(scalar.New().Add(nonce, challenge.Mul(challenge, secret)).MarshalBinary()))
}

// plus adds to a little-endian number of 32 bytes.
func plus(number []byte, n *big.Int) []byte {
	reversed := slices.Clone(number)
	slices.Reverse(reversed)
	sum := new(big.Int).SetBytes(reversed)
	slices.Reverse(sum.Add(sum, n).FillBytes(reversed))
	return reversed
}

// A log can add points of small order to its key and to R. Lax verifiers accept
// every such signature, and the standard library only those in which they cancel.
func TestEd25519WithPointsOfSmallOrder(t *testing.T) {
	secret := scalar.NewFromUint64(7)
	for keyTorsion := range uint8(8) {
		if isTaken(pointOf(scalar.New(), keyTorsion)) || !isTaken(pointOf(secret, keyTorsion)) {
			t.Errorf("torsion point %d: want it refused as a key, since anyone can sign for it, and taken as part of one", keyTorsion)
		}
		public, accepted := pointOf(secret, keyTorsion), 0
		for i := range uint8(64) {
			nonce, message := scalar.NewFromUint64(uint64(i/16)), []byte{i}
			if agree(t, public, message, signAs(public, pointOf(nonce, i), message, secret, nonce)) {
				accepted++
			}
		}
		if accepted == 0 || accepted > 24 {
			t.Errorf("key with torsion point %d: accepted %d of 64, want about an eighth", keyTorsion, accepted)
		}
	}
}

func TestEd25519RefusesOtherEncodings(t *testing.T) {
	power := func(n uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), n) }
	prime := new(big.Int).Sub(power(255), big.NewInt(19))
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	secret, zero, message := scalar.NewFromUint64(7), scalar.New(), bytes.Repeat([]byte("head"), 500)
	public, identity := pointOf(secret, 0), pointOf(zero, 0)
	good := signAs(public, identity, message, secret, zero)
	if !agree(t, public, message, good) {
		t.Fatal("a good signature was refused")
	}
	bad := map[string][]byte{
		"y of R past the prime": signAs(public, plus(identity, prime), message, secret, zero),
		"R with x = -0":         signAs(public, plus(identity, power(255)), message, secret, zero),
		"s with the top bit":    slices.Concat(identity, plus(good[32:], power(255))),
		"short":                 good[:63],
		"long":                  append(slices.Clone(good), 0),
		"empty":                 nil,
	}
	for n := int64(1); n < 15; n++ {
		bad[fmt.Sprintf("s plus %d orders", n)] = slices.Concat(identity, plus(good[32:], new(big.Int).Mul(order, big.NewInt(n))))
	}
	for _, key := range [][]byte{plus(identity, prime), plus(identity, power(255)), plus(make([]byte, 32), prime)} {
		if agree(t, key, message, good); isTaken(key) {
			t.Errorf("%x, of small order, passed as a key", key)
		}
	}
	for name, sig := range bad {
		if agree(t, public, message, sig) {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAgreesOnEveryFlippedBit(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for range 2 {
		public, private, _ := ed25519.GenerateKey(random)
		all := slices.Concat(public, ed25519.Sign(private, []byte("head")), []byte("head"))
		if !agree(t, all[:32], all[96:], all[32:96]) {
			t.Fatal("a good signature was refused")
		}
		for bit := range 8 * len(all) {
			all[bit/8] ^= 1 << (bit % 8)
			agree(t, all[:32], all[96:], all[32:96])
			all[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func BenchmarkOpen(b *testing.B) {
	signer := headtest.NewSigner("log.example")
	standard, raw := headtest.Logs(signer), signer.Sign(head.Tree{N: 42})
	for name, logs := range map[string]*head.Logs{"standard": standard, "quick": standard.WithVerifier(Ed25519)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must.Get(logs.Open(raw))
			}
		})
	}
}

// FuzzEd25519 starts from signatures that may be good, since random ones never are.
func FuzzEd25519(f *testing.F) {
	f.Add([]byte("secret"), []byte("head"), uint8(0), uint8(0), []byte{})
	f.Add([]byte("secret"), []byte{}, uint8(4), uint8(4), []byte{0, 1})
	f.Fuzz(func(t *testing.T, seed, message []byte, keyTorsion, nonceTorsion uint8, flips []byte) {
		digest := sha512.Sum512(seed)
		secret, nonce := must.Get(scalar.NewFromBytesModOrder(digest[:32])), must.Get(scalar.NewFromBytesModOrder(digest[32:]))
		public := pointOf(secret, keyTorsion)
		both := slices.Concat(signAs(public, pointOf(nonce, nonceTorsion), message, secret, nonce), public)
		agree(t, public, message, both[:ed25519.SignatureSize])
		for i, flip := range flips {
			both[i%len(both)] ^= flip
		}
		agree(t, both[ed25519.SignatureSize:], message, both[:ed25519.SignatureSize])
	})
}
