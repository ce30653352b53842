package nodedir

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func networkIn(dir string) Network {
	logs := []head.LogConfig{headtest.NewSigner("log.example/a").Config()}
	return Network{Dir: dir, Logs: logs, Nodes: must.Get(Loopback(3, 1, 7000))}
}

func TestInitNetworkOverwritesNothing(t *testing.T) {
	network := networkIn(t.TempDir())
	members := must.Get(InitNetwork(network))
	before := must.Get(Load(members[0].Dir))
	if _, err := InitNetwork(network); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second run gave %v", err)
	}
	if !must.Get(Load(members[0].Dir)).Key.Equal(before.Key) || len(must.Get(Find(network.Dir))) != 4 {
		t.Error("the second run changed the network")
	}
}

func TestFailedInitLeavesNothing(t *testing.T) {
	network := networkIn(t.TempDir())
	network.Nodes[3].MetricsListen = "nowhere"
	if _, err := InitNetwork(network); err == nil || len(must.Get(os.ReadDir(network.Dir))) != 0 {
		t.Errorf("got %v, and %v was left", err, must.Get(os.ReadDir(network.Dir)))
	}
}

func TestLoopbackRefusesWhatDoesNotFit(t *testing.T) {
	for _, c := range [][3]int{{3, 1, 65525}, {3, 1, 0}, {3, -1, 7000}, {1 << 62, 1 << 62, 7000}} {
		if _, err := Loopback(c[0], c[1], c[2]); err == nil {
			t.Errorf("placed %v", c)
		}
	}
	if last := must.Get(Loopback(3, 1, 65524))[3]; last.MetricsListen != "127.0.0.1:65535" {
		t.Errorf("the last node is %+v", last)
	}
}

func TestKeyThatOthersCanReadIsRefused(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), KeyFile), NewKey()
	must.Do(WriteKey(path, key))
	if !must.Get(ReadKey(path)).Equal(key) {
		t.Error("read another key")
	}
	must.Do(os.Chmod(path, 0o640))
	if _, err := ReadKey(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("got %v", err)
	}
}

func TestStartsFromTheNewestGoodDirectory(t *testing.T) {
	network := networkIn(t.TempDir())
	folder := must.Get(Load(must.Get(InitNetwork(network))[0].Dir))
	defer must.Get(folder.Claim()).Close()
	sign := func() []byte {
		d, _, err := Keeper{Dir: network.Dir}.Sign(false)
		must.Do(err)
		return d.Bytes()
	}
	second, third, damaged := sign(), sign(), []byte("damaged")
	for _, c := range []struct {
		given, saved []byte
		want         uint64
	}{{second, third, 3}, {third, second, 3}, {damaged, second, 2}, {second, damaged, 2}} {
		must.Do(os.WriteFile(folder.Path(DirectoryFile), c.given, 0o644))
		must.Do(folder.SaveDirectory(c.saved))
		if got := must.Get(folder.Directory(slog.New(slog.DiscardHandler))).Serial(); got != c.want {
			t.Errorf("started from %d, want %d", got, c.want)
		}
	}
}

func TestOneClaimAtATime(t *testing.T) {
	folder := &Folder{Dir: t.TempDir()}
	first := must.Get(folder.Claim())
	must.Do(os.RemoveAll(folder.Path(DataDir)))
	if _, err := folder.Claim(); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second claim gave %v", err)
	}
	first.Close()
	must.Get(folder.Claim()).Close()
}

func TestKeeperSignsARiskyStepOnlyByForce(t *testing.T) {
	keeper := Keeper{Dir: t.TempDir()}
	must.Get(InitNetwork(networkIn(keeper.Dir)))
	source := must.Get(os.ReadFile(keeper.path(SourceFile)))
	must.Do(os.WriteFile(keeper.path(SourceFile), append([]byte("salt = 'new'\n"), source...), 0o644))
	if _, _, err := keeper.Sign(false); err == nil || !strings.Contains(err.Error(), "--force") {
		t.Errorf("without force: %v", err)
	}
	if d, changes, err := keeper.Sign(true); err != nil || d.Serial() != 2 || len(changes) != 1 {
		t.Errorf("with force: %q, %v", changes, err)
	}
}
