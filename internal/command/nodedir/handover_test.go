package nodedir

import (
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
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
	must.Get(InitNetwork(Network{Dir: old.Dir, Logs: logs, Nodes: must.Get(Loopback(5, 6, 7000))}))
	last := must.Get(ReadDirectory(old.path(DirectoryFile), Public(must.Get(old.Key()))))
	homes := strings.ReplaceAll(strings.Join(last.Shards(directory.Auditor)[0].Present, ""), "auditor-", "")
	without := func(names string) string { return `\[\[node]]\nname = '` + names + `'\n(\w.*\n)*` }
	rekeyed := func(overlaps bool) (entries string) {
		for _, name := range last.Shards(directory.Auditor)[0].Present {
			node, _ := last.Node(name)
			key, oldKey := NewKey(), NewKey()
			if node.Key = Public(key); overlaps {
				node.OldKey = Public(oldKey)
			}
			entries += string(must.Get(node.SignedSource(key, oldKey)))
		}
		return entries
	}
	for _, c := range []struct{ pattern, edit, entries, refusal string }{
		{`(?m)^serial = 1`, "serial = 2", "", ""},
		{without("auditor-[12]"), "", "", ""},
		{without("relay-1"), "", "", ""},
		{without("auditor-[" + homes + "]"), "", "", "the auditors' copies of shard 0"},
		{without("auditor-[" + homes + "]"), "", rekeyed(false), "the auditors' copies of shard 0"},
		{without("auditor-[" + homes + "]"), "", rekeyed(true), ""},
	} {
		next, source := Keeper{Dir: t.TempDir()}, regexp.MustCompile(c.pattern).ReplaceAll(last.Bytes(), []byte(c.edit))
		if bytes.Equal(source, last.Bytes()) {
			t.Fatalf("%s matches nothing", c.pattern)
		}
		must.Do(next.Create(NewKey(), directory.Spec{Logs: logs}))
		must.Do(os.WriteFile(next.path(SourceFile), append(source, c.entries...), 0o644))
		if _, _, err := next.Sign(false); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: want the refusal %q, got %v", c.pattern, c.refusal, err)
		}
	}
}
