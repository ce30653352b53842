package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

// upgrade is a network that the released program made, and that either program can run.
type upgrade struct {
	*world
	tagging *simlog.Log
	from    *release
	members []nodedir.Member
}

func newUpgrade(t *testing.T, from *release, relays, auditors int, flags ...string) *upgrade {
	u := &upgrade{
		world:   &world{t: t, dir: t.TempDir(), log: simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_000_100})},
		tagging: simlog.New(simlog.Config{Origin: "example.com/tagging", Size: 1000, Timestamped: true}),
		from:    from,
	}
	var logs []head.LogConfig
	for _, log := range []*simlog.Log{u.log, u.tagging} {
		server := httptest.NewServer(log)
		t.Cleanup(server.Close)
		logs = append(logs, head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: server.URL + "/"})
	}
	logsFile := filepath.Join(u.dir, "logs.toml")
	must.Do(os.WriteFile(logsFile, must.Get(head.FormatLogs(logs)), 0o600))
	must.Do(json.Unmarshal(runIn(t, u.dir, nil, append([]string{from.program(t), "init", "--json", "--dir", filepath.Join(u.dir, "network"), "--logs", logsFile,
		"--relays", strconv.Itoa(relays), "--auditors", strconv.Itoa(auditors), "--trusted-proxy", "127.0.0.1/32",
		"--base-port", fmt.Sprint(must.Get(procs.FreePorts((relays + auditors) * nodedir.PortsPerNode)))}, flags...)...), &u.members))
	u.use(from.program(t))
	return u
}

// use makes binary the program of the nodes that start from now on.
func (u *upgrade) use(binary string) {
	network := must.Get(localnet.Of(binary, u.members))
	u.Network = network
	u.t.Cleanup(func() {
		for _, node := range network.Nodes() {
			if node.Process != nil {
				node.Kill()
			}
			if output, _ := os.ReadFile(filepath.Join(node.Dir, "output.log")); u.t.Failed() {
				u.t.Logf("%s said:\n%s", node.Name, output)
			}
		}
	})
}

func (u *upgrade) stop(nodes ...*localnet.Node) {
	for _, node := range nodes {
		must.Do(node.Stop())
	}
}

func (u *upgrade) statusOf(node *localnet.Node) (status api.Status) {
	must.Do(node.Get(u.t.Context(), "/v1/status", &status))
	return status
}

// crowdUntil sends crowds to every relay until something holds, and no more after that.
func (u *upgrade) crowdUntil(what string, common simlog.Head, holds func() bool) {
	u.t.Helper()
	u.await(what, func() bool {
		for _, relay := range u.Relays {
			for range 10 {
				u.handInAs(u.newClient(), relay, common)
			}
		}
		return holds()
	})
}

func (u *upgrade) witnessedSize(auditor *localnet.Node, h simlog.Head) string {
	request := must.Get(http.NewRequestWithContext(u.t.Context(), http.MethodPost, auditor.URL+"/add-checkpoint", strings.NewReader("old 0\n\n"+string(h.Note))))
	if code, answer := harness.Do(http.DefaultClient, request); code == http.StatusConflict {
		return strings.TrimSpace(string(answer))
	}
	return ""
}

// webhook refuses alerts until it is working. It notes the ID of the first of each kind.
type webhook struct {
	working        atomic.Bool
	refused, taken sync.Map
}

func (h *webhook) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var a alert.Alert
	if json.NewDecoder(r.Body).Decode(&a) != nil {
		return // Its sender was stopped.
	}
	if h.working.Load() {
		h.taken.LoadOrStore(a.Kind, a.ID)
		return
	}
	h.refused.LoadOrStore(a.Kind, a.ID)
	w.WriteHeader(http.StatusBadGateway)
}

func (h *webhook) tookTheForkThatItRefused() bool {
	refused, _ := h.refused.Load(alert.Fork)
	taken, _ := h.taken.Load(alert.Fork)
	return taken == refused
}

// brokenWebhook gives the first auditor one.
func (u *upgrade) brokenWebhook() *webhook {
	h := new(webhook)
	server := httptest.NewServer(h)
	u.t.Cleanup(server.Close)
	config := filepath.Join(u.Auditors[0].Dir, nodedir.ConfigFile)
	must.Do(os.WriteFile(config, bytes.Replace(must.Get(os.ReadFile(config)), []byte(`alert_webhook = ""`), []byte("alert_webhook = "+strconv.Quote(server.URL)), 1), 0o600))
	return h
}

func TestAnUpgradeFromTheReleaseLosesNothing(t *testing.T) { fromEachRelease(t, upgradeAllAtOnce) }

