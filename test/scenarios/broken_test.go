package scenarios_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/report"
)

// A sabotage is one edit of the product's source. It exists only in the build of one test binary.
type sabotage struct {
	name     string
	breaks   string // how the verdict's name begins
	scenario string
	file     string
	old, new string
}

var sabotages = []sabotage{
	{
		"acknowledge without copies", "1.", "two-cores/tripwire", "internal/custody/custody.go",
		"func (c *Custody) Seal(", "func (c *Custody) Seal(context.Context, []head.Head) error { return nil }\nfunc (c *Custody) unused(",
	},
	{
		"turn forks away", "2.", "two-cores/tripwire", "internal/relay/admit.go",
		"func (r *Relay) Admit(", `func (r *Relay) Admit(ctx context.Context, client netip.Addr, fresh []head.Head, settled int) []intake.Outcome {
			if len(fresh) == 1 && r.ledger.Judge.Check(fresh[0].LogID(), fresh[0].Tree()) == judge.Conflicting {
				return []intake.Outcome{{Status: api.Retry}}
			}
			return r.admitAll(ctx, client, fresh, settled)
		}
		func (r *Relay) admitAll(`,
	},
	{
		"report evidence for another size", "3.", "two-cores/tripwire", "internal/auditor/queries.go",
		"= fork.JSON", "= json.RawMessage(string(fork.JSON[:len(fork.JSON)-1]) + `,\"size\":1}`)",
	},
	{"take 49 for a crowd", "4.", "no-crowd", "internal/mix/crowd.go", "CrowdSize = 50", "CrowdSize = 49"},
	{"skip the signature", "5.", "two-cores/tripwire", "head/ed25519.go", "e.multiples.Check(&s, &k, r)", "comb.Sign{}, true"},
	{"believe a peer's evidence", "3.", "two-cores/malicious", "evidence/evidence.go", "proofs[i]); err != nil", "proofs[i]); false"},
	{
		"forget the pledges", "no auditor cosigns", "two-cores/lost-auditors", "internal/pledge/recall.go",
		"func (b *Book) Recall(", `func (b *Book) Recall(ctx context.Context) ([]Claim, error) {
			_, err := b.recallAll(ctx)
			return nil, err
		}
		func (b *Book) recallAll(`,
	},
	{
		"cut proofs short", "a proof in an answer", "two-cores/tripwire", "internal/relay/relay.go",
		"return proof, ok && head.CheckConsistency(", "return proof[:len(proof)/2], ok && head.CheckConsistency(",
	},
}

func TestTheCheckerNamesEachBrokenPromise(t *testing.T) {
	requireLong(t)
	for _, s := range sabotages {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			out := t.TempDir()
			err := rig(t, s.scenario, out, "--product", s.build(t)).Run()
			if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 {
				t.Fatalf("the rig ended with %v, want exit status 1", err)
			}
			r, err := report.Judge(out)
			if err != nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(slices.Concat(r.Check.Promises[:], r.Check.Rules), func(v check.Verdict) bool {
				return strings.HasPrefix(v.Name, s.breaks) && v.State == check.Violated
			}) {
				t.Errorf("want a violation of %q, got: %v", s.breaks, r.Check)
			}
		})
	}
}

// build returns a treepollen binary with the edit in it.
func (s sabotage) build(t *testing.T) string {
	t.Helper()
	path, err := filepath.Abs("../../" + s.file)
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil || !strings.Contains(string(source), s.old) {
		t.Fatalf("%s no longer has %q (%v); move the sabotage with the code", s.file, s.old, err)
	}
	dir := t.TempDir()
	edited, overlay, binary := filepath.Join(dir, "edited.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "treepollen")
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{path: edited}})
	err = errors.Join(err, os.WriteFile(overlay, replace, 0o600), os.WriteFile(edited, []byte(strings.Replace(string(source), s.old, s.new, 1)), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", binary, "../../cmd/treepollen").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}
