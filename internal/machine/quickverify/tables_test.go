package quickverify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"filippo.io/edwards25519"
	"fmt"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"math/rand/v2"
	"testing"
	"time"
)

type tbl struct {
	w uint
	p []curve.EdwardsPoint
}

func nt(pt *curve.EdwardsPoint, w uint) *tbl {
	n := int(scalar.ToRadix2wSizeHint(w))
	h := 1 << (w - 1)
	t := &tbl{w, make([]curve.EdwardsPoint, n*h)}
	u := *pt
	for i := range n {
		row := t.p[i*h:][:h]
		row[0] = u
		for d := 1; d < h; d++ {
			row[d].Add(&row[d-1], &u)
		}
		u.Add(&row[h-1], &row[h-1])
	}
	return t
}
func (t *tbl) add(sum *curve.EdwardsPoint, s *scalar.Scalar) {
	for i, d := range s.ToRadix2w(t.w) {
		if d > 0 {
			sum.Add(sum, &t.p[i<<(t.w-1)+int(d)-1])
		} else if d < 0 {
			sum.Sub(sum, &t.p[i<<(t.w-1)-int(d)-1])
		}
	}
}
func mk(wk, wb uint) func(ed25519.PublicKey) func(m, s []byte) bool {
	base := nt(curve.ED25519_BASEPOINT_POINT, wb)
	return func(public ed25519.PublicKey) func(m, s []byte) bool {
		var key curve.EdwardsPoint
		key.UnmarshalBinary(public)
		mk := nt(key.Neg(&key), wk)
		return func(message, sig []byte) bool {
			var s, k scalar.Scalar
			s.SetCanonicalBytes(sig[32:])
			c := sha512.New()
			c.Write(sig[:32])
			c.Write(public)
			c.Write(message)
			k.SetBytesModOrderWide(c.Sum(make([]byte, 0, 64)))
			var sum curve.EdwardsPoint
			sum.Identity()
			base.add(&sum, &s)
			mk.add(&sum, &k)
			var r curve.CompressedEdwardsY
			r.SetEdwardsPoint(&sum)
			return bytes.Equal(r[:], sig[:32])
		}
	}
}

// TestTimeTables compares the tables, with warm caches and after 2 MiB of other work.
func TestTimeTables(t *testing.T) {
	type c struct {
		k    int
		m, s []byte
	}
	var cs []c
	var ks []ed25519.PublicKey
	var ps []ed25519.PrivateKey
	for range 6 {
		a, b, _ := ed25519.GenerateKey(nil)
		ks = append(ks, a)
		ps = append(ps, b)
	}
	for i := range 2000 {
		k := rand.IntN(6)
		m := []byte(fmt.Sprint(i))
		cs = append(cs, c{k, m, ed25519.Sign(ps[k], m)})
	}
	junk := make([]byte, 64<<20)
	at := 0
	for range 3 {
		for _, v := range []struct {
			n string
			f func(ed25519.PublicKey) func(m, s []byte) bool
		}{{"old", Ed25519}, {"lib6/8", mk(6, 8)}, {"5/8", own(5, 8)}, {"6/6", own(6, 6)}, {"6/8", own(6, 8)}, {"8/8", own(8, 8)}} {
			var vs []func(m, s []byte) bool
			for _, k := range ks {
				vs = append(vs, v.f(k))
			}
			var out []time.Duration
			for _, thrash := range []int{0, 2 << 20} {
				var tot time.Duration
				for i, c := range cs {
					if i%4 == 0 {
						for j := 0; j < thrash; j += 64 {
							junk[at]++
							at = (at + 64) % len(junk)
						}
					}
					t0 := time.Now()
					if !vs[c.k](c.m, c.s) {
						t.Fatal("bad")
					}
					tot += min(time.Since(t0), 100*time.Microsecond)
				}
				out = append(out, tot/2000)
			}
			t.Log(v.n, out)
		}
	}
}

func own(wk, wb int) func(ed25519.PublicKey) func(m, s []byte) bool {
	base := newTable(edwards25519.NewGeneratorPoint(), wb)
	return func(public ed25519.PublicKey) func(m, s []byte) bool {
		key, _ := new(edwards25519.Point).SetBytes(public)
		mk := newTable(key.Negate(key), wk)
		return func(message, sig []byte) bool {
			var s, k edwards25519.Scalar
			s.SetCanonicalBytes(sig[32:])
			c := sha512.New()
			c.Write(sig[:32])
			c.Write(public)
			c.Write(message)
			k.SetUniformBytes(c.Sum(make([]byte, 0, 64)))
			var r sum
			r.y.One()
			r.z.One()
			r.addTimes(base, &s)
			r.addTimes(mk, &k)
			return r.encode() == [32]byte(sig)
		}
	}
}
