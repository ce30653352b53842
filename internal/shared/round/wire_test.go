package round

import (
	"context"
	"crypto/ed25519"
	"testing"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
)

func TestARelayPassesOnNoQuestionWithAFalseSignature(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network, passedOn := hosttest.New(t, 3, 1), 0
		network.Start("auditor-0", func(env host.Env) func(context.Context) {
			Method.Handle(env.Mux, func(context.Context, string, Question) (Answer, error) { passedOn++; return Answer{}, nil })
			return nil
		})
		network.Start("relay-0", func(env host.Env) func(context.Context) {
			NewFollower(env, nil, func() (auditors, relays []string) { return []string{"auditor-0"}, nil })
			return nil
		})
		asker := network.Start("relay-1", func(host.Env) func(context.Context) { return nil })
		q := Question{Relay: "relay-1", Serial: 1, Signature: make([]byte, 1<<20)}
		if _, err := Method.Call(t.Context(), asker.Net, "relay-0", q); err == nil || passedOn > 0 {
			t.Errorf("a megabyte in the signature's place was passed on %d times: %v", passedOn, err)
		}
		q.Signature = ed25519.Sign(asker.Key, q.message())
		if _, err := Method.Call(t.Context(), asker.Net, "relay-0", q); err != nil {
			t.Errorf("a signed question fails: %v", err)
		}
	})
}
