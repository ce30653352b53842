package quickverify

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"math/big"
	"slices"
	"testing"

	"filippo.io/nistec"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

var p256Order = elliptic.P256().Params().N

func reduced(n *big.Int) *big.Int   { return new(big.Int).Mod(n, p256Order) }
func scalarBytes(n *big.Int) []byte { return reduced(n).FillBytes(make([]byte, scalarSize)) }
func der(r, s *big.Int) []byte      { return must.Get(asn1.Marshal(struct{ R, S *big.Int }{r, s})) }

func quotient(a, b *big.Int) *big.Int {
	return reduced(new(big.Int).Mul(a, new(big.Int).ModInverse(reduced(b), p256Order)))
}

func timesBase(n *big.Int) *nistec.P256Point {
	return must.Get(nistec.NewP256Point().ScalarBaseMult(scalarBytes(n)))
}

// agreeing returns a check that fails the test unless P256 gives the standard library's answer.
func agreeing(t *testing.T, key *nistec.P256Point) func(digest, sig []byte) bool {
	public := must.Get(ecdsa.ParseUncompressedPublicKey(elliptic.P256(), key.Bytes()))
	quick := P256(public)
	return func(digest, sig []byte) bool {
		want := ecdsa.VerifyASN1(public, digest, sig)
		if quick(digest, sig) != want {
			t.Errorf("key %x, digest %x, signature %x: want %v", key.Bytes(), digest, sig, want)
		}
		return want
	}
}

// crafted is a good signature whose check computes a chosen point as ofBase G + ofKey key.
type crafted struct {
	key    *nistec.P256Point
	digest []byte
	r, s   *big.Int
}

func craft(point *nistec.P256Point, ofBase, ofKey *big.Int) (c crafted, ok bool) {
	x, err := point.BytesX()
	if c.r = reduced(new(big.Int).SetBytes(x)); err != nil || c.r.Sign() == 0 || reduced(ofKey).Sign() == 0 {
		return c, false
	}
	c.s, c.key = quotient(c.r, ofKey), nistec.NewP256Point().Add(point, timesBase(new(big.Int).Neg(ofBase)))
	c.digest = scalarBytes(new(big.Int).Mul(ofBase, c.s))
	must.Get(c.key.ScalarMult(c.key, scalarBytes(quotient(big.NewInt(1), ofKey))))
	return c, len(c.key.Bytes()) > 1
}

// pointFrom returns the first point whose x is above a number.
func pointFrom(x *big.Int) *nistec.P256Point {
	for {
		x = new(big.Int).Add(x, big.NewInt(1))
		if point, err := nistec.NewP256Point().SetBytes(append([]byte{2}, x.FillBytes(make([]byte, scalarSize))...)); err == nil {
			return point
		}
	}
}

// Small factors make the sum meet a table's entry, its opposite and infinity on the way.
func TestP256AtTheEdges(t *testing.T) {
	factors := []*big.Int{new(big.Int).Lsh(big.NewInt(1), 255), new(big.Int).Rsh(p256Order, 1)}
	for _, n := range []int64{0, 1, -1, 2, 15, 16, -16, 17} {
		factors = append(factors, big.NewInt(n))
	}
	cases := 0
	for _, point := range []*nistec.P256Point{timesBase(big.NewInt(2)), timesBase(big.NewInt(16)), pointFrom(new(big.Int)), pointFrom(p256Order)} {
		for i := range len(factors) * len(factors) {
			c, ok := craft(point, factors[i/len(factors)], factors[i%len(factors)])
			if !ok {
				continue
			}
			cases++
			verify := agreeing(t, c.key)
			if !verify(c.digest, der(c.r, c.s)) || !verify(append(c.digest, 1), der(c.r, new(big.Int).Sub(p256Order, c.s))) {
				t.Errorf("case %d was refused", cases)
			}
			if verify(c.digest, der(new(big.Int).Add(c.r, p256Order), c.s)) || verify(c.digest, der(c.r, new(big.Int).Add(c.s, p256Order))) {
				t.Errorf("case %d passed with a number above the order", cases)
			}
			verify(bytes.TrimLeft(c.digest, "\x00"), der(c.r, c.s))
			verify(p256Order.Bytes(), der(c.r, c.s))
		}
	}
	if cases < 300 {
		t.Errorf("only %d cases", cases)
	}
	if seven := big.NewInt(7); agreeing(t, timesBase(big.NewInt(-1)))(scalarBytes(seven), der(seven, seven)) {
		t.Error("a sum at infinity passed")
	}
}

