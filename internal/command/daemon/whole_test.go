package daemon

import (
	"context"
	"net/http"
	"os"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestANodeWithTheShortFormSaysSoAndStartsOnceAPeerSendsTheRest(t *testing.T) {
	t.Parallel()
	relay, auditor := newNetwork(t)
	file := relay.path(nodedir.DirectoryFile)
	whole := must.Get(nodedir.ReadDirectory(file, must.Get(nodedir.Load(relay.Dir)).Config.Keeper))
	must.Do(os.WriteFile(file, whole.Short(), 0o644))
	log := must.Get(os.Create(relay.path("log")))
	defer log.Close()
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- Run(ctx, relay.Dir, Options{Log: log}) }()
	defer func() { stop(); must.Do(<-done) }()

	relay.awaitLog("asking peers")
	if code, _ := get(relay.URL+"/readyz", nil); code != http.StatusServiceUnavailable {
		t.Errorf("/readyz gives %d", code)
	}
	if _, status := get(relay.URL+"/v1/status", nil); !strings.Contains(status, "only the short form") {
		t.Errorf("the status is %s", status)
	}
	auditor.start()
	relay.awaitLog("msg=started")
	if _, served := get(relay.URL+"/v1/directory?shards=1", nil); served != string(whole.Bytes()) {
		t.Errorf("the relay runs on:\n%s", served)
	}
}
