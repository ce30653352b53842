package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestForksWithOutsizedHeadsReachEveryNodeAndOutliveItsDisk(t *testing.T) {
	t.Parallel()
	// JSON doubles a quote, and may spell "<" with six bytes.
	fill := func(c string) string { return strings.Repeat(c, head.MaxLongSize-250) + "\n" }
	forks := []struct{ origin, size, mine, theirs string }{
		{"quotes.example", "42", fill(`"`), ""},
		{"brackets.example", "42", fill("<"), fill("<")},
		{"huge.example", "4611686018427387904", "", ""},
		{"largest.example", "18446744073709551615", "", ""},
	}
	var logs []head.LogConfig
	for _, fork := range forks {
		logs = append(logs, headtest.NewSigner(fork.origin).Config())
	}
	w := worldOf(t, 3, 2, nil, logs...)
	report := func(origin, size string, extensions ...string) (string, error) {
		for i, extension := range extensions {
			text := fmt.Sprintf("%s\n%s\n%s\n%s", origin, size, head.Hash{byte(i)}, extension)
			must.Do(os.WriteFile(filepath.Join(w.dir, fmt.Sprint("head", i)), headtest.NewSigner(origin).SignText(text), 0o600))
		}
		if output, err := w.command(nil, "judge", "--logs", "logs.toml", "--out", "fork.json", "head0", "head1"); err != nil || !strings.Contains(output, "differ at size "+size) {
			t.Fatalf("judging %s: %v\n%s", origin, err, output)
		}
		defer os.Remove(filepath.Join(w.dir, "fork.json"))
		return w.command(nil, "report", "--auditor", w.Auditors[0].URL, "fork.json")
	}
	if output, err := report(forks[0].origin, "42", fill(`"`), fill(`"`)); err == nil || !strings.Contains(output, "too large") {
		t.Errorf("evidence that no node could pass on: %v\n%s", err, output)
	}
	for _, fork := range append(forks, forks[0]) {
		if output, err := report(fork.origin, fork.size, fork.mine, fork.theirs); err != nil {
			t.Fatalf("reporting %s: %v\n%s", fork.origin, err, output)
		}
	}
	proven := func(node *localnet.Node, query string) (origins []string) {
		var page api.Forks
		_ = json.Unmarshal(w.body(node, "/v1/forks?"+query), &page) // A node that is starting has no page.
		for _, piece := range page.Forks {
			origins = append(origins, must.Get(evidence.Parse(w.Directory.Logs(), piece)).Origin())
		}
		return origins
	}
	everywhere := func() {
		for _, node := range w.Nodes() {
			for _, fork := range forks {
				w.await(node.Name+" has one piece against "+fork.origin, func() bool { return len(proven(node, "origin="+fork.origin)) == 1 })
			}
		}
	}
	everywhere()
	if news := strings.Join(proven(w.Relays[0], "brief=1"), " "); news != "huge.example largest.example" && news != "largest.example huge.example" {
		t.Errorf("clients are sent the evidence against %q", news)
	}
	if page := string(w.body(w.Auditors[1], "/")); !strings.Contains(page, "18,446,744,073,709,551,615") || len(page) > 1<<20 {
		t.Errorf("the status page has %d bytes, or lacks the largest size", len(page))
	}

	for _, node := range w.Nodes() {
		node.Kill()
	}
	for _, node := range append([]*localnet.Node{w.Relays[0]}, w.Auditors...) {
		wipe(node)
	}
	w.restart(w.Nodes()...)
	everywhere()
}
