package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// listKeys has the release sign an edition with these keys for the first log.
func (u *upgrade) listKeys(keys ...string) {
	dir, spec := filepath.Join(u.dir, "network"), u.Directory.Spec()
	spec.Logs[0].Key, spec.Logs[0].Keys = keys[0], keys[1:]
	must.Do(os.WriteFile(filepath.Join(dir, nodedir.SourceFile), must.Get(spec.Source()), 0o600))
	before := u.statusOf(u.Relays[0]).Directory
	runIn(u.t, u.dir, nil, u.from.program(u.t), "directory", "sign", "--dir", dir)
	runIn(u.t, u.dir, nil, u.from.program(u.t), "directory", "push", "--dir", dir, u.Relays[0].URL)
	for _, node := range u.Nodes() {
		u.await(node.Name+" has the edition", func() bool { return u.statusOf(node).Directory > before })
	}
}

// verdictsAt gives the verdict of each head of a size, in whichever order its lines are.
func (u *upgrade) verdictsAt(auditor *localnet.Node, size int64) (verdicts []string) {
	var page api.Heads
	_ = auditor.Get(u.t.Context(), fmt.Sprintf("/v1/heads?origin=%s&size=%d", u.log.Origin(), size), &page)
	for _, held := range page.Heads {
		verdicts = append(verdicts, held.Verdict)
	}
	return slices.Compact(verdicts)
}

func TestAnUpgradeKeepsWhatTheReleaseNamedByItsFirstKey(t *testing.T) {
	withReleases(t)
	for _, history := range []string{"listed", "swapped", "swapped and restarted"} {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			upgradeWithTwoKeys(newUpgrade(t, lastRelease, 4, 3), history)
		})
	}
}

func upgradeWithTwoKeys(u *upgrade, history string) {
	timed, size := headtest.NewCosigningLog(u.log.Origin(), u.log.Origin()), u.log.Size()
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	u.listKeys(timed.Ed25519Key, u.log.Key())
	heads := map[string]simlog.Head{
		api.Consistent: u.log.Sign(size / 3), api.Conflicting: u.log.Fork("proven", size/2-1).Sign(size / 2), api.Unresolved: u.log.Fork("ahead", size+500).Sign(size + 1000),
	}
	for _, h := range heads {
		_, line, _ := timed.Sign(head.Tree{N: h.Size, Hash: h.Root}, h.Time)
		h.Note = slices.Concat(h.Note, []byte(line))
		u.acknowledged(u.newClient(), u.Relays[0], h)
	}
	allProve := func(forks int) bool {
		return !slices.ContainsFunc(u.Nodes(), func(node *localnet.Node) bool { return u.statusOf(node).Logs[0].Forks != forks })
	}
	isWhole := func() bool {
		for want, h := range heads {
			if slices.ContainsFunc(u.Auditors, func(a *localnet.Node) bool { return !slices.Equal(u.verdictsAt(a, h.Size), []string{want}) }) {
				return false
			}
		}
		return allProve(1)
	}
	u.crowdUntil("the release has judged the heads", u.log.Head(), isWhole)
	if strings.Contains(history, "swapped") {
		u.listKeys(u.log.Key(), timed.Ed25519Key)
	}
	u.stop(u.Nodes()...)
	if strings.Contains(history, "restarted") { // The release deletes its evidence now, and need not get ready.
		for _, node := range u.Nodes() {
			must.Do(node.Start())
			u.await(node.Name+" has opened its store", func() bool { return node.Get(u.t.Context(), "/v1/status", new(api.Status)) == nil })
		}
		u.stop(u.Nodes()...)
	}

	u.use(must.Get(os.Executable()))
	u.restart(u.Nodes()...)
	u.await("the upgraded nodes have the heads and the evidence", isWhole)
	u.replaceDisks(u.Auditors[0], u.Relays[1])
	u.await("so have new disks", isWhole)
	u.log.Grow(2000)
	u.await("the open head is proven a fork", func() bool {
		return allProve(2) && !slices.ContainsFunc(u.Auditors, func(a *localnet.Node) bool { return u.statusOf(a).Logs[0].Unresolved > 0 })
	})
	for _, node := range u.Nodes() {
		if forgers := u.statusOf(node).Forgers; len(forgers) > 0 {
			u.t.Errorf("%s takes %v for forgers", node.Name, forgers)
		}
	}
}

func TestAClientOfEachReleaseKeepsAHeadWithTwoSignatures(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, from *release) {
		dir := t.TempDir()
		plain := headtest.NewSigner("example.com/log")
		private, second, _ := note.GenerateKey(rand.NewChaCha8([32]byte{}), "example.com/log")
		text := string(plain.Head(head.Tree{N: 5}).Text())
		line := string(must.Get(note.Sign(&note.Note{Text: text}, must.Get(note.NewSigner(private))))[len(text)+1:])
		save := func(name string, data []byte) { must.Do(os.WriteFile(filepath.Join(dir, name), data, 0o600)) }
		list := func(keys ...string) {
			save("logs.toml", must.Get(head.FormatLogs([]head.LogConfig{{Origin: "example.com/log", Key: keys[0], Keys: keys[1:]}})))
		}
		save("head", append(plain.Sign(head.Tree{N: 5}), line...))
		_, auditor := headtest.NewCosigner("auditor")
		offers := make(chan string, 16)
		relay := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				offers <- string(must.Get(io.ReadAll(r.Body)))
			}
			http.NotFound(rw, r)
		}))
		defer relay.Close()
		for i, program := range []string{from.program(t), must.Get(os.Executable())} {
			round := exec.CommandContext(t.Context(), program, "pollinate", "--state", "state.json", "--logs", "logs.toml", "--relay", relay.URL, "--auditor", auditor, "--quorum", "1")
			round.Dir = dir
			if i == 0 {
				list(second, plain.Config().Key)
				round.Args = append(round.Args, "head")
			} else {
				list(plain.Config().Key, second)
			}
			output, _ := round.CombinedOutput() // The relay refuses, so that the head stays.
			var offer string
			for len(offers) > 0 {
				offer = <-offers
			}
			if strings.Count(offer, line) != 1 {
				t.Fatalf("round %d offers %q:\n%s", i+1, offer, output)
			}
		}
	})
}
