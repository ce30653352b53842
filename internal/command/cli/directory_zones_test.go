package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestZonesAndPlacesOutliveAHandOver(t *testing.T) {
	old, next, logs := t.TempDir(), t.TempDir(), scratchLogsFile(t, headtest.NewSigner("log.example/a").Config())
	expectRun(t, "", 1, "not a number of zones", "init", "--dir", old, "--logs", logs, "--zones", "-1")
	expectRun(t, "", 0, `"zone": "zone-2"`, "init", "--dir", old, "--logs", logs, "--relays", "5", "--auditors", "3", "--zones", "2", "--json")
	const losses = "of:\n  zone zone-1 (relays: 3, auditors: 2): acknowledged heads may be lost; no new head is acknowledged; the pollen stands still; no head gets its quorum of cosignatures\n" +
		"  zone zone-2 (relays: 2, auditors: 1): no head gets its quorum of cosignatures\n" +
		"  three nodes or more that share no zone or operator: acknowledged heads may be lost\n"
	_, before, _ := strings.Cut(expectRun(t, "", 0, losses, "directory", "show", "--dir", old), "NODE")

	key := strings.TrimSpace(expectRun(t, "", 0, "=", "directory", "init", "--dir", next))
	source := expectRun(t, "", 0, "[shards]", "directory", "handover", "--dir", old, "--to", key)
	must.Do(os.WriteFile(filepath.Join(next, nodedir.SourceFile), []byte(source), 0o600))
	expectRun(t, "", 0, losses, "directory", "sign", "--dir", next)
	expectRun(t, "", 0, before, "directory", "show", "--dir", next)

	keygen := []string{"keygen", t.TempDir(), "--name", "acme", "--role", "relay", "--addr", "127.0.0.1:1", "--keeper", key, "--operator", "acme", "--zone"}
	expectRun(t, "", 1, `--zone: "EU" is not`, append(keygen, "EU")...)
	expectRun(t, "", 0, "operator = 'acme'\nzone = 'eu'\n", append(keygen, "eu")...)
}

func TestSignNeedsTheWholeOfTheLastEdition(t *testing.T) {
	dir := scratchNetwork(t)
	edition, source := filepath.Join(dir, nodedir.DirectoryFile), filepath.Join(dir, nodedir.SourceFile)
	d := must.Get(nodedir.ReadDirectory(edition, nodedir.Public(must.Get(nodedir.Keeper{Dir: dir}.Key()))))
	must.Do(os.WriteFile(source, append([]byte("serial = 2\n"), must.Get(os.ReadFile(source))...), 0o600))
	must.Do(os.Remove(edition))
	expectRun(t, "", 1, "/v1/directory?shards=1", "directory", "sign", "--dir", dir)
	must.Do(os.WriteFile(edition, d.Short(), 0o600))
	expectRun(t, "", 1, "/v1/directory?shards=1", "directory", "sign", "--dir", dir)
	must.Do(os.WriteFile(edition, d.Bytes(), 0o600))
	expectRun(t, "", 0, "Signed directory 2", "directory", "sign", "--dir", dir)
}

func TestAMissingNameIsCalledMissing(t *testing.T) {
	node := filepath.Join(scratchNetwork(t), "relay-1")
	path := filepath.Join(node, nodedir.ConfigFile)
	must.Do(os.WriteFile(path, []byte(strings.Replace(string(must.Get(os.ReadFile(path))), `name = "relay-1"`, "", 1)), 0o600))
	expectRun(t, "", 1, "name: missing", "directory", "show", "--dir", node)
}

func appendToSource(dir, entry string) {
	path := filepath.Join(dir, nodedir.SourceFile)
	must.Do(os.WriteFile(path, append(must.Get(os.ReadFile(path)), entry...), 0o600))
}

// serveEditions stands for a node's /v1/directory.
func serveEditions(t *testing.T, live *directory.Live) *httptest.Server {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			_, _ = w.Write(live.Get().Bytes())
		} else if live.Offer(must.Get(io.ReadAll(r.Body))) == nil {
			fmt.Fprintf(w, `{"directory": %d}`, live.Get().Serial())
		}
	}))
	t.Cleanup(node.Close)
	return node
}