func upgradeAllAtOnce(t *testing.T, from *release) {
	u := newUpgrade(t, from, 5, 3)
	webhook := u.brokenWebhook()
	u.restart(u.Nodes()...)
	u.awaitMirrors()

	common, size := u.log.Head(), u.log.Size()
	proven, old, ahead := u.log.Fork("proven", size-5).Sign(size), u.log.Sign(size/3), u.log.Sign(size+1000)
	for _, h := range []simlog.Head{proven, old, ahead} {
		u.acknowledged(u.newClient(), u.Relays[0], h)
	}
	for i := range 130 {
		u.handInAs(u.newClient(), u.Relays[i%5], u.tagging.Tag(simlog.TagTimestamp, u.tagging.Head(), int64(1+i)))
	}
	u.crowdUntil("the released auditors have evidence, verdicts, a report and two alerts that wait", common, func() bool {
		_, forked := webhook.refused.Load(alert.Fork)
		return forked && !slices.ContainsFunc(u.Auditors, func(a *localnet.Node) bool {
			return u.verdict(a, proven) != api.Conflicting || u.verdict(a, old) != api.Consistent || u.verdict(a, ahead) == "" || !u.statusOf(a).Logs[1].OverBudget
		})
	})
	u.stop(u.Auditors...)
	// Relays of the first release publish this one and let it go, though no auditor has it.
	stranded := u.log.Fork("stranded", size/2-1).Sign(size / 2)
	u.acknowledged(u.newClient(), u.Relays[1], stranded)
	u.crowdUntil("the relays have published the old fork", common, func() bool {
		return from != firstRelease || !slices.ContainsFunc(u.Relays, func(relay *localnet.Node) bool { return !u.lists(relay, stranded) })
	})
	u.stop(u.Relays...)
	u.restart(u.Relays...) // They forget their crowds.
	pending := u.log.Fork("pending", size/4-1).Sign(size / 4)
	u.acknowledged(0, u.Relays[2], pending)
	u.stop(u.Relays...)

	// Only the keepers of the release have this auditor's pledge, and only its peers its heads.
	wipe(u.Auditors[2])
	webhook.working.Store(true)
	u.use(must.Get(os.Executable()))
	u.restart(u.Nodes()...)
	for _, auditor := range u.Auditors {
		if _, err := auditor.EvidenceAgainst(t.Context(), u.Directory.Logs(), u.open(proven)); err != nil || u.verdict(auditor, ahead) != api.Unresolved {
			t.Errorf("%s is ready without its evidence or its unresolved head: %v", auditor.Name, err)
		}
		var rate api.Heads
		if must.Do(auditor.Get(t.Context(), "/v1/rate?origin="+u.tagging.Origin(), &rate)); !u.statusOf(auditor).Logs[1].OverBudget || len(rate.Heads) <= 120 {
			t.Errorf("%s has lost the report of tagging, and shows %d heads", auditor.Name, len(rate.Heads))
		}
		u.await(auditor.Name+" stands by its pledge", func() bool { return u.witnessedSize(auditor, u.log.Sign(size-1)) == fmt.Sprint(size) })
	}
	u.awaitVerdict(old, api.Consistent)
	if from == firstRelease { // Any other keeps it pending.
		u.awaitProof(stranded)
	}
	if u.verdict(u.Auditors[0], pending) != "" {
		t.Error("a pending head came out without a crowd")
	}
	u.traffic(u.Relays...)
	u.awaitProof(stranded)
	u.awaitProof(pending)
	u.await("the alert that waited is delivered", webhook.tookTheForkThatItRefused)
}

func TestANewAuditorAmongReleasedOnesGivesNoAllClear(t *testing.T) {
	fromEachRelease(t, replaceAllButOneAuditor)
}

func replaceAllButOneAuditor(t *testing.T, from *release) {
	u := newUpgrade(t, from, 5, 3)
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	fork := u.log.Fork("victim", u.log.Size()-5).Sign(u.log.Size())
	u.acknowledged(u.newClient(), u.Relays[0], fork)
	u.crowdUntil("the fork is proven", u.log.Head(), func() bool { return u.verdict(u.Auditors[0], fork) == api.Conflicting })
	u.awaitProof(fork)
	remaining := u.Auditors[0]
	u.stop(slices.Concat(u.Relays, u.Auditors[1:])...)
	u.use(must.Get(os.Executable()))
	upgraded := slices.Concat(u.Relays, u.Auditors[1:])
	for _, node := range upgraded {
		wipe(node)
		must.Do(node.Start())
	}
	auditor := u.Auditors[1]
	u.awaitOtherProtocol(auditor, remaining)
	harness.Never(t, "the new auditor says that it is ready, or has no forks", 3*quiet, func() bool {
		return u.statusOf(auditor).Ready || auditor.Get(t.Context(), "/v1/forks", new(api.Forks)) == nil
	})
	u.stop(remaining)
	u.restart(u.Auditors[0])
	u.awaitProof(fork)
}

func (u *upgrade) awaitOtherProtocol(node, other *localnet.Node) {
	u.t.Helper()
	u.await(node.Name+" names the other protocol of "+other.Name, func() bool {
		var status api.Status
		return node.Get(u.t.Context(), "/v1/status", &status) == nil && slices.ContainsFunc(status.Peers, func(p api.PeerStatus) bool {
			return p.Name == other.Name && p.OtherProtocol
		})
	})
	if !hasLogged(node, "another protocol") {
		u.t.Errorf("the log of %s does not say so", node.Name)
	}
}

func hasLogged(node *localnet.Node, words string) bool {
	return strings.Contains(string(must.Get(os.ReadFile(filepath.Join(node.Dir, "output.log")))), words)
}

func TestANewRelayAmongReleasedOnesSaysSoAndAnswersRetry(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, from *release) {
		u := newUpgrade(t, from, 3, 1)
		u.restart(u.Nodes()...)
		u.stop(u.Relays[0])
		u.use(must.Get(os.Executable()))
		relay, auditor := u.Relays[0], u.Auditors[0]
		must.Do(relay.Start())
		if u.awaitOtherProtocol(relay, auditor); from != firstRelease { // That one knows of no other protocol.
			u.awaitOtherProtocol(auditor, relay)
		}
		if status := u.statusOf(relay); status.Ready || !strings.Contains(status.Problem, "another protocol") {
			t.Errorf("ready: %v, with the problem %q", status.Ready, status.Problem)
		}
		if got := u.handInAs(u.newClient(), relay, u.log.Sign(u.log.Size()/2)); got != client.Retry {
			t.Errorf("a hand-in gets %q", got)
		}
	})
}
