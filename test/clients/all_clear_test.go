package clients

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/command/cli"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

// A job is one run of a program: it adds the note, if there is one, and runs a round.
type job struct {
	Keeper, Directory, State, Note string
	Relays                         []string
	Wait                           time.Duration
	RequireProof                   bool
}

// A program does a job, and says how it ended: "proven", "unproven", "proof required", "withheld", "no news", "conflict", or anything else.
type program func(*testing.T, job) string

func programs() map[string]program {
	all := map[string]program{"go": jobInGo, "command": jobInCommand}
	if _, err := exec.LookPath("node"); err == nil {
		all["node"] = jobInNode
	}
	return all
}

func jobInGo(t *testing.T, j job) string {
	c := must.Get(client.Open(client.Config{
		Keeper: j.Keeper, Directory: j.Directory, StateFile: j.State, Relays: client.Relays{URLs: j.Relays}, Wait: cmp.Or(j.Wait, -1), RequireProof: j.RequireProof,
	}))
	defer c.Close()
	if j.Note != "" {
		must.Do(c.Add(must.Get(c.OpenHeld(t.Context(), []byte(j.Note)))))
	}
	switch outcomes, err := c.Pollinate(t.Context()); {
	case errors.Is(err, client.ErrConflict):
		return "conflict"
	case errors.Is(err, client.ErrWithheld) && outcomes[0].Cause == client.Withheld:
		return "withheld"
	case errors.Is(err, client.ErrNoNews):
		return "no news"
	case errors.Is(err, client.ErrUnproven):
		return "proof required"
	case err != nil:
		return err.Error()
	case slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.Cause != "" }):
		return "unproven"
	}
	return "proven"
}

func jobInCommand(_ *testing.T, j job) string {
	args := []string{"pollinate", "--no-fetch", "--state", j.State, "--keeper", j.Keeper, "--directory", j.Directory, "--wait", j.Wait.String(), fmt.Sprint("--require-proof=", j.RequireProof)}
	for _, relay := range j.Relays {
		args = append(args, "--relay", relay)
	}
	if j.Note != "" {
		args = append(args, "-")
	}
	var out strings.Builder
	status := cli.Main(args, strings.NewReader(j.Note), &out, &out)
	for _, end := range []struct {
		status      int
		words, name string
	}{
		{0, "No head is left unproven", "proven"}, {0, "No all-clear yet", "unproven"}, {5, "no all-clear", "proof required"},
		{1, client.ErrWithheld.Error(), "withheld"}, {1, client.ErrNoNews.Error(), "no news"}, {3, "CONFLICTS", "conflict"},
	} {
		if status == end.status && strings.Contains(out.String(), end.words) {
			return end.name
		}
	}
	return fmt.Sprintf("exit %d: %s", status, &out)
}

func jobInNode(t *testing.T, j job) string {
	node := exec.CommandContext(t.Context(), "node", "testdata/job.js")
	node.Stdin = strings.NewReader(asJSON(j))
	out, err := node.CombinedOutput()
	if err != nil {
		return fmt.Sprintf("%v: %s", err, out)
	}
	return strings.TrimSpace(string(out))
}

// inEachProgram does the job in all at once. Each has its own state file, named after the job's.
func inEachProgram(t *testing.T, j job, want string) {
	t.Helper()
	var running sync.WaitGroup
	for name, run := range programs() {
		running.Go(func() {
			own := j
			own.State += "." + name
			if got := run(t, own); got != want {
				t.Errorf("%s: the round ends with %q, want %q", filepath.Base(own.State), got, want)
			}
		})
	}
	running.Wait()
}

func (w *world) job(state string, h simlog.Head, wait time.Duration) job {
	return job{Keeper: w.keeper, Directory: w.Relays[0].URL, State: w.path(state), Note: string(h.Note), Wait: wait}
}

func (w *world) awaitNews(what string, holds func(api.Forks) bool) {
	w.t.Helper()
	for _, relay := range w.Relays {
		harness.Await(w.t, relay.Name+" "+what, func() bool {
			var page api.Forks
			return relay.Get(w.t.Context(), "/v1/forks?brief=1", &page) == nil && holds(page)
		})
	}
}

// newStillWorld has a log that grows only when it is told to.
func newStillWorld(t *testing.T, withholding time.Duration) *world {
	return worldOf(t, simlog.Config{Origin: "example.com/log", Size: 1000}, withholding)
}

func TestAVictimWhoseHeadIsHeldHearsOfItsForkInThatRound(t *testing.T) {
	t.Parallel()
	w := newStillWorld(t, time.Hour)
	w.crowd()
	var rounds sync.WaitGroup
	defer rounds.Wait()
	rounds.Go(func() {
		inEachProgram(t, w.job("victim", w.log.Fork("victim", 990).Sign(1010), 2*time.Minute), "conflict")
	})
	harness.Await(t, "auditors hold the head", func() bool {
		return strings.Contains(string(get(t, w.Auditors[0].URL+"/v1/heads?origin=example.com/log&size=1010")), "unresolved")
	})
	time.Sleep(8 * time.Second) // Clients see that too.
	w.log.Grow(20)
}

func TestTheHolderOfAWithheldHeadGetsAnError(t *testing.T) {
	t.Parallel()
	w := newStillWorld(t, 2*time.Second)
	victim := w.job("victim", w.log.Fork("victim", 990).Sign(1_000_000), time.Second)
	inEachProgram(t, victim, "unproven") // There is no crowd, so no auditor knows of it.
	victim.RequireProof = true
	inEachProgram(t, victim, "proof required")

	w.crowd()
	w.awaitNews("has the report", func(page api.Forks) bool { return len(page.Withheld) > 0 && len(page.Withheld[0].Sizes) > 0 })
	time.Sleep(time.Second) // Answers follow within a tick.
	victim.RequireProof = false
	inEachProgram(t, victim, "withheld")
	inEachProgram(t, w.job("bystander", w.log.Head(), time.Second), "proven")
}

func TestRelaysThatReachNoAuditorGiveClientsNoAllClear(t *testing.T) {
	t.Parallel()
	w := newStillWorld(t, time.Hour)
	j := w.job("client", w.log.Head(), time.Second)
	inEachProgram(t, j, "proven")
	for _, auditor := range w.Auditors {
		auditor.Kill()
	}
	time.Sleep(31 * time.Second)
	inEachProgram(t, j, "no news")
	if state := must.Get(os.ReadFile(j.State + ".go")); !strings.Contains(string(state), `"heads": []`) {
		t.Errorf("old news has kept a public head from its proof: %s", state)
	}
	for _, auditor := range w.Auditors {
		must.Do(auditor.Start())
	}
	w.awaitNews("has fresh news", func(page api.Forks) bool { return !page.Partial })
	inEachProgram(t, j, "proven")
}
