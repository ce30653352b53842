package clients

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestTheDocumentedJavaScriptPrintsTheVictimsEvidence(t *testing.T) {
	_, strangers := forkAt(10)
	hidden, own := forkAt(12)
	var asked atomic.Bool
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), func(string) api.Result {
		if asked.Swap(true) {
			return api.Result{Status: api.Durable, Evidence: own}
		}
		return api.Result{Status: api.Durable, Evidence: strangers}
	})
	first, second, _ := strings.Cut(runSnippet(t, options, hidden), "\n")
	if !strings.HasPrefix(first, `false {"size":10,`) || !strings.HasPrefix(second, `true {"size":12,`) {
		t.Errorf("it prints %q and %q", first, second)
	}
}

func TestTheDocumentedJavaScriptHandsInADistrustedLogsFork(t *testing.T) {
	hidden, own := forkAt(12)
	config := signer.Config()
	config.Distrusted = true
	options := scriptedEdition(t, nodedir.NewKey(), 1, config, func(string) api.Result { return api.Result{Status: api.Durable, Evidence: own} })
	if printed := runSnippet(t, options, hidden); !strings.HasPrefix(printed, `true {"size":12,`) {
		t.Errorf("it prints %q", printed)
	}
}

func TestTheDocumentedJavaScriptRunsItsRoundAfterAnyError(t *testing.T) {
	hidden, own := forkAt(12)
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), func(string) api.Result { return api.Result{Status: api.Durable, Evidence: own} })
	if printed := runSnippet(t, options, hidden, `localStorage.setItem = () => { throw new Error("full"); };`); !strings.HasPrefix(printed, `true {"size":12,`) {
		t.Errorf("it prints %q", printed)
	}
}

func TestTheTutorialsUpdaterTellsOfItsRoundAfterABadCheckpoint(t *testing.T) {
	_, source, _ := strings.Cut(string(must.Get(os.ReadFile("../../docs/tutorial.md"))), "\npackage main\n")
	source, _, _ = strings.Cut(source, "\nEND\n")
	dir, options := t.TempDir(), scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	must.Do(os.WriteFile(dir+"/main.go", []byte("package main\n"+source), 0o600))
	said, err := exec.CommandContext(t.Context(), "go", "run", dir+"/main.go", fmt.Sprint(options["keeper"]), fmt.Sprint(options["directory"]), dir+"/state").CombinedOutput()
	if err == nil || !strings.Contains(string(said), "malformed") || !strings.Contains(string(said), "no relay gave the news") {
		t.Errorf("it ends with %v, and says %s", err, said)
	}
}

// runSnippet runs the JavaScript of docs/client.md, and then its round again.
func runSnippet(t *testing.T, options map[string]any, hidden head.Head, before ...string) string {
	_, snippet, _ := strings.Cut(string(must.Get(os.ReadFile("../../docs/client.md"))), "```js\n")
	snippet, _, _ = strings.Cut(strings.Replace(snippet, "https://relay.example", fmt.Sprint(options["directory"]), 1), "\n```")
	given := must.Get(json.Marshal([]any{options["keeper"], string(hidden.Bytes()), headtest.Files(hidden)["Sigstore bundle"]}))
	secondRound := snippet[strings.LastIndex(snippet, "\n"):]
	program := fmt.Sprintf(`const [keeper, checkpoint, textOfABundle] = %s;
		const localStorage = { getItem: (key) => localStorage[key], setItem: (key, value) => (localStorage[key] = value) };
		%s%s%s`, given, strings.Join(before, ""), snippet, secondRound)
	return runInNode(t, program)
}

func runInNode(t *testing.T, program string) string {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not on the PATH")
	}
	return outputIn(t, "../../client/js", "node", "--input-type=module", "-e", program)
}
