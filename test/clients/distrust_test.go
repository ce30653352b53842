package clients

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

func TestDistrustEndsTheAlarmAndKeepsTheEvidence(t *testing.T) {
	w := newWorld(t)
	w.crowd()
	pollinate := func(status int, want, state string, files ...string) {
		t.Helper()
		w.run(status, want, append([]string{"pollinate", "--no-fetch", "--state", w.path(state), "--keeper", w.keeper, "--directory", w.Relays[0].URL}, files...)...)
	}
	size := w.log.Head().Size
	public := w.write("public", w.log.Head().Note)
	pollinate(3, "conflicts", "victim", w.write("first", w.log.Fork("first", size-5).Sign(size).Note))
	w.awaitForkEverywhere()
	pollinate(4, "has forked", "bystander", public)

	spec := must.Get(directory.ParseSource("source", must.Get(os.ReadFile(w.path("directory.toml")))))
	spec.Logs[0].Distrusted = true
	w.write("directory.toml", must.Get(spec.Source()))
	w.run(0, "Signed", "directory", "sign", "--dir", w.dir)
	w.run(0, "has the directory", "directory", "push", "--dir", w.dir, w.Auditors[0].URL)
	for _, node := range w.Nodes() {
		harness.Await(t, node.Name+" shows the distrust", func() bool { return bytes.Contains(get(t, node.URL), []byte("is distrusted")) })
		if page := get(t, node.URL); bytes.Contains(page, []byte(`class="banner bad"`)) || !bytes.Contains(page, []byte("treepollen verify")) {
			t.Errorf("%s still raises the alarm, or hides the evidence:\n%s", node.Name, page)
		}
	}

	pollinate(0, "is now distrusted", "bystander")
	pollinate(1, "marked as distrusted", "bystander", public)
	pollinate(3, "conflicts", "victim")
	pollinate(3, "marked as distrusted", "late victim", w.write("second", w.log.Fork("second", size-5).Sign(size).Note))
	for _, auditor := range w.Auditors {
		harness.Await(t, auditor.Name+" has both forks", func() bool {
			var page api.Forks
			return auditor.Get(t.Context(), "/v1/forks", &page) == nil && len(page.Forks) >= 2
		})
	}
}

func TestJavaScriptRefusesADistrustedLog(t *testing.T) {
	keeper, config := nodedir.NewKey(), signer.Config()
	hidden, public := signer.Head(history.Fork(3, 20, "fork").Tree(10)), string(signer.Sign(history.Tree(5)))
	_, e := evidence.Judge(hidden, signer.Head(history.Tree(10)), evidence.Link{})
	accuse := func(string) api.Result { return api.Result{Status: api.Durable, Evidence: must.Get(e.MarshalJSON())} }
	trusted := scriptedEdition(t, keeper, 1, config, accuse)
	config.Distrusted = true
	distrusted := scriptedEdition(t, keeper, 2, config, accuse)
	distrusted["relays"] = []any{distrusted["directory"]}
	inEachEngine(t, func(t *testing.T, js engine) {
		for note, want := range map[string]string{
			public:                 ",forked" + strings.Repeat(",the log is marked as distrusted, so rely on none of its heads: "+config.Origin, 2), // It is never proven.
			string(hidden.Bytes()): ",conflict,conflict,conflict",
		} {
			steps := []visit{{Options: trusted, Note: note}, {Options: trusted}, {Options: distrusted}, {Options: distrusted, Note: note}}
			if got := strings.Join(call[[]string](t, js, "visits", steps), ","); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	})
}
