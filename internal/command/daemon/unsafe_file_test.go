package daemon

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAnEditionFromAnOldBackupIsNotTakenFromANodesFolder(t *testing.T) {
	t.Parallel()
	relay, _ := newNetwork(t)
	keeper, file := nodedir.Keeper{Dir: filepath.Dir(relay.Dir)}, relay.path(nodedir.DirectoryFile)
	source, signed := filepath.Join(keeper.Dir, nodedir.SourceFile), filepath.Join(keeper.Dir, nodedir.DirectoryFile)
	backup := map[string][]byte{source: must.Get(os.ReadFile(source)), signed: must.Get(os.ReadFile(signed))}
	sign := func() *directory.Directory {
		d, _, err := keeper.Sign(false)
		must.Do(err)
		return d
	}
	const joiners = 12
	grown, port := slices.Clone(backup[source]), must.Get(procs.FreePorts(joiners))
	for i := range joiners {
		key := nodedir.NewKey()
		joiner := directory.Node{Name: fmt.Sprint("new-", i), Role: directory.Relay, Key: nodedir.Public(key), Addr: fmt.Sprint("127.0.0.1:", port+i)}
		grown = append(append(grown, '\n'), must.Get(joiner.SignedSource(key, nil))...)
	}
	must.Do(os.WriteFile(source, grown, 0o600))
	inUse := sign()
	must.Do(os.WriteFile(file, inUse.Bytes(), 0o600))
	relay.start()
	relay.expectSerial(inUse.Serial())

	for path, data := range backup {
		must.Do(os.WriteFile(path, data, 0o600))
	}
	sign()
	must.Do(os.WriteFile(file+".new", sign().Bytes(), 0o600))
	must.Do(os.Rename(file+".new", file))
	isTaken := func() bool { return strings.Contains(relay.log(), "took a newer directory") }
	eventually(t, "the node reads the file", func() bool { return isTaken() || strings.Contains(relay.log(), "refused the directory file") })
	if isTaken() {
		t.Fatal("the node takes an edition that removes twelve of fifteen relays, which nobody has forced")
	}
	atStart := func() uint64 {
		return must.Get(must.Get(nodedir.Load(relay.Dir)).Directory(slog.New(slog.DiscardHandler))).Serial()
	}
	if atStart() != inUse.Serial() {
		t.Fatal("a restart would take it")
	}

	must.Do(os.WriteFile(signed, inUse.Bytes(), 0o600))
	if _, _, err := keeper.Sign(true); err != nil {
		t.Fatal(err)
	}
	afterForce := sign()
	must.Do(os.WriteFile(file+".new", afterForce.Bytes(), 0o600))
	must.Do(os.Rename(file+".new", file))
	eventually(t, "the node takes a removal that was forced", isTaken)
	relay.expectSerial(afterForce.Serial())
}