func TestP256RefusesOtherEncodings(t *testing.T) {
	c, _ := craft(timesBase(big.NewInt(99)), big.NewInt(5), big.NewInt(77))
	verify, good := agreeing(t, c.key), der(c.r, c.s)
	bad := [][]byte{
		nil, append(slices.Clone(good), 0), der(new(big.Int), c.s), der(c.r, new(big.Int)), der(c.r, p256Order),
		der(c.r, new(big.Int).Neg(c.s)), der(new(big.Int).Sub(c.r, p256Order), c.s),
		slices.Concat([]byte{0x30, 0x81}, good[1:]),
		slices.Concat([]byte{0x30, 0x80}, good[2:], []byte{0, 0}),
		slices.Concat([]byte{0x30, good[1] + 1, 2, good[3] + 1, 0}, good[4:]),
		slices.Concat([]byte{0x30, good[1] + 2}, good[2:], []byte{5, 0}),
	}
	for bit := range 8 * len(good) {
		flipped := slices.Clone(good)
		flipped[bit/8] ^= 1 << (bit % 8)
		bad = append(bad, flipped, good[:bit/8])
	}
	if !verify(c.digest, good) || slices.ContainsFunc(bad, func(sig []byte) bool { return verify(c.digest, sig) }) {
		t.Error("want the one encoding taken, and no other")
	}
}

func FuzzP256(f *testing.F) {
	f.Add([]byte{2}, []byte{1}, []byte{1}, []byte{0, 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, nonce, ofBase, ofKey, flips []byte) {
		c, ok := craft(timesBase(new(big.Int).SetBytes(nonce)), new(big.Int).SetBytes(ofBase), new(big.Int).SetBytes(ofKey))
		if !ok {
			return
		}
		verify, sig := agreeing(t, c.key), der(c.r, c.s)
		if !verify(c.digest, sig) {
			t.Error("a good signature was refused")
		}
		for i, flip := range flips {
			sig[i%len(sig)] ^= flip
		}
		other := sha256.Sum256(flips)
		verify(c.digest, sig)
		verify(other[:], sig)
	})
}

func logsOf(log *simlog.Log) *head.Logs {
	return must.Get(head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key(), API: log.API()}}))
}

func TestEvidenceNeverRestsOnAnECDSAVerifier(t *testing.T) {
	gullible := func(*ecdsa.PublicKey) func(_, _ []byte) bool { return func(_, _ []byte) bool { return true } }
	for api, origin := range map[simlog.API]string{simlog.StaticCT: "ct.example", simlog.Rekor: "rekor.example - 1"} {
		log := simlog.New(simlog.Config{Origin: origin, Size: 10, API: api})
		genuine := log.Head()
		if err := must.Get(Logs(logsOf(log)).Open(genuine.Note)).Confirm(); err != nil {
			t.Errorf("%s: %v", api, err)
		}
		forged := bytes.Replace(genuine.Note, []byte(genuine.Root.String()), []byte(head.Hash{1}.String()), 1)
		if _, err := Logs(logsOf(log)).Open(forged); err == nil || must.Get(logsOf(log).WithVerifiers(nil, gullible).Open(forged)).Confirm() == nil {
			t.Errorf("%s: a forgery passed", api)
		}
	}
}

func BenchmarkOpenECDSA(b *testing.B) {
	log := simlog.New(simlog.Config{Origin: "log.example", API: simlog.StaticCT})
	var notes [1000][]byte
	for i := range notes {
		notes[i] = log.Sign(int64(i)).Note
	}
	for name, logs := range map[string]*head.Logs{"standard": logsOf(log), "quick": Logs(logsOf(log))} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				must.Get(logs.Open(notes[i%len(notes)]))
			}
		})
	}
}
