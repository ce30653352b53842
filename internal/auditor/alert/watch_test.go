package alert_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/api"
)

// inbox is a sink that notes every attempt.
type inbox struct {
	name string

	mu      sync.Mutex
	refuses func(alert.Alert) bool
	tried   []alert.Alert
	taken   []alert.Alert
}

func (i *inbox) Name() string { return i.name }

func (i *inbox) Deliver(_ context.Context, _ string, body []byte) error {
	var a alert.Alert
	if err := json.Unmarshal(body, &a); err != nil {
		return err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.tried = append(i.tried, a); i.refuses != nil && i.refuses(a) {
		return errors.New("refused")
	}
	i.taken = append(i.taken, a)
	return nil
}

func (i *inbox) refuse(which func(alert.Alert) bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.refuses = which
}

func all(alert.Alert) bool { return true }

func (i *inbox) attempts() []alert.Alert {
	i.mu.Lock()
	defer i.mu.Unlock()
	return slices.Clone(i.tried)
}

func (i *inbox) expect(t *testing.T, want ...alert.Kind) []alert.Alert {
	t.Helper()
	i.mu.Lock()
	defer i.mu.Unlock()
	if !slices.EqualFunc(i.taken, want, func(a alert.Alert, kind alert.Kind) bool { return a.Kind == kind }) {
		t.Fatalf("%s took %+v, want %v", i.name, i.taken, want)
	}
	return slices.Clone(i.taken)
}

// bench is a watcher on a disk that loses what is not synced, with one log
// whose status the test sets.
type bench struct {
	cluster *hosttest.Cluster
	mu      sync.Mutex
	log     api.LogStatus
	node    api.Status
	// evidence is a string of JSON, if it is set.
	evidence atomic.Value
}

func simulate(t *testing.T, test func(*testing.T, *bench)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		test(t, &bench{cluster: hosttest.New(t, 3, 1), log: api.LogStatus{Origin: "example.com/log"}})
	})
}

func (b *bench) Status() api.Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	status := b.node
	status.Role, status.Logs = "relay", []api.LogStatus{b.log}
	return status
}

func (b *bench) NewestEvidence(string) json.RawMessage {
	evidence, _ := b.evidence.Load().(string)
	return json.RawMessage(cmp.Or(evidence, `{}`))
}

func (b *bench) RateHeads(string) []string     { return []string{"tag"} }
func (b *bench) WithheldHeads(string) []string { return []string{"withheld"} }

// boot starts the watcher, after a power cut if it was running.
func (b *bench) boot(sinks ...alert.Sink) {
	b.cluster.Start("auditor-0", func(env host.Env) func(context.Context) { return alert.New(env, b.Status, b, sinks).Run })
}

func (b *bench) hold(status api.LogStatus, d time.Duration) {
	b.mu.Lock()
	status.Origin = b.log.Origin
	b.log = status
	b.mu.Unlock()
	time.Sleep(d + 100*time.Millisecond)
}

func TestAStormOfForksIsOneAlertAnHourAndLeavesNoForkUntold(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "a"}
		b.boot(sink)
		for forks := 1; forks < 4096; forks++ { // for 2.4 hours
			b.hold(api.LogStatus{Forks: forks}, 2*time.Second)
			if forks%1000 == 0 {
				b.boot(sink)
			}
		}
		b.hold(api.LogStatus{Forks: 4095}, 2*time.Hour)
		b.boot(sink)
		b.hold(api.LogStatus{Forks: 4095}, 2*time.Hour)
		b.hold(api.LogStatus{Forks: 4096}, 3*time.Second)
		got := sink.expect(t, slices.Repeat([]alert.Kind{alert.Fork}, 5)...)
		for i, a := range got[1:] {
			if a.ID == got[i].ID || a.Time.Sub(got[i].Time) < time.Hour {
				t.Errorf("%+v follows %+v", a, got[i])
			}
		}
		if got[3].Log.Forks != 4095 || got[4].Log.Forks != 4096 {
			t.Errorf("got %+v", got)
		}
	})
}

func TestAForkUnderALogsNewKeyRaisesAnAlert(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "a"}
		b.boot(sink)
		b.hold(api.LogStatus{Forks: 2}, 2*time.Hour)
		// The evidence goes with the old key, so each new fork is the only one.
		for _, evidence := range []string{`"second key"`, `"third key"`} {
			b.hold(api.LogStatus{}, time.Second)
			b.evidence.Store(evidence)
			b.boot(sink)
			b.hold(api.LogStatus{Forks: 1}, 2*time.Hour)
		}
		if got := sink.expect(t, alert.Fork, alert.Fork, alert.Fork); string(got[2].Evidence) != `"third key"` {
			t.Errorf("got %s", got[2].Evidence)
		}
	})
}