func TestAnEditionFromAnOldBackupIsNotPushedOverTheRelaysThatJoinedSince(t *testing.T) {
	dir, backup := scratchNetwork(t), t.TempDir()
	for _, name := range []string{nodedir.DirectoryFile, nodedir.SourceFile} {
		must.Do(os.WriteFile(filepath.Join(backup, name), must.Get(os.ReadFile(filepath.Join(dir, name))), 0o600))
	}
	for i := range 12 {
		key := nodedir.NewKey()
		joiner := directory.Node{Name: fmt.Sprint("new-", i), Role: directory.Relay, Key: nodedir.Public(key), Addr: fmt.Sprint("127.0.0.1:", i+1)}
		appendToSource(dir, string(must.Get(joiner.SignedSource(key, nil))))
	}
	expectRun(t, "", 0, "Signed", "directory", "sign", "--dir", dir)
	inUse := must.Get(nodedir.ReadDirectory(filepath.Join(dir, nodedir.DirectoryFile), nodedir.Public(must.Get(nodedir.Keeper{Dir: dir}.Key()))))
	node := serveEditions(t, directory.NewLive(inUse, nil))

	for _, name := range []string{nodedir.DirectoryFile, nodedir.SourceFile} {
		must.Do(os.Rename(filepath.Join(backup, name), filepath.Join(dir, name)))
	}
	for range 2 {
		expectRun(t, "", 0, "Signed", "directory", "sign", "--dir", dir)
	}
	expectRun(t, "", 1, "after number 2, which is in use", "directory", "push", "--dir", dir, node.URL)
	expectRun(t, "", 0, "has the directory", "directory", "push", "--force", "--dir", dir, node.URL)
}

func TestAnotherSaltIsPushedOnlyByForce(t *testing.T) {
	dir := scratchNetwork(t)
	inUse := must.Get(nodedir.ReadDirectory(filepath.Join(dir, nodedir.DirectoryFile), nodedir.Public(must.Get(nodedir.Keeper{Dir: dir}.Key()))))
	node, spec := serveEditions(t, directory.NewLive(inUse, nil)), inUse.Spec()
	spec.Salt = "another"
	must.Do(os.WriteFile(filepath.Join(dir, nodedir.SourceFile), must.Get(spec.Source()), 0o600))
	expectRun(t, "", 0, "Signed", "directory", "sign", "--force", "--dir", dir)
	expectRun(t, "", 1, "new places", "directory", "push", "--dir", dir, node.URL)
	expectRun(t, "", 0, "has the directory", "directory", "push", "--force", "--dir", dir, node.URL)
}

func TestAnEditionFromAnOldBackupIsNotPushedOverTheLaterPlaces(t *testing.T) {
	dir := scratchNetwork(t)
	edition, keeper := filepath.Join(dir, nodedir.DirectoryFile), nodedir.Public(must.Get(nodedir.Keeper{Dir: dir}.Key()))
	sign := func() { expectRun(t, "", 0, "Signed", "directory", "sign", "--dir", dir) }
	backup := must.Get(os.ReadFile(edition))
	sign()
	for i := range 3 {
		key := nodedir.NewKey()
		joiner := directory.Node{Name: fmt.Sprint("new-", i), Role: directory.Relay, Key: nodedir.Public(key), Addr: fmt.Sprint("127.0.0.1:", i+1)}
		appendToSource(dir, string(must.Get(joiner.SignedSource(key, nil))))
	}
	sign()
	live := directory.NewLive(must.Get(nodedir.ReadDirectory(edition, keeper)), nil)
	node := serveEditions(t, live)

	must.Do(os.WriteFile(edition, backup, 0o600))
	for range 4 {
		sign()
	}
	astray := must.Get(os.ReadFile(edition))
	expectRun(t, "", 1, "3 relays and 0 auditors new places", "directory", "push", "--dir", dir, node.URL)
	must.Do(os.WriteFile(edition, live.Get().Bytes(), 0o600))
	expectRun(t, "", 0, "Signed directory 4", "directory", "sign", "--dir", dir)
	expectRun(t, "", 0, "has the directory", "directory", "push", "--dir", dir, node.URL)
	must.Do(os.WriteFile(edition, astray, 0o600))
	expectRun(t, "", 0, "has the directory", "directory", "push", "--force", "--dir", dir, node.URL)
}

func TestSignListsAFormerKeyThatAnEntryBrought(t *testing.T) {
	dir, log := scratchNetwork(t), headtest.NewSigner("log.example/other").Config()
	appendToSource(dir, fmt.Sprintf("[[former_key]]\norigin = %q\nkey = %q\n", log.Origin, log.Key))
	expectRun(t, "", 0, "added a former key of log log.example/other", "directory", "sign", "--dir", dir)
}
