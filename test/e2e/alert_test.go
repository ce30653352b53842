package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAForkAlertSurvivesAKilledAuditor(t *testing.T) {
	w := newWorld(t, 3, 1)
	auditor := w.Auditors[0]
	var refused, taken sync.Map // by kind
	var broken atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		var a alert.Alert
		if json.NewDecoder(r.Body).Decode(&a) != nil || broken.Load() {
			refused.Store(a.Kind, a)
			rw.WriteHeader(http.StatusBadGateway)
			return
		}
		taken.Store(a.Kind, a)
	}))
	defer webhook.Close()
	awaitFork := func(in *sync.Map) alert.Alert {
		var a any
		w.await("the webhook hears of the fork", func() (ok bool) { a, ok = in.Load(alert.Fork); return ok })
		return a.(alert.Alert)
	}
	restart := func() {
		auditor.Kill()
		must.Do(auditor.Start())
		must.Do(auditor.Ready(t.Context()))
	}

	if output, err := w.command(nil, "alert", "test", auditor.Dir); err == nil || !strings.Contains(output, "sets neither") {
		t.Errorf("a test alert with no sink: %v\n%s", err, output)
	}
	config := filepath.Join(auditor.Dir, nodedir.ConfigFile)
	must.Do(os.WriteFile(config, []byte(strings.NewReplacer(
		`alert_command = []`, `alert_command = ["tee", "-a", "alerts.jsonl"]`,
		`alert_webhook = ""`, `alert_webhook = `+strconv.Quote(webhook.URL),
	).Replace(string(must.Get(os.ReadFile(config))))), 0o600))
	if output, err := w.command(nil, "alert", "test", auditor.Dir); err != nil || strings.Count(output, "took the test alert") != 2 {
		t.Errorf("a test alert: %v\n%s", err, output)
	}
	broken.Store(true)
	if output, err := w.command(nil, "alert", "test", auditor.Dir); err == nil || !strings.Contains(output, "the webhook failed: it answered 502") {
		t.Errorf("a test alert to a broken webhook: %v\n%s", err, output)
	}

	restart()
	w.traffic(w.Relays...)
	w.acknowledged(w.newClient(), w.Relays[0], w.log.Fork("victim", w.log.Size()-5).Sign(w.log.Size()))
	first := awaitFork(&refused)
	auditor.Kill()
	broken.Store(false)
	restart()
	if again := awaitFork(&taken); again.ID != first.ID {
		t.Errorf("the ID was %s and is now %s", first.ID, again.ID)
	}
	if output, err := w.command(first.Evidence, "verify", "--logs", "logs.toml", "-"); err != nil {
		t.Errorf("the alert's evidence: %v\n%s", err, output)
	}
	w.await("the command hears of the fork", func() bool {
		lines := strings.Split(string(must.Get(os.ReadFile(filepath.Join(auditor.Dir, "alerts.jsonl")))), "\n")
		return slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, first.ID) })
	})
}
