package nodedir

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestANewKeepersFirstEditionIsCheckedLikeAnyOther(t *testing.T) {
	old, logs := Keeper{Dir: t.TempDir()}, []head.LogConfig{headtest.NewSigner("log.example/a").Config()}
	must.Get(InitNetwork(Network{Dir: old.Dir, Logs: logs, Nodes: must.Get(Loopback(3, 6, 7000))}))
	without := func(auditors string) string { return `\[\[node]]\nname = 'auditor-[` + auditors + `]'\n(\w.*\n)*` }
	homes := must.Get(ReadDirectory(old.path(DirectoryFile), Public(must.Get(old.Key())))).Shards(directory.Auditor)[0].Present
	for _, c := range []struct{ pattern, edit, refusal string }{
		{without("12"), "", ""},
		{without(strings.ReplaceAll(strings.Join(homes, ""), "auditor-", "")), "", "the auditors' copies of shard 0"},
		{`(?m)^salt = .*`, "salt = 'new'", "a new salt"},
	} {
		next, key := Keeper{Dir: t.TempDir()}, NewKey()
		must.Do(next.Create(key, directory.Spec{Logs: logs}))
		source := regexp.MustCompile(c.pattern).ReplaceAll(must.Get(old.HandOver(Public(key))), []byte(c.edit))
		must.Do(os.WriteFile(next.path(SourceFile), source, 0o644))
		if _, _, err := next.Sign(false); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("want the refusal %q, got %v", c.refusal, err)
		}
		must.Do(func() error { _, _, err := next.Sign(true); return err }())
		if _, _, err := next.Sign(false); err != nil {
			t.Errorf("the edition after the first: %v", err)
		}
	}
}

func TestTheFirstEditionAfterALostKeyIsCheckedLikeAnyOther(t *testing.T) {
	old, logs := Keeper{Dir: t.TempDir()}, []head.LogConfig{headtest.NewSigner("log.example/a").Config()}
	must.Get(InitNetwork(Network{Dir: old.Dir, Logs: logs, Nodes: must.Get(Loopback(3, 6, 7000))}))
	last := must.Get(ReadDirectory(old.path(DirectoryFile), Public(must.Get(old.Key()))))
	homes := strings.ReplaceAll(strings.Join(last.Shards(directory.Auditor)[0].Present, ""), "auditor-", "")
	source := regexp.MustCompile(`\[\[node]]\nname = 'auditor-[`+homes+`]'\n(\w.*\n)*`).ReplaceAll(last.Bytes(), nil)
	next := Keeper{Dir: t.TempDir()}
	must.Do(next.Create(NewKey(), directory.Spec{Logs: logs}))
	must.Do(os.WriteFile(next.path(SourceFile), source, 0o644))
	var symptom error
	if _, _, err := next.Sign(false); err == nil {
		symptom = errors.New("an edition without all three homes of a shard is signed")
	} else if !strings.Contains(err.Error(), "copies of shard") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "Q5", symptom)
}
