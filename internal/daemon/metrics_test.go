package daemon

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/must"
)

func metricNames(text string) []string {
	names := regexp.MustCompile(`treepollen_[a-z_]+`).FindAllString(text, -1)
	slices.Sort(names)
	return slices.Compact(names)
}

func TestRulesAndManualNameTheRealMetrics(t *testing.T) {
	t.Parallel()
	relay, auditor := newNetwork(t)
	relay.edit(`tls_cert = ""`, `tls_cert = "tls.crt"`)
	relay.edit(`tls_key = ""`, `tls_key = "tls.key"`)
	relay.newCertificate()
	auditor.edit("alert_command = []", `alert_command = ["true"]`)
	var scraped string
	for _, n := range []testNode{relay, auditor} {
		n.start()
		_, body := get(n.Metrics, nil)
		scraped += body
	}
	served := metricNames(scraped)
	for _, name := range metricNames(string(must.Get(os.ReadFile("../../contrib/prometheus-rules.yml")))) {
		if !slices.Contains(served, name) {
			t.Errorf("a rule names %s, which no node serves", name)
		}
	}
	if documented := metricNames(string(must.Get(os.ReadFile("../../docs/metrics.md")))); !slices.Equal(documented, served) {
		t.Errorf("docs/metrics.md has\n%v\nbut the nodes serve\n%v", documented, served)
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
