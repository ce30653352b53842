package pledge_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func TestARelayThatBoastsOfAPledgeKeepsNoLogFromBeginning(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const listAuditors peer.Method[head.LogID, []map[string]any] = "pledge.auditors"
		const getCopy peer.Method[ed25519.PublicKey, pledge.Pledge] = "pledge.copy"
		_, relays, auditor := start(t)
		book := pledge.NewBook(auditor)
		recall(t, book)
		if err := pledgeSize(t, book, 10); err != nil {
			t.Fatal(err)
		}
		listAuditors.Handle(relays[0].Mux, func(context.Context, string, head.LogID) ([]map[string]any, error) {
			return []map[string]any{{"Key": auditor.Key.Public(), "Pledged": true}}, nil
		})
		getCopy.Handle(relays[0].Mux, func(context.Context, string, ed25519.PublicKey) (pledge.Pledge, error) {
			return pledge.Pledge{}, errors.New("no")
		})
		if first, err := pledge.Survey(t.Context(), auditor, head.LogID{1}); err != nil || first.Tree.N != 0 {
			t.Errorf("got size %d, %v", first.Tree.N, err)
		}
	})
}
