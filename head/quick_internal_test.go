package head

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/asn1"
	"math/big"
	"reflect"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

const plainSTH = `{"sth_version": 0, "tree_size":12,"timestamp":34,"sha256_root_hash":"AAEC","tree_head_signature":"BAMAAQ==",` +
	`"log_id":"AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="}`

func FuzzAPlainSTHIsWhatPackageJSONReads(f *testing.F) {
	if _, ok := parsePlainSTH([]byte(plainSTH)); !ok {
		f.Fatal("the usual spelling is not plain")
	}
	for _, change := range [][2]string{
		{"", ""}, {":12", ":012"}, {":12", ":-12"}, {":12", ":1e1"}, {":12", `:"12"`}, {":12", ":12,"}, {":12", `:12,"tree_size":13`}, {":12", `:12,"Tree_size":13`},
		{"AAEC", "AA\nEC"}, {"AAEC", `AA\nEC`}, {"AAEC", ""}, {"AQAA", "AAAA"}, {"AQAA", ""}, {`"timestamp":34,`, ""}, {`"tree_size":12,`, ""}, {" ", "\v"}, {"}", "}}"},
	} {
		f.Add([]byte(strings.Replace(plainSTH, change[0], change[1], 1)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, ok := parsePlainSTH(data)
		if want, err := parseSTH(data, MaxRawSize); ok && (err != nil || !reflect.DeepEqual(got, want)) {
			t.Errorf("got %+v, want %+v, %v", got, want, err)
		}
	})
}

// Reopen takes a signature whose canonical form was verified, so no other may have that form.
func FuzzACanonicalSignatureIsWhatPackageASN1Writes(f *testing.F) {
	type pair struct{ R, S *big.Int }
	curves := []elliptic.Curve{elliptic.P256(), elliptic.P384(), elliptic.P521()}
	for i, curve := range curves {
		n := curve.Params().N
		high := new(big.Int).Sub(n, big.NewInt(200))
		for _, s := range []*big.Int{big.NewInt(200), high, new(big.Int).Rsh(n, 1), new(big.Int).Add(n, big.NewInt(200)), n, new(big.Int).Neg(high)} {
			sig := must.Get(asn1.Marshal(pair{high, s}))
			f.Add(uint8(i), sig)
			f.Add(uint8(i), append(sig, 0))
		}
	}
	f.Fuzz(func(t *testing.T, i uint8, sig []byte) {
		curve := curves[int(i)%len(curves)]
		got, ok := ecdsaScheme{key: &ecdsa.PublicKey{Curve: curve}}.canonical(sig)
		var p pair
		n, want := curve.Params().N, sig
		if _, err := asn1.Unmarshal(sig, &p); err != nil || !bytes.Equal(must.Get(asn1.Marshal(p)), sig) || p.S.Sign() <= 0 || p.S.Cmp(n) >= 0 {
			if _, err := asn1.Unmarshal(got, new(pair)); ok && err == nil && !bytes.Equal(got, sig) {
				t.Errorf("the invalid %x becomes %x", sig, got)
			}
			return
		}
		if flipped := new(big.Int).Sub(n, p.S); flipped.Cmp(p.S) < 0 {
			want = must.Get(asn1.Marshal(pair{p.R, flipped}))
		}
		if p.R.Cmp(n) < 0 && p.R.Sign() > 0 && (!ok || !bytes.Equal(got, want)) {
			t.Errorf("%x becomes %x, %t, want %x", sig, got, ok, want)
		}
	})
}
