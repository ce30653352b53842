package nodedir

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAnEditionFromAnOldBackupIsNotTakenFromAPeer(t *testing.T) {
	keeper, logs := Keeper{Dir: t.TempDir()}, []head.LogConfig{headtest.NewSigner("log.example/a").Config()}
	must.Get(InitNetwork(Network{Dir: keeper.Dir, Logs: logs, Nodes: must.Get(Loopback(3, 3, 7000))}))
	source, signed := must.Get(ReadFile(keeper.path(SourceFile))), must.Get(ReadFile(keeper.path(DirectoryFile)))
	sign := func(source []byte) *directory.Directory {
		must.Do(os.WriteFile(keeper.path(SourceFile), source, 0o644))
		d, _, err := keeper.Sign(false)
		must.Do(err)
		return d
	}
	grown := string(source)
	for i := range 12 {
		key := NewKey()
		joiner := directory.Node{Name: fmt.Sprint("new-", i), Role: directory.Relay, Key: Public(key), Addr: fmt.Sprint("127.0.0.1:", 8000+i)}
		grown += string(must.Get(joiner.SignedSource(key, nil)))
	}
	inUse := sign([]byte(grown))
	must.Do(os.WriteFile(keeper.path(DirectoryFile), signed, 0o644))
	sign(source)
	unsafe := sign(source)
	if directory.CheckDescent(inUse, unsafe) == nil {
		t.Fatal("the edition is safe")
	}
	var symptom error
	if directory.NewLive(inUse, nil).Settle(unsafe.Bytes()) == nil {
		symptom = errors.New("a node takes an edition that removes twelve of fifteen relays, which nobody has forced")
	}
	knownbug.Expect(t, "K175", symptom)
}
