package client_test

import (
	"errors"
	"testing"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestARelayThatAcknowledgesAndDropsCostsNoRound(t *testing.T) {
	net := network{"liar": saying(api.Durable), "honest": honestRelay()}
	c := open(t, config(net.relays("liar", "honest"), ""), victim)
	must.Get(c.Pollinate(t.Context()))
	var symptom error
	if len(net["honest"].got) == 0 {
		symptom = errors.New("after a whole round the fork is at no honest relay")
	}
	knownbug.Expect(t, "K66", symptom)
	if must.Get(c.Pollinate(t.Context())); len(net["honest"].got) == 0 {
		t.Error("the next round did not make up for it")
	}
}
