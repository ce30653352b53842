package peertest

import (
	"math"
	"reflect"
	"testing"

	"keelstone.example/treepollen/internal/machine/peer"
)

// The largest network for which every message must fit. A Checkpoint has room for an RSA signature, and a Name for any node's.
const (
	Logs, Relays, Auditors = 1000, 1000, 200
	Checkpoint, Name       = 1 << 10, 63
)

// Carries fails the test unless a request and a reply of a method would both arrive.
func Carries[Request, Reply any](tb testing.TB, method peer.Method[Request, Reply], request Request, reply Reply) {
	tb.Helper()
	if size := len(peer.Encode(request)); peer.IsQuick(string(method)) && size > peer.MaxQuickRequest {
		tb.Errorf("%s: a quick request has %d bytes", method, size)
	}
	Arrives(tb, request)
	Arrives(tb, reply)
}

// Arrives fails the test unless a peer could read a message: as it is, since a short one may have fewer elements,
// and with each number at its longest. It changes the message.
func Arrives[Message any](tb testing.TB, message Message) {
	tb.Helper()
	for range 2 {
		encoded := peer.Encode(message)
		if _, err := peer.Parse[Message](encoded); err != nil || len(encoded) > peer.MaxMessage {
			tb.Errorf("a %T of %d bytes does not arrive: %v", message, len(encoded), err)
		}
		widen(reflect.ValueOf(&message).Elem())
	}
}

func widen(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.CanInt():
		v.SetInt(math.MaxInt64 >> (64 - v.Type().Bits()))
	case v.CanUint():
		v.SetUint(math.MaxUint64 >> (64 - v.Type().Bits()))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.Pointer && !v.IsNil():
		widen(v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			widen(v.Field(i))
		}
	case (kind == reflect.Slice || kind == reflect.Array) && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			widen(v.Index(i))
		}
	}
}
