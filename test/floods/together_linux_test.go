package floods

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

// Twelve addresses make no crowd, so their replays stay in the pool, and their tickets wait.
func TestFloodsTogetherDoNotFillARelay(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1, without the race detector, to flood a real relay")
	}
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_000})
	server := httptest.NewServer(log)
	t.Cleanup(server.Close)
	t.Setenv("GOMAXPROCS", "1")
	logs := []head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: server.URL + "/", HeadsPerHour: 100_000}}
	relay := harness.Start(t, localnet.Config{Relays: 3, Auditors: 1, Logs: logs}).Relays[0]
	together := func(floods ...flood) {
		ctx, stop := context.WithTimeout(t.Context(), 2*floodTime)
		defer stop()
		var flooding sync.WaitGroup
		for _, f := range floods {
			flooding.Go(func() { f.run(ctx, strings.TrimPrefix(relay.URL, "http://")) })
		}
		flooding.Wait()
		peak := must.Get(must.Get(procfs.NewProc(relay.Pid())).NewStatus()).VmHWM
		if t.Logf("%d floods: peak %d MiB", len(floods), peak>>20); peak > memoryCap {
			t.Fatal("the floods took the relay past its memory")
		}
	}

	old, long := string(log.Sign(5).Note), string(log.Sign(6, strings.Repeat("x", 7000)).Note)
	var replays []flood
	for _, body := range []string{strings.Repeat(old, api.MaxHeads), strings.Repeat(long, 16)} {
		replays = append(replays, flood{"replays", 12, 12, post(api.PollinatePath+"?pollen=1", len(body), body), true})
	}
	together(replays...)

	upload := strings.Repeat("x", 600<<10)
	held := func(fields string) string {
		return fmt.Sprintf("GET /readyz HTTP/1.1\r\nHost: relay\r\n\r\nPOST %s HTTP/1.1\r\nHost: relay\r\nContent-Length: 9000\r\n%s\r\n%s", api.PollinatePath, fields, upload[:3000])
	}
	together(append(replays,
		flood{"hand-ins held open", 12, 60, post(api.PollinatePath, api.MaxBody, upload), false},
		flood{"directories held open", 12, 60, post("/v1/directory", api.MaxBody, upload), false},
		flood{"a long field held open", 12, 1500, held("X-Forwarded-For: " + upload[:7000] + "\r\n"), false},
		flood{"many fields held open", 12, 1500, held(strings.Repeat("a:b\r\n", 1500)), false},
	)...)
	harness.Await(t, "the relay answers again", func() bool {
		status, _ := harness.Do(http.DefaultClient, must.Get(http.NewRequest(http.MethodGet, relay.URL+api.PollenPath, nil)))
		return status == http.StatusOK
	})
}
