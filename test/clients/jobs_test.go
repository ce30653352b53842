package clients

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// Each client here is given only the keeper's key and one address.

func TestGoPackage(t *testing.T) {
	w := newWorld(t)
	w.crowd()
	holding := func(h simlog.Head) *client.Client {
		c := must.Get(client.Open(client.Config{Keeper: w.keeper, Directory: w.Relays[0].URL}))
		must.Do(c.Refresh(t.Context()))
		must.Do(c.Add(must.Get(c.Logs().Open(h.Note))))
		return c
	}
	honest := holding(w.oldHead())
	if outcomes, err := honest.Pollinate(t.Context()); err != nil || len(honest.Held()) > 0 {
		t.Fatalf("one round did not let an old head go: %+v, %v", outcomes, err)
	}

	victim := holding(w.oldFork())
	if outcomes, err := victim.Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("the victim was not told: %+v, %v", outcomes, err)
	}
	w.awaitForkEverywhere()
	if err := (client.Relays{}).Report(t.Context(), w.Auditors[0].URL, victim.Forks()[0].Evidence); err != nil {
		t.Errorf("reporting known evidence: %v", err)
	}

	w.handOver()
	if _, err := honest.Pollinate(t.Context()); !errors.Is(err, client.ErrForked) || errors.Is(err, client.ErrConflict) || honest.Serial() != 2 {
		t.Errorf("with directory %d, an idle client got %v", honest.Serial(), err)
	}
}

// With no crowd, the victim's own report is what exposes the fork.
func TestCronCommand(t *testing.T) {
	w := newWorld(t)
	pollinate := func(state string, more ...string) []string {
		return append([]string{"pollinate", "--state", w.path(state), "--keeper", w.keeper, "--directory", w.Auditors[0].URL}, more...)
	}
	w.run(0, "proven, let go", pollinate("bystander", w.write("used", w.log.Head().Note))...)
	w.run(0, "proven, let go", pollinate("volunteer")...)
	w.run(0, "waiting for a crowd", pollinate("patient", "--wait", "1s", w.write("old", w.oldHead().Note))...)

	w.run(0, "durable", "submit", "--relay", w.Relays[0].URL, "--logs", w.write("logs", must.Get(head.FormatLogs(w.Directory.Logs().Configs()))), w.write("disguised", w.oldFork().Note))

	size := w.log.Head().Size
	w.run(3, "your head conflicts", pollinate("victim", w.write("forked", w.log.Fork("victim", size-5).Sign(size).Note))...)
	saved := must.Get(filepath.Glob(w.path("victim.fork-*.json")))[0]
	w.run(0, "two histories", "verify", "--key", w.log.Key(), saved)
	w.run(0, "proven, let go", pollinate("bystander")...)

	w.run(0, "is with", "report", "--auditor", w.Auditors[1].URL, saved)
	w.awaitForkEverywhere()
	w.run(0, "two histories", "verify", "--key", w.log.Key(), w.write("page", get(t, w.Auditors[2].URL+"/v1/forks")))
	w.run(4, "a log that you use has forked", pollinate("bystander")...)
	if out := w.run(0, "the evidence is saved", pollinate("volunteer")...); strings.Contains(out, "you use") {
		t.Errorf("a client that only fetches is told:\n%s", out)
	}

	// What every client fetches must stay small.
	w.run(3, "CONFLICTS", pollinate("second", w.write("forked", w.log.Fork("second", size-5).Sign(size).Note))...)
	w.run(0, "is with", "report", "--auditor", w.Auditors[1].URL, w.path("second"))
	var all, brief api.Forks
	must.Do(errors.Join(w.Auditors[1].Get(t.Context(), "/v1/forks", &all), w.Auditors[1].Get(t.Context(), "/v1/forks?brief=1", &brief)))
	if known := get(t, w.Relays[0].URL+"/v1/directory?after=1"); len(all.Forks) != 2 || len(brief.Forks) != 1 || len(known) > 0 {
		t.Errorf("%d of %d pieces, and %d bytes of a known directory", len(brief.Forks), len(all.Forks), len(known))
	}
}

func TestJavaScriptClient(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		type end struct {
			Conflict         bool
			Causes, Evidence []string
		}
		w := newWorld(t)
		wait := 100
		round := func(storage string, add ...string) end {
			options := map[string]any{"keeper": w.keeper, "directory": w.Auditors[0].URL, "wait": wait}
			return call[end](t, js, "round", map[string]any{"options": options, "storage": storage, "add": add})
		}
		if got := round("honest", string(w.oldHead().Note)); !slices.Equal(got.Causes, []string{"waiting"}) {
			t.Fatalf("without a crowd: %+v", got)
		}
		w.crowd()
		wait = int(client.DefaultWait.Milliseconds())
		if got := round("honest"); !slices.Equal(got.Causes, []string{""}) || len(got.Evidence) > 0 {
			t.Fatalf("one round did not let an old head go: %+v", got)
		}

		got := round("victim", string(w.oldFork().Note))
		if !got.Conflict || !slices.Equal(got.Causes, []string{"conflicts"}) {
			t.Fatalf("the victim was not told: %+v", got)
		}
		must.Get(evidence.Parse(w.Directory.Logs(), []byte(got.Evidence[0])))

		w.awaitForkEverywhere()
		w.handOver()
		if got := round("honest"); got.Conflict || len(got.Causes) > 0 || len(got.Evidence) != 1 {
			t.Errorf("an idle client got %+v", got)
		}
		if got := round("newcomer", string(w.log.Head().Note)); got.Conflict || !slices.Equal(got.Causes, []string{""}) {
			t.Errorf("a new client with the first keeper's key got %+v", got)
		}
	})
}
