// Package browser opens a real auditor's status page in headless Chromium.
//
// With TREEPOLLEN_SCREENSHOTS set to a folder, it saves what it saw there.
package browser

import (
	"context"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/cli"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/localnet"
	"keelstone.example/treepollen/internal/must"
	"keelstone.example/treepollen/internal/simlog"
)

// asProgram makes the test binary act as treepollen.
const asProgram = "TREEPOLLEN_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	must.Do(os.Setenv(asProgram, "1"))
	os.Exit(m.Run())
}

const (
	hostileOrigin = `evil.example/"'><script>document.title='taken'</script><img src=x onerror=alert(1)></svg>&amp;{{.}} $(id)`
	hostileLine   = `</pre></details><style>body{display:none}</style><iframe src=//127.0.0.1:1/></iframe><a href="javascript:alert(1)">`
	// reversedLine would show as "this log is honest" if the browser obeyed it.
	reversedLine = "\u202etsenoh si gol siht"
)

// startNetwork returns an auditor that knows a forked log with hostile text, a
// log that tags, an honest one, and a dead relay.
func startNetwork(t *testing.T, longLine string) *localnet.Node {
	evil := simlog.New(simlog.Config{Origin: hostileOrigin, Size: 1_000_000_100})
	tagger := simlog.New(simlog.Config{Origin: "example.com/tagger", Size: 5000, Timestamped: true})
	honest := simlog.New(simlog.Config{Origin: "example.com/honest", Size: 300})
	var configs []head.LogConfig
	for _, log := range []*simlog.Log{evil, tagger, honest} {
		server := httptest.NewServer(log)
		t.Cleanup(server.Close)
		configs = append(configs, head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: server.URL + "/", HeadsPerHour: 10})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	network := must.Get(localnet.Start(ctx, localnet.Config{
		Binary: must.Get(os.Executable()), Dir: t.TempDir(), Relays: 4, Auditors: 1, Logs: configs,
		Timing: directory.Timing{Tick: 250 * time.Millisecond, Poll: 500 * time.Millisecond, Grace: time.Second},
	}))
	t.Cleanup(network.Stop)

	heads := [][]byte{
		evil.Fork("victim", 1_000_000_000).Sign(1_000_000_050, hostileLine, reversedLine, longLine).Note,
		evil.SignRoot(2_000_000_000, head.Hash{1}, time.Now()).Note,
	}
	for i := range int64(15) {
		heads = append(heads, tagger.Tag(simlog.TagTimestamp, tagger.Head(), i+1).Note)
	}
	auditor := network.Auditors[0]
	var status api.Status
	await := func(holds func() bool) {
		for client := 0; auditor.Get(ctx, "/v1/status", &status) != nil || !holds(); client++ {
			// Refusals do not matter: the status says when enough has arrived.
			_, _ = network.As(client, network.Relays[0]).Submit(ctx, heads)
			if !clock.Sleep(ctx, 10*time.Millisecond) {
				t.Fatalf("the auditor never got past %+v", status)
			}
		}
	}
	await(func() bool {
		return status.Logs[0].Forks == 1 && status.Logs[0].Unresolved == 1 && status.Logs[1].OverBudget
	})
	dead := network.Relays[3]
	dead.Kill()
	await(func() bool {
		for _, peer := range status.Peers {
			if peer.Connected == (peer.Name == dead.Name) {
				return false
			}
		}
		return true
	})
	return auditor
}
