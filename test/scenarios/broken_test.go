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
		"acknowledge without copies", "1.", "two-cores/at-the-door", "internal/relay/custody/custody.go",
		"func (c *Custody) Seal(", "func (c *Custody) Seal(context.Context, []head.Head) error { return nil }\nfunc (c *Custody) unused(",
	},
	{
		"keep forks at the door", "2.", "two-cores/at-the-door", "internal/relay/course.go",
		"course{accuse: true, seal: true, up: true, urgent: true}", "course{accuse: true, seal: true}",
	},
	{
		"report evidence for another size", "3.", "two-cores/tripwire", "internal/shared/ledger/forks.go",
		`,"first_seen":%q}`, `,"first_seen":%q,"size":1}`,
	},
	{
		"search only its own copies", "an acknowledged head is found", "two-cores/let-go", "internal/auditor/queries.go",
		"a.Judge.Homes.Find(ctx, log, size, q.After)", "a.Judge.Homes.OfSize(log, size, q.After, home.FoundAtOnce), ctx != nil",
	},
	{"take 49 for a crowd", "4.", "no-crowd", "internal/relay/mix/crowd.go", "CrowdSize = 50", "CrowdSize = 49"},
	{"skip the signature", "5.", "two-cores/tripwire", "head/ed25519.go", "	if e.quick != nil {\n", "	if e.public != nil {\n return sig, true\n}\nif e.quick != nil {\n"},
	{"believe a peer's evidence", "3.", "two-cores/malicious", "evidence/evidence.go", "proofs[i]); err != nil", "proofs[i]); false"},
	{
		"forget the pledges", "no auditor cosigns", "two-cores/lost-auditors", "internal/shared/pledge/recall.go",
		"func (b *Book) Recall(", `func (b *Book) Recall(ctx context.Context) ([]Claim, error) {
			_, err := b.recallAll(ctx)
			return nil, err
		}
		func (b *Book) recallAll(`,
	},
	{
		// A new network can be without pollen for its first seconds, and until then no answer has a proof.
		"cut proofs short", "a proof in an answer", "two-cores/old-heads", "internal/relay/admit.go",
		"	if result.Proof != nil {\n", "	result.Proof = result.Proof[:len(result.Proof)/2]\n	if result.Proof != nil {\n",
	},
}

func TestTheCheckerNamesEachBrokenPromise(t *testing.T) {
	q := newQueue(t)
	defer q.Wait()
	for _, s := range sabotages {
		q.run(s.name, coresFor(s.scenario), func(t *testing.T) {
			r := mustFail(t, s.scenario, "--product", s.compile(t, "../../cmd/treepollen"))
			if !slices.ContainsFunc(slices.Concat(r.Check.Promises[:], r.Check.Rules), func(v check.Verdict) bool {
				return strings.HasPrefix(v.Name, s.breaks) && v.State == check.Violated
			}) {
				t.Errorf("want a violation of %q, got: %v", s.breaks, r.Check)
			}
		})
	}
}

// A change to the product that leaves a sabotage behind should not have to wait for the long tests.
func TestEverySabotageStillApplies(t *testing.T) {
	for _, s := range sabotages {
		t.Run(s.name, func(t *testing.T) { s.compile(t, "../../"+filepath.Dir(s.file)) })
	}
}

// compile builds a package with the edit in the product, and returns the file that this makes.
func (s sabotage) compile(t *testing.T, pkg string) string {
	t.Helper()
	path, err := filepath.Abs("../../" + s.file)
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil || strings.Count(string(source), s.old) != 1 {
		t.Fatalf("%s does not have %q exactly once (%v); move the sabotage with the code", s.file, s.old, err)
	}
	dir := t.TempDir()
	edited, overlay, binary := filepath.Join(dir, "edited.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "treepollen")
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{path: edited}})
	err = errors.Join(err, os.WriteFile(overlay, replace, 0o600), os.WriteFile(edited, []byte(strings.Replace(string(source), s.old, s.new, 1)), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.CommandContext(t.Context(), "nice", "go", "build", "-overlay", overlay, "-o", binary, pkg).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}
