package main

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"keelstone.example/treepollen/head"
)

// The blind first hop seals each head to its exit, so that a carrier learns nothing from it. It
// is not in the product: the carrier would pass on heads that it cannot verify or put in their
// turn, and sealing costs the busiest relay much of its core. See journal/mix-blind-hop.md.

// padding hides which log a head is of, unless it is unusually long.
const padding = 512

var (
	sealInfo   = []byte("treepollen blind hop 1")
	errPadding = errors.New("the sealed head has a bad length")
)

// envelope has heads for one exit under one key. The linkage that the study finds needs an
// envelope for each head: an exit that finds a marked head in one knows the relay of the rest.
type envelope struct {
	key   []byte
	heads [][]byte
}

func seal(exit hpke.PublicKey, heads []head.Head) (e envelope, err error) {
	key, sender, err := hpke.NewSender(exit, hpke.HKDFSHA256(), hpke.AES128GCM(), sealInfo)
	if err != nil {
		return e, err
	}
	e.key = key
	for _, h := range heads {
		plain := append(binary.BigEndian.AppendUint16(nil, uint16(len(h.Bytes()))), h.Bytes()...)
		sealed, err := sender.Seal(nil, append(plain, make([]byte, -len(plain)&(padding-1))...))
		if err != nil {
			return e, err
		}
		e.heads = append(e.heads, sealed)
	}
	return e, nil
}

func (e envelope) open(exit hpke.PrivateKey) (checkpoints [][]byte, err error) {
	recipient, err := hpke.NewRecipient(e.key, exit, hpke.HKDFSHA256(), hpke.AES128GCM(), sealInfo)
	if err != nil {
		return nil, err
	}
	for _, sealed := range e.heads {
		plain, err := recipient.Open(nil, sealed)
		if err != nil {
			return nil, err
		}
		if len(plain) < 2 || int(binary.BigEndian.Uint16(plain)) > len(plain)-2 {
			return nil, errPadding
		}
		checkpoints = append(checkpoints, plain[2:][:binary.BigEndian.Uint16(plain)])
	}
	return checkpoints, nil
}

func newExitKey() (hpke.PrivateKey, error) {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return hpke.NewDHKEMPrivateKey(key)
}

const timedHeads = 101

// timeBlindHop prints what sealing would cost a relay, beside the check that a carrier is spared.
func timeBlindHop(out io.Writer, heads *stock, relays int) error {
	key, err := newExitKey()
	if err != nil {
		return err
	}
	var one envelope
	many := heads.heads[:timedHeads]
	sealOne := fastest(func() { one, err = seal(key.PublicKey(), many[:1]) })
	sealMore := (fastest(func() { _, _ = seal(key.PublicKey(), many) }) - sealOne) / (timedHeads - 1)
	openOne := fastest(func() { _, _ = one.open(key) })
	verify := fastest(func() { _, _ = heads.logs.Open(many[0].Bytes()) })
	fmt.Fprintf(out, "seal a head %v, each more for that exit %v, open one %v, verify one %v\n", sealOne, sealMore, openOne, verify)
	for _, load := range []struct{ heads, rounds float64 }{{4000, 1}, {40_000, 4}} {
		keys := load.rounds * float64(relays) * (1 - math.Exp(-load.heads/load.rounds/float64(relays)))
		fmt.Fprintf(out, "%.0f heads/s in %.0f rounds/s: %.0f%% of a core with a key for each head, %.0f%% with one for each exit and round\n",
			load.heads, load.rounds, 100*load.heads*sealOne.Seconds(), 100*(keys*sealOne.Seconds()+(load.heads-keys)*sealMore.Seconds()))
	}
	return err
}

// fastest is the time of one call in the best of many short runs, which a busy machine disturbs least.
func fastest(call func()) time.Duration {
	best := time.Hour
	for range 100 {
		began := time.Now()
		for range 10 {
			call()
		}
		best = min(best, time.Since(began)/10)
	}
	return best
}