func TestALogThatFlapsIsOneEpisode(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink, bad := &inbox{name: "a"}, api.LogStatus{OverBudget: true, Withholding: true}
		b.boot(sink)
		b.hold(bad, 3*time.Hour)
		for range 4 {
			b.boot(sink)
			b.hold(api.LogStatus{}, 50*time.Minute)
			b.hold(bad, 5*time.Second)
		}
		sink.expect(t, alert.OverBudget, alert.Withholding)

		b.hold(api.LogStatus{}, 2*time.Hour)
		b.hold(bad, 3*time.Second)
		sink.expect(t, alert.OverBudget, alert.Withholding, alert.OverBudget, alert.Withholding)
	})
}

func TestAnAlertOutlastsPowerCutsUntilEachSinkHasIt(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		up, down := &inbox{name: "up"}, &inbox{name: "down", refuses: all}
		b.boot(up, down)
		b.hold(api.LogStatus{OverBudget: true}, 3*time.Second)
		id := up.expect(t, alert.OverBudget)[0].ID
		b.boot(up, down)
		b.hold(api.LogStatus{}, time.Hour)
		down.refuse(nil)
		b.hold(api.LogStatus{}, 16*time.Minute)
		b.boot(up, down)
		b.hold(api.LogStatus{}, time.Minute)

		up.expect(t, alert.OverBudget)
		down.expect(t, alert.OverBudget)
		attempts := down.attempts()
		if len(attempts) > 20 || slices.ContainsFunc(attempts, func(a alert.Alert) bool { return a.ID != id }) {
			t.Errorf("want a few attempts with the ID %s, got %+v", id, attempts)
		}
	})
}

func TestARefusedAlertHoldsUpNoOtherAndIsNeverGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "a", refuses: func(a alert.Alert) bool { return a.Kind == alert.OverBudget }}
		b.boot(sink)
		b.hold(api.LogStatus{OverBudget: true}, time.Minute)
		b.hold(api.LogStatus{Withholding: true}, 3*time.Second)
		sink.expect(t, alert.Withholding)

		b.hold(api.LogStatus{}, 75*time.Hour)
		if attempts := len(sink.attempts()); attempts > 320 {
			t.Errorf("%d attempts in 75 hours", attempts)
		}
		sink.refuse(nil)
		b.hold(api.LogStatus{}, 16*time.Minute)
		sink.expect(t, alert.Withholding, alert.OverBudget)
	})
}

func TestASinkThatIsAddedLaterHearsOfAFork(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		b.boot()
		b.hold(api.LogStatus{Forks: 1}, time.Minute)
		broken, replacement := &inbox{name: "broken", refuses: all}, &inbox{name: "replacement"}
		b.boot(broken)
		b.hold(api.LogStatus{Forks: 1}, time.Minute)
		b.boot(replacement)
		b.hold(api.LogStatus{Forks: 1}, time.Minute)
		replacement.expect(t, alert.Fork)
	})
}

type silent struct{}

func (silent) Name() string { return "silent" }

func (silent) Deliver(ctx context.Context, _ string, _ []byte) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestASinkThatNeverAnswersIsGivenUpAndDelaysNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		if err := alert.Send(t.Context(), silent{}, alert.Alert{}); err == nil || err.Error() != "it took longer than 30s" {
			t.Errorf("got %v", err)
		}
		sink := &inbox{name: "a"}
		b.boot(silent{}, sink)
		b.hold(api.LogStatus{Forks: 1}, 3*time.Second)
		sink.expect(t, alert.Fork)
	})
}

func TestAlertsCarryTheirHeadsAndATextThatMentionsNobody(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "a"}
		b.log.Origin = "<!channel>&<https://evil.example|click>"
		b.boot(sink)
		b.hold(api.LogStatus{OverBudget: true, Withholding: true}, time.Minute)
		for i, a := range sink.expect(t, alert.OverBudget, alert.Withholding) {
			if !slices.Equal(a.Heads, []string{"tag", "withheld"}[i:i+1]) {
				t.Errorf("%s has the heads %q", a.Kind, a.Heads)
			}
			if strings.ContainsAny(a.Text, "<>") || !strings.Contains(a.Text, "&lt;!channel&gt;&amp;") || !strings.HasSuffix(a.Text, a.URL) {
				t.Errorf("the text is %q", a.Text)
			}
		}
	})
}

func TestARelayRaisesAlertsOnlyAboutItself(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "a"}
		b.node = api.Status{Quiet: true, Problem: "peers cannot reach it"}
		b.cluster.Start("relay-0", func(env host.Env) func(context.Context) { return alert.New(env, b.Status, nil, []alert.Sink{sink}).Run })
		b.hold(api.LogStatus{Forks: 1, OverBudget: true}, 3*time.Hour)
		got := sink.expect(t, alert.Quiet, alert.Problem)
		if !strings.Contains(got[0].Text, "relay-0: There is too little traffic") || !strings.Contains(got[1].Summary, "peers cannot reach it") {
			t.Errorf("got %+v", got)
		}
	})
}
