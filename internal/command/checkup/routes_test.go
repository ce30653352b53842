package checkup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestTheHandInFailsIfARouteDoesNotReachTheRelay(t *testing.T) {
	if passesWith("", nil, nil) == nil {
		t.Fatal("a healthy relay fails")
	}
	page := []byte("<!doctype html><title>The site</title>")
	if err := errors.Join(
		passesWith(api.PollinatePath, page, nil),
		passesWith(api.PollinatePath, []byte(`{"heads":[{"status":"retry"}]}`), nil),
		passesWith(api.PollinatePath, []byte(`{"heads":[{"status":"durable"}]}`), nil), // as without its query
		passesWith("/v1/forks", page, nil),
		passesWith("/v1/forks", nil, errors.New("answered 404: not a node's answer")),
		passesWith(api.CollectPath, page, nil),
		passesWith(api.CollectPath, nil, errors.New("answered 404: not a node's answer")),
	); err != nil {
		t.Error(err)
	}
}

func TestTheHandInPassesAtARelayThatReachesNoAuditor(t *testing.T) {
	if passesWith("/v1/forks", nil, errors.New("answered 503: try again: "+api.Adrift)) == nil {
		t.Error("its own answer is taken for a broken site")
	}
}

// passesWith checks a relay whose site answers one route itself. It returns an error if all is found to be well.
func passesWith(route string, answer []byte, failure error) error {
	c := &checkup{ask: func(_ context.Context, _, _, target string, _ []byte, _ ...string) ([]byte, error) {
		switch asked, _, _ := strings.Cut(target, "?"); asked {
		case route:
			return answer, failure
		case api.PollenPath:
			return headtest.NewSigner("log.example").Sign(head.Tree{N: 1}), nil
		case api.CollectPath:
			return nil, errors.New("answered 404: " + api.UnknownTicket)
		case "/v1/forks":
			return []byte(`{"forks":[]}`), nil
		default:
			return json.Marshal(api.Answer{Heads: []api.Result{{Status: api.Durable}}, Pollen: []string{"note"}, Ticket: "ticket"})
		}
	}}
	c.handIn(context.Background())
	if slices.ContainsFunc(c.findings, func(f Finding) bool { return f.Grade == Fail }) {
		return nil
	}
	return fmt.Errorf("without %s, the findings are %v", route, c.findings)
}
