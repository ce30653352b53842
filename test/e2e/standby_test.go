package e2e

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

func freeAddress() string { return fmt.Sprint("127.0.0.1:", must.Get(procs.FreePorts(1))) }

// startMember runs a node's folder until the test ends.
func (w *world) startMember(member nodedir.Member) *localnet.Node {
	node := must.Get(localnet.Of(must.Get(os.Executable()), []nodedir.Member{member})).Nodes()[0]
	must.Do(node.Start())
	w.t.Cleanup(node.Kill)
	return node
}

// standbyOf copies a node's folder, key and all, and gives it other ports.
func (w *world) standbyOf(node *localnet.Node) nodedir.Member {
	member, public := node.Member, freeAddress()
	member.Dir, member.URL = w.t.TempDir(), "http://"+public
	must.Do(os.CopyFS(member.Dir, os.DirFS(node.Dir)))
	must.Do(os.Chmod(filepath.Join(member.Dir, nodedir.KeyFile), 0o600))
	for setting, address := range map[string]string{"listen": public, "peer_listen": freeAddress(), "metrics_listen": freeAddress()} {
		configure(&localnet.Node{Member: member}, setting, strconv.Quote(address))
	}
	return member
}

// editionsWithNewHolders gives two editions in a row. The later adds the five relays that follow the auditor, and so hold its pledges.
func editionsWithNewHolders(all *directory.Directory, keeper ed25519.PrivateKey, auditor string) (few, many *directory.Directory) {
	joiners := all.After(auditor, directory.Relay)[:5]
	isOld := func(n directory.Node) bool {
		return !slices.ContainsFunc(joiners, func(joiner directory.Node) bool { return joiner.Name == n.Name })
	}
	// Each serial draws other places.
	for serial := all.Serial() + 1; many == nil || slices.ContainsFunc(many.After(auditor, directory.Relay)[:5], isOld); serial++ {
		spec := all.Spec()
		spec.Serial, spec.Nodes = serial, slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return !isOld(n) })
		few = must.Get(directory.Sign(spec, keeper))
		spec = few.Spec()
		spec.Serial, spec.Nodes = serial+1, slices.Concat(spec.Nodes, joiners)
		many = must.Get(directory.Sign(spec, keeper))
	}
	return few, many
}

func (w *world) awaitEdition(d *directory.Directory, nodes ...*localnet.Node) {
	w.t.Helper()
	for _, node := range nodes {
		w.await(node.Name+" has the edition", func() bool {
			var status api.Status
			return node.Get(w.t.Context(), "/v1/status", &status) == nil && status.Directory == d.Serial()
		})
	}
}

// cosigns makes a log's witness call, and repeats it from each new size that the auditor names, smaller ones too.
func (w *world) cosigns(auditor *localnet.Node, branch *simlog.Branch, old, size int64, tried ...int64) int {
	call := fmt.Sprintf("old %d\n", old)
	if old > 0 {
		for _, hash := range branch.Proof(old, size) {
			call += hash.String() + "\n"
		}
	}
	body := strings.NewReader(call + "\n" + string(branch.Sign(size).Note))
	code, answer := harness.Do(http.DefaultClient, must.Get(http.NewRequestWithContext(w.t.Context(), http.MethodPost, auditor.URL+"/add-checkpoint", body)))
	tried = append(tried, old)
	if named, _ := strconv.ParseInt(strings.TrimSpace(string(answer)), 10, 64); code == http.StatusConflict && named <= size && !slices.Contains(tried, named) {
		return w.cosigns(auditor, branch, named, size, tried...)
	}
	return code
}

func TestAThawedAuditorCosignsNoRivalOfItsStandbysBranchBesideNewHolders(t *testing.T) {
	t.Parallel()
	w := &world{t: t, dir: t.TempDir(), log: simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})}
	const relays = 8
	members := must.Get(nodedir.InitNetwork(nodedir.Network{
		Dir: w.dir, Logs: []head.LogConfig{{Origin: w.log.Origin(), Key: w.log.Key()}}, Timing: timing,
		Nodes: must.Get(nodedir.Loopback(relays, 1, must.Get(procs.FreePorts(nodedir.PortsPerNode*(relays+1))))),
	}))
	w.Network = must.Get(localnet.Of(must.Get(os.Executable()), members))
	frozen := w.Auditors[0]
	few, many := editionsWithNewHolders(w.Directory, must.Get(nodedir.Keeper{Dir: w.dir}.Key()), frozen.Name)
	handOut := func(d *directory.Directory, nodes ...*localnet.Node) {
		for _, node := range nodes {
			must.Do(safefile.Replace(filepath.Join(node.Dir, nodedir.DirectoryFile), d.Bytes(), 0o600))
		}
	}
	run := func(d *directory.Directory, nodes ...*localnet.Node) {
		handOut(d, nodes...)
		for _, node := range nodes {
			if _, listed := d.Node(node.Name); listed && node.Process == nil {
				must.Do(node.Start())
				t.Cleanup(node.Kill)
			}
		}
	}
	handOut(few, frozen)
	copied := w.standbyOf(frozen)
	run(few, w.Nodes()...)
	one, rival := w.log.Fork("one", 1000), w.log.Fork("rival", 1000)
	w.awaitEdition(few, frozen)
	w.await("the auditor cosigns", func() bool { return w.cosigns(frozen, one, 0, 1000) == http.StatusOK })
	frozen.Pause()
	standby := w.startMember(copied)
	w.awaitEdition(few, standby)
	w.await("the standby cosigns", func() bool { return w.cosigns(standby, one, 1000, 1501) == http.StatusOK })
	must.Do(standby.Stop())
	run(many, w.Relays...)
	w.awaitEdition(many, w.Relays...)
	handOut(many, frozen)
	frozen.Resume()
	last := 0
	harness.Never(t, "the auditor cosigns the rival", quiet, func() bool {
		last = w.cosigns(frozen, rival, 1000, 1835)
		return last == http.StatusOK
	})
	if last != http.StatusUnprocessableEntity && last != http.StatusServiceUnavailable {
		t.Errorf("the rival's call got %d", last)
	}
}
