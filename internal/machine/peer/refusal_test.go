package peer_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

const errFull peer.Code = "no room"

func TestOnlyACodeSurvivesTheWayOnEitherNetwork(t *testing.T) {
	n, mux := newTrio(t), &peer.Mux{}
	var memory peertest.Network
	b := memory.Join("b", mux, &peer.Bans{})
	echo.Handle(mux, func(ctx context.Context, _, wish string) (string, error) {
		switch wish {
		case "a wrapped code":
			return "", fmt.Errorf("storing: %w", errFull)
		case "a code's words":
			return "", errors.New(errFull.Error())
		case "another's refusal":
			return echo.Call(ctx, b, "b", "a wrapped code")
		case "a long error":
			return "", fmt.Errorf("%s: %w", strings.Repeat("x", peer.MaxMessage), errFull)
		case "a long reply":
			return strings.Repeat("x", peer.MaxMessage), nil
		}
		return "", context.Canceled
	})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = n.caller("b").Serve(t.Context(), n.listeners["b"], mux) })
	overTLS, inMemory := n.caller("a"), memory.Join("a", &peer.Mux{}, &peer.Bans{})

	for _, c := range []struct {
		method  string
		request any
		want    error
	}{
		{string(echo), "a wrapped code", errFull},
		{string(echo), "a code's words", nil},
		{string(echo), "another's refusal", nil},
		{string(echo), "a long error", errFull},
		{string(echo), "a long reply", peer.ErrReplyTooLarge},
		{string(echo), "an ended context", nil},
		{string(echo), 7, peer.ErrMalformed},
		{"test.unheard-of", "", peer.ErrUnknownMethod},
	} {
		_, actual := overTLS.Call(t.Context(), "b", c.method, peer.Encode(c.request))
		_, simulated := inMemory.Call(t.Context(), "b", c.method, peer.Encode(c.request))
		if fmt.Sprint(actual) != fmt.Sprint(simulated) {
			t.Errorf("%v: over TLS %v, in memory %v", c.request, actual, simulated)
		}
		for _, err := range []error{actual, simulated} {
			if !errors.Is(err, peer.ErrRefused) {
				t.Errorf("%v: no refusal: %v", c.request, err)
			}
			for _, kind := range []error{errFull, peer.ErrReplyTooLarge, peer.ErrMalformed, peer.ErrUnknownMethod, context.Canceled} {
				if errors.Is(err, kind) != errors.Is(c.want, kind) {
					t.Errorf("%v: got %v, which is wrong about %q", c.request, err, kind)
				}
			}
		}
	}
}

func TestUnknownFieldsArePassedOver(t *testing.T) {
	type today struct{ Size int }
	type later struct {
		Added []string
		Size  int
	}
	mux := &peer.Mux{}
	peer.Method[today, today]("test.double").Handle(mux, func(_ context.Context, _ string, m today) (today, error) { return today{2 * m.Size}, nil })
	a := new(peertest.Network).Join("a", mux, &peer.Bans{})
	if got, err := peer.Method[later, later]("test.double").Call(t.Context(), a, "a", later{[]string{"new"}, 4}); err != nil || got.Size != 8 || got.Added != nil {
		t.Errorf("got %v, %v", got, err)
	}
}
