// Package browser opens real nodes' pages in headless Chromium.
//
// With TREEPOLLEN_SCREENSHOTS set to a folder, it saves what it saw there.
package browser

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	hostileOrigin = `evil.example/"'><script>document.title='taken'</script><img src=x onerror=alert(1)></svg>&amp;{{.}} $(id)`
	hostileLine   = `</pre></details><style>body{display:none}</style><iframe src=//127.0.0.1:1/></iframe><a href="javascript:alert(1)">`
	// reversedLine would show as "this log is honest" if the browser obeyed it.
	reversedLine = "\u202etsenoh si gol siht"
)

// startNetwork returns a calm network, and a function that gives it a forked log with
// hostile text, a log that tags, and a dead relay. The honest log is listed first.
func startNetwork(t *testing.T, longLine string) (network *localnet.Network, spoil func()) {
	evil := simlog.New(simlog.Config{Origin: hostileOrigin, Size: 1_000_000_100})
	tagger := simlog.New(simlog.Config{Origin: "example.com/tagger", Size: 5000, Timestamped: true})
	honest := simlog.New(simlog.Config{Origin: "example.com/honest", Size: 300})
	var configs []head.LogConfig
	for _, log := range []*simlog.Log{honest, tagger, evil} {
		server := httptest.NewServer(log)
		t.Cleanup(server.Close)
		configs = append(configs, head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: server.URL + "/", HeadsPerHour: 10})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	network = harness.Start(t, localnet.Config{
		Relays: 4, Auditors: 1, Logs: configs,
		Timing: directory.Timing{Tick: 250 * time.Millisecond, Poll: 500 * time.Millisecond, Grace: time.Second},
	})

	heads := [][]byte{
		evil.Fork("victim", 1_000_000_000).Sign(1_000_000_050, hostileLine, reversedLine, longLine).Note,
		evil.SignRoot(2_000_000_000, head.Hash{1}, time.Now()).Note,
	}
	for i := range int64(15) {
		heads = append(heads, tagger.Tag(simlog.TagTimestamp, tagger.Head(), i+1).Note)
	}
	await := func(heads [][]byte, holds func(api.Status) bool) {
		var status api.Status
		for client := 0; network.Auditors[0].Get(ctx, "/v1/status", &status) != nil || !holds(status); client++ {
			// Refusals do not matter: the status says when enough has arrived.
			_, _ = network.As(client, network.Relays[0]).Submit(ctx, heads)
			if !clock.Sleep(ctx, 20*time.Millisecond) {
				t.Fatalf("the auditor never got past %+v", status)
			}
		}
	}
	await([][]byte{honest.Sign(200).Note}, func(s api.Status) bool { return s.Logs[0].FromClients > 0 })
	return network, func() {
		network.Relays[3].Kill()
		await(heads, func(s api.Status) bool {
			heard, _ := s.Heard("relay", time.Now())
			return s.Logs[2].Forks == 1 && s.Logs[2].Unresolved == 1 && s.Logs[1].OverBudget && heard == 3
		})
	}
}
