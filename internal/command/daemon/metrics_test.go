package daemon

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

func metricNames(text string) []string {
	names := regexp.MustCompile(`\b(treepollen|process|go)_[a-z_]+`).FindAllString(text, -1)
	slices.Sort(names)
	return slices.Compact(names)
}

func TestRulesAndManualNameTheRealMetrics(t *testing.T) {
	t.Parallel()
	relay, auditor := newNetwork(t)
	relay.edit(`tls_cert = ""`, `tls_cert = "tls.crt"`)
	relay.edit(`tls_key = ""`, `tls_key = "tls.key"`)
	trusting := relay.newCertificate()
	auditor.edit("alert_command = []", `alert_command = ["true"]`)
	var scraped string
	for _, n := range []testNode{relay, auditor} {
		n.start()
		get(strings.Replace(relay.URL, "http", "https", 1)+"/v1/status", trusting) // It adds metrics as it starts to serve.
		_, body := get(n.Metrics, nil)
		scraped += body
	}
	served := metricNames(scraped)
	for _, file := range []string{"contrib/prometheus-rules.yml", "contrib/grafana-dashboard.json", "docs/metrics.md"} {
		for _, name := range metricNames(string(must.Get(os.ReadFile("../../../" + file)))) {
			if !slices.Contains(served, name) {
				t.Errorf("%s names %s, which no node serves", file, name)
			}
		}
	}
	for _, name := range served {
		if !strings.HasPrefix(name, "treepollen_") {
			continue
		}
		if family := name[:strings.LastIndex(name, "_")]; strings.Contains(scraped, "# TYPE "+family+" histogram\n") {
			name = family // Its buckets, sum and count share one explanation.
		}
		if !regexp.MustCompile(`# HELP ` + name + ` \S.+\.\n`).MatchString(scraped) {
			t.Errorf("%s does not explain itself", name)
		}
	}
}

func TestTheDashboardsQueriesParse(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on the PATH")
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must.Do(json.Unmarshal(must.Get(os.ReadFile("../../../contrib/grafana-dashboard.json")), &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel, expr: %q}\n", strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	file := filepath.Join(t.TempDir(), "rules.yml")
	must.Do(os.WriteFile(file, []byte(rules), 0o600))
	if output, err := exec.Command("promtool", "check", "rules", "--lint=none", file).CombinedOutput(); err != nil || len(dashboard.Panels) == 0 {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestARelayWithNoCrowdSaysSo(t *testing.T) {
	t.Parallel()
	relay, _ := newNetwork(t)
	relay.start()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		_, body := get(relay.Metrics, nil)
		_, rest, _ := strings.Cut(body, "\ntreepollen_mix_seconds_since_crowd ")
		seconds := must.Get(strconv.ParseFloat(strings.Fields(rest)[0], 64))
		if seconds >= 1 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the count stays at %v", seconds)
		}
	}
}

func TestRulesFire(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on the PATH")
	}
	if output, err := exec.Command("promtool", "test", "rules", "testdata/rules.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
