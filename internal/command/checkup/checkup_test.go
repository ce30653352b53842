package checkup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/api"
)

// These set-ups need a client on the internet, so no request is made: the node's own code says how each would arrive.
func TestProxySetUpsSeenFromOutside(t *testing.T) {
	const client = "198.51.100.7"
	appends := func(header string) string { return strings.TrimPrefix(header+", "+client, ", ") }
	passes := func(header string) string { return header }
	chain := func(header string) string { return appends(header) + ", 10.0.0.9" }
	for name, c := range map[string]struct {
		trusted, peer string
		proxy         func(string) string
		want          Grade
	}{
		"no proxy":                     {"10.0.0.1/32", client, passes, OK},
		"a trusted proxy":              {"10.0.0.1/32", "10.0.0.1", appends, OK},
		"two trusted proxies":          {"10.0.0.0/8", "10.0.0.1", chain, OK},
		"an untrusted proxy":           {"10.0.0.2/32", "10.0.0.1", appends, Fail},
		"an untrusted, silent proxy":   {"10.0.0.2/32", "10.0.0.1", passes, Fail},
		"a trusted, silent proxy":      {"10.0.0.1/32", "10.0.0.1", passes, Fail},
		"only the inner proxy trusted": {"10.0.0.1/32", "10.0.0.1", chain, Fail},
		"the whole world trusted":      {"0.0.0.0/0", "10.0.0.1", appends, Fail},
	} {
		arrive := func(header string) visitor.Arrival {
			var lines [][]byte
			if header = c.proxy(header); header != "" {
				lines = append(lines, []byte(header))
			}
			return visitor.ArrivalOf(visitor.Proxies{netip.MustParsePrefix(c.trusted)}.Note(t.Context(), netip.MustParseAddr(c.peer), lines))
		}
		if got, text := judgeProxy(arrive(""), arrive(visitor.Probe.String()), true); got != c.want {
			t.Errorf("%s: %s, %s", name, got, text)
		}
	}
}

func TestTheHandInFitsHoweverManyLogsThereAre(t *testing.T) {
	pollen := bytes.Repeat(headtest.NewSigner("log.example").Sign(head.Tree{N: 1}), 2*api.MaxHeads)
	c := &checkup{ask: func(_ context.Context, _, _, path string, body []byte, _ ...string) ([]byte, error) {
		switch heads := len(slices.Collect(head.Split(body))); {
		case path == api.PollenPath:
			return pollen, nil
		case path == api.CollectPath:
			return nil, errors.New(api.UnknownTicket)
		case strings.HasPrefix(path, "/v1/forks"):
			return []byte(`{"forks":[]}`), nil
		case heads == 0 || heads > api.MaxHeads:
			return nil, fmt.Errorf("%d heads", heads)
		default:
			return json.Marshal(api.Answer{Heads: slices.Repeat([]api.Result{{Status: api.Durable}}, heads), Pollen: []string{"note"}})
		}
	}}
	if c.handIn(t.Context()); c.findings[0].Grade != OK {
		t.Error(c.findings)
	}
}
